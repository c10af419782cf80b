package history_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

// BenchmarkProof uses as many segments as 500 million transfers fill, with blocks of the reference load.
// A proof reads only the ends of a segment, so each has two blocks.
func BenchmarkProof(b *testing.B) {
	const segmentCount, transfersPerBlock = 1330, 500
	dataStore, err := store.Open(b.TempDir(), store.Options{Archive: true, RetentionBytes: 512 << 10})
	require.NoError(b, err)
	defer func() { require.NoError(b, dataStore.Close()) }()
	template := storetest.BuildBlock(rand.New(rand.NewPCG(1, 1)), 1, chain.Hash{}, transfersPerBlock)
	accumulator := ancestry.New(ancestry.MaxSpanLength, ancestry.Head{BlockID: chain.Hash{1}})
	for height := uint64(1); height <= 2*segmentCount; height++ {
		header := chain.Header{Format: chain.Format1, Rules: chain.Rules2, Height: height, Parent: accumulator.GetHead().BlockID, OutcomesHash: chain.HashOutcomes(template.Outcomes)}
		block := chain.NewBlock(header, nil, template.Transfers)
		require.NoError(b, dataStore.History.Append(chain.ExecutedBlock{Block: block, Outcomes: template.Outcomes}))
		accumulator = accumulator.Append(block)
	}
	require.Len(b, dataStore.History.ListSegments(), segmentCount)
	b.Run("SetAccumulator", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, dataStore.History.SetAccumulator(accumulator))
		}
		require.Empty(b, dataStore.History.ListWithheldRanges())
	})
}
