package replay

import (
	"context"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedWriteOfResultsEndsOnlyAfterAnInterruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		pipe, _ := net.Pipe()
		output, startedAt := resultsOutput{ctx, pipe}, time.Now()
		defer context.AfterFunc(ctx, output.extendDeadline)()
		for writeCount := range time.Duration(2) {
			_, err := output.Write([]byte("row"))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.Equal(t, time.Hour+(writeCount+1)*interruptedWriteTimeout, time.Since(startedAt))
		}
	})
}
