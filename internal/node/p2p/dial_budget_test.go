package p2p

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/descriptors"
	"rowena.example/snownet/internal/platform/transport"
)

func TestDialEvictsAnAttemptAtTheDescriptorBudget(t *testing.T) {
	first, _ := startPair(t)
	var started, running sync.WaitGroup
	t.Cleanup(running.Wait)
	var canceledCount atomic.Int64
	for range descriptors.GetBudget().PeerHandshakes {
		started.Add(1)
		running.Go(func() {
			_, _ = first.attempts.runAttempt(t.Context(), netip.MustParseAddrPort("127.0.0.1:1"), func(ctx context.Context) (transport.Stream, error) {
				started.Done()
				<-ctx.Done()
				canceledCount.Add(1)
				return nil, ctx.Err()
			})
		})
	}
	started.Wait()
	first.requireEcho(t, 2)
	require.Positive(t, canceledCount.Load())
}
