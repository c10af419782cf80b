package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeExitsAlthoughItsDiskHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		diskResumed, startedAt := make(chan error), time.Now()
		defer close(diskResumed)
		require.ErrorContains(t, runWithExitTimeout(ctx, func(context.Context) error { return <-diskResumed }), "hangs")
		require.Equal(t, time.Hour+nodeExitTimeout, time.Since(startedAt))
	})
}
