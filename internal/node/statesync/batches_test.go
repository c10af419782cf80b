package statesync

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestLargeBlocksAreImportedInSmallerBatches(t *testing.T) {
	var headers []linkedHeader
	for _, count := range append(slices.Repeat([]uint32{100}, importBatchSize+1), 15_000, 15_000, 15_000, 60_000, 0) {
		headers = append(headers, linkedHeader{Header: chain.Header{Height: uint64(len(headers)), UndecidedTransfers: count}})
	}
	batches := splitBatches(headers)
	var lengths []int
	for _, batch := range batches {
		lengths = append(lengths, len(batch))
	}
	require.Equal(t, []int{importBatchSize, 3, 1, 1, 1}, lengths)
	require.Equal(t, headers, slices.Concat(batches...))
}
