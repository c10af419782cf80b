package api

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// cachingBackend is a distantBackend that answers at once after a look-up in the same block of eight nonces.
type cachingBackend struct {
	distantBackend
	cachedBlocks sync.Map
}

func (b *cachingBackend) FindNonceUse(ctx context.Context, key chain.NonceKey) (chain.NonceUse, error) {
	if _, isCached := b.cachedBlocks.Load(key.Nonce / 8); isCached {
		return chain.NonceUse{Outcome: chain.Accepted}, nil
	}
	defer b.cachedBlocks.Store(key.Nonce/8, true)
	return b.distantBackend.FindNonceUse(ctx, key)
}

func TestLookupsOfABatchDownloadDifferentBlocksInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		for _, w := range lookUpBatch(t, &cachingBackend{distantBackend: distantBackend{latency: 600 * time.Millisecond}}) {
			require.True(t, w.isAnswered)
			require.NoError(t, w.err)
		}
		require.Less(t, time.Since(startedAt), 10*time.Second)
	})
}

func TestBatchFromManyDistantBlocksIsAnsweredWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, w := range lookUpBatch(t, distantBackend{latency: 600 * time.Millisecond}) {
			require.NoError(t, w.err)
		}
	})
}
