package p2p

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/transport"
)

func TestAttemptsToSilentPeerAreBoundedAndSpareOtherPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := attemptTable{capacity: 4}
		var socketCount atomic.Int64
		startAttempt := func(address string, accepted <-chan struct{}) <-chan error {
			result := make(chan error, 1)
			go func() {
				_, err := table.runAttempt(t.Context(), netip.MustParseAddrPort(address), func(ctx context.Context) (transport.Stream, error) {
					assert.LessOrEqual(t, int(socketCount.Add(1)), table.capacity)
					defer socketCount.Add(-1)
					select {
					case <-accepted:
						return nil, nil
					case <-ctx.Done():
						return nil, ctx.Err()
					}
				})
				result <- err
			}()
			return result
		}
		accepted := make(chan struct{})
		distant, oldestSilent := startAttempt("127.0.0.1:1", accepted), startAttempt("127.0.0.1:2", nil)
		synctest.Wait()
		for range 100 {
			startAttempt("127.0.0.1:2", nil)
		}
		synctest.Wait()
		close(accepted)
		require.NoError(t, <-distant)
		require.ErrorIs(t, <-oldestSilent, errAttemptEvicted)
	})
}
