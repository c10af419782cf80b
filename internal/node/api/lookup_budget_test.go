package api

import (
	"context"
	"runtime"
	"sync"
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

// distantBackend answers each look-up after latency: from the local history if isLocal, and otherwise at a peer.
type distantBackend struct {
	Backend
	latency time.Duration
	isLocal bool
}

// runForEachQueue runs test with the latency in the local look-ups, and with it in those at peers.
func runForEachQueue(t *testing.T, test func(t *testing.T, isLocal bool)) {
	t.Run("local", func(t *testing.T) { test(t, true) })
	t.Run("peer", func(t *testing.T) { test(t, false) })
}

func (b distantBackend) FindNonceUse(ctx context.Context, _ chain.NonceKey) (chain.NonceUse, error) {
	if !b.isLocal {
		if err := BeginPeerLookup(ctx); err != nil {
			return chain.NonceUse{}, err
		}
	}
	clock.Sleep(ctx, b.latency)
	return chain.NonceUse{Outcome: chain.Accepted}, ctx.Err()
}

func newLookupServer(backend Backend) *Server {
	return &Server{
		backend: backend, waiters: newWaiterTable(maxWaiters),
		lookups: newLookupLimit("look-ups"), peerLookups: newLookupLimit("look-ups at peers"),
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
	runForEachQueue(t, checkBatchTimeout)
}

func checkBatchTimeout(t *testing.T, isLocal bool) {
	for latency, expectedErr := range map[time.Duration]error{140 * time.Millisecond: nil, time.Hour: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			for _, w := range lookUpBatch(t, distantBackend{latency: latency, isLocal: isLocal}) {
				require.True(t, w.isAnswered)
				require.ErrorIs(t, w.err, expectedErr)
			}
			require.Equal(t, expectedErr == nil, time.Since(startedAt) > lookupTimeout)
		})
	}
}

func TestLookupsThatWaitForASlotStartNoEvictors(t *testing.T) {
	const lookupCount = 2000
	runForEachQueue(t, func(t *testing.T, isLocal bool) {
		synctest.Test(t, func(t *testing.T) {
			server := NewServer(Config{Backend: distantBackend{latency: time.Hour, isLocal: isLocal}})
			ctx := context.WithValue(t.Context(), connectionKey{}, &connection{slot: &slot{}})
			initialGoroutineCount := runtime.NumGoroutine()
			var lookups sync.WaitGroup
			defer lookups.Wait()
			for range lookupCount {
				lookups.Go(func() { _, _ = server.findNonceUse(ctx, chain.NonceKey{}, time.Now()) })
			}
			synctest.Wait()
			require.Less(t, runtime.NumGoroutine()-initialGoroutineCount, lookupCount*3/2)
		})
	})
}
