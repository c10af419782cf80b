package api

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// silentArchiveBackend stores nonce 0, and waits for a silent peer for every other one.
type silentArchiveBackend struct {
	Backend
	peerCallCount atomic.Int64
}

func (b *silentArchiveBackend) FindNonceUse(ctx context.Context, key chain.NonceKey) (chain.NonceUse, error) {
	if key.Nonce == 0 {
		return chain.NonceUse{}, nil
	}
	if err := BeginPeerLookup(ctx); err != nil {
		return chain.NonceUse{}, err
	}
	b.peerCallCount.Add(1)
	<-ctx.Done()
	return chain.NonceUse{}, ctx.Err()
}

func TestLookupsAtASilentPeerDoNotDelayALocalOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &silentArchiveBackend{}
		server := &Server{backend: backend, lookups: newConcurrencyLimit("look-ups", maxLookups, time.Second), peerLookups: newConcurrencyLimit("look-ups at peers", maxLookups, time.Second)}
		ctx := context.WithValue(t.Context(), connectionKey{}, &connection{slot: &slot{}})
		var lookups sync.WaitGroup
		defer lookups.Wait()
		for range 2 * maxLookups {
			lookups.Go(func() { _, _ = server.findNonceUse(ctx, chain.NonceKey{Nonce: 1}, time.Now()) })
		}
		synctest.Wait()
		require.EqualValues(t, maxLookups, backend.peerCallCount.Load())
		startedAt := time.Now()
		_, err := server.findNonceUse(ctx, chain.NonceKey{}, startedAt)
		require.NoError(t, err)
		require.Zero(t, time.Since(startedAt))
	})
}

func TestLookupsAtASilentPeerDoNotDelayALocalOneOfTheSameRequest(t *testing.T) {
	for _, isStream := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			server := newLookupServer(&silentArchiveBackend{})
			u := &submitter{server: server, target: newSubscriber(), isStream: isStream, ctx: context.WithValue(t.Context(), connectionKey{}, &connection{slot: &slot{}})}
			repeats := make([]*waiter, maxBatchSize)
			for index := range repeats {
				repeats[index] = newWaiter(1, uint64(len(repeats)-1-index))
				repeats[index].receivedAt = time.Now()
			}
			u.startLookups(server.waiters.addWaiters(u.target, repeats))
			synctest.Wait()
			stored := repeats[len(repeats)-1]
			isAnsweredAtOnce := stored.isAnswered
			u.workers.Wait()
			require.NoError(t, stored.err)
			require.True(t, isAnsweredAtOnce)
			require.Equal(t, lookupTimeout, time.Since(stored.receivedAt), "the other look-ups must time out together")
		})
	}
}
