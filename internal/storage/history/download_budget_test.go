package history_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
)

func TestLookupsAndStatementsDownloadWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, key := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, t.TempDir()), chain.NonceKey{Nonce: 1 << 32}
		a.runUpdates(time.Second)
		a.restart(func() {}) // That empties the cache.
		require.NoError(t, a.OpenIndex())
		page := chain.Statement{LastHeight: tieredHeight, Limit: 1000, Next: chain.Location{Height: 1}}
		release, err := a.ReserveDownloadBudget()
		require.NoError(t, err)
		_, err = a.FindNonceUse(key)
		require.ErrorIs(t, err, storage.ErrStoresUnavailable)
		require.ErrorIs(t, a.ExtendStatement(&page, runAtOnce), storage.ErrStoresUnavailable)

		release()
		require.NoError(t, a.ExtendStatement(&page, runAtOnce))
		_, err = a.FindNonceUse(key)
		require.NoError(t, err)
		_, err = a.FindLocalNonceUse(key)
		require.NotErrorIs(t, err, storage.ErrOnlyInStores, "a cached block is searched in a turn")

		startedAt := time.Now()
		for range 9 {
			release, err := a.ReserveDownloadBudget()
			require.NoError(t, err)
			release()
		}
		require.GreaterOrEqual(t, time.Since(startedAt), 3*time.Second)
	})
}

// This test replaces the constructor of a shared pool, so it is not parallel.
func TestStatementsThatWaitForATurnHoldNoBuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, t.TempDir())
		a.runUpdates(time.Second)
		bufferCount, turn := history.CountNewPayloadBuffers(t), make(chan struct{})
		var statements sync.WaitGroup
		defer statements.Wait()
		defer close(turn)
		for range 100 {
			statements.Go(func() {
				page := chain.Statement{LastHeight: tieredHeight, Limit: 1, Next: chain.Location{Height: 1}}
				assert.NoError(t, a.ExtendStatement(&page, func(work func()) error { <-turn; return runAtOnce(work) }))
			})
		}
		synctest.Wait()
		require.Zero(t, bufferCount.Load())
	})
}
