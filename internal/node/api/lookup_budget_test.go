package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock"
)

func TestLookupsGetAQuarterOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, startedAt := NewLookupBudget(1), time.Now()
		for range 1000 {
			require.NoError(t, budget.RunLookup(t.Context(), func() { time.Sleep(time.Millisecond) }))
		}
		require.InDelta(t, 4*time.Second, time.Since(startedAt), float64(5*checkBurst))
	})
}

// distantBackend answers each look-up at a peer, after latency.
type distantBackend struct {
	Backend
	latency time.Duration
}

func (b distantBackend) FindNonceUse(ctx context.Context, _ chain.NonceKey) (chain.NonceUse, error) {
	if err := BeginPeerLookup(ctx); err != nil {
		return chain.NonceUse{}, err
	}
	clock.Sleep(ctx, b.latency)
	return chain.NonceUse{Outcome: chain.Accepted}, ctx.Err()
}

func newLookupServer(backend Backend) *Server {
	return &Server{
		backend: backend, waiters: newWaiterTable(maxWaiters),
		lookups: newConcurrencyLimit("look-ups", maxLookups, 0), peerLookups: newConcurrencyLimit("look-ups at peers", maxLookups, 0),
	}
}

// lookUpBatch returns the waiters of a full batch of settled transfers, after their look-ups.
func lookUpBatch(t *testing.T, backend Backend) []*waiter {
	server := newLookupServer(backend)
	u := &submitter{server: server, target: newSubscriber(), ctx: context.WithValue(t.Context(), connectionKey{}, &connection{slot: &slot{}})}
	batch, startedAt := make([]*waiter, maxBatchSize), time.Now()
	for index := range batch {
		batch[index] = newWaiter(1, uint64(index))
		batch[index].receivedAt = startedAt
	}
	u.startLookups(server.waiters.addWaiters(u.target, batch))
	u.workers.Wait()
	return batch
}

func TestLookupsOfABatchTimeOutOnlyWithoutProgress(t *testing.T) {
	for latency, expectedErr := range map[time.Duration]error{140 * time.Millisecond: nil, time.Hour: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			for _, w := range lookUpBatch(t, distantBackend{latency: latency}) {
				require.True(t, w.isAnswered)
				require.ErrorIs(t, w.err, expectedErr)
			}
			require.Equal(t, expectedErr == nil, time.Since(startedAt) > lookupTimeout)
		})
	}
}
