package replay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

func TestSlowCallMovesNoBacklog(t *testing.T) {
	for outstandingCount, isResponsive := range map[int]bool{1000: false, 50_000: true} {
		synctest.Test(t, func(t *testing.T) {
			l := &link{stats: client.PoolStats{Outstanding: outstandingCount}}
			l.exchange = func(context.Context, exchangeRequest) (exchangeResponse, error) {
				time.Sleep(2 * silenceTimeout)
				require.Equal(t, isResponsive, l.isResponsive(), "with %d outstanding transfers", outstandingCount)
				return exchangeResponse{}, nil
			}
			_, err := l.callGenerator(t.Context(), exchangeRequest{})
			require.NoError(t, err)
		})
	}
}
