package history_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestScannedBlockKeepsItsBufferWhileOthersEvictIt(t *testing.T) {
	const blockCount = 20
	a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, false)
	readBlocks := func(firstHeight, lastHeight uint64) {
		for height := firstHeight; height <= lastHeight; height++ {
			require.NoError(t, a.ScanBlock(height, func(int, chain.NonceUse) bool { return false }))
		}
	}
	for _, block := range a.blocks[1:blockCount] {
		readBlocks(block.Height, block.Height)
		scannedCount := 0
		require.NoError(t, a.ScanBlock(block.Height, func(index int, use chain.NonceUse) bool {
			require.Equal(t, block.GetNonceUse(index), use)
			readBlocks(1, blockCount)
			scannedCount++
			return true
		}))
		require.Len(t, block.Transfers, scannedCount)
	}
}
