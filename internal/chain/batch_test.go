package chain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

var partHeader = chain.Header{Format: chain.Format1, Rules: chain.Rules2, Height: 1}

func buildBatch(firstNonce uint64, transferCount, verdictCount int) (batch chain.Batch) {
	for index := range uint64(transferCount) {
		batch.Transfers = append(batch.Transfers, chain.Transfer{Payment: chain.Payment{Nonce: firstNonce + index, Reference: index % 2}})
	}
	for index := range verdictCount {
		batch.Verdicts = append(batch.Verdicts, chain.Verdict{Machine: uint64(index + 1), Tag: [16]byte{byte(firstNonce)}})
	}
	return batch
}

func TestBlockKeepsThePartsOfBatchesWithVerdicts(t *testing.T) {
	var list chain.PartList
	covered := buildBatch(10, 4, 3)
	list.Add(buildBatch(0, 2, 0), nil)
	list.Add(buildBatch(2, 3, 0), []int{1})
	list.Add(buildBatch(5, 1, 3), []int{0})
	require.Nil(t, list.List())
	list.Add(covered, []int{0, 3})
	list.Add(buildBatch(20, 1, 0), nil)
	require.Equal(t, []chain.Part{
		{Count: 4},
		{Count: 2, Skipped: []chain.Transfer{covered.Transfers[0], covered.Transfers[3]}, SkippedIndexes: []int{0, 3}, Verdicts: covered.Verdicts},
	}, list.List())

	transfers := buildBatch(0, 7, 0).Transfers
	block := chain.NewBlock(partHeader, nil, transfers, list.List()...)
	require.NotEqual(t, chain.NewBlock(partHeader, nil, transfers).ID, block.ID)
	decoded, err := chain.DecodeBlock(block.Bytes())
	require.NoError(t, err)
	require.Equal(t, block, decoded)
}

func TestPartListDropsVerdictsBeyondItsSizeLimit(t *testing.T) {
	var list chain.PartList
	for range chain.MaxBlockTransfers {
		list.Add(buildBatch(0, 1, chain.MaxBatchVerdicts), nil)
	}
	require.Less(t, len(chain.AppendParts(nil, list.List())), 256<<10)
}

func TestDecodeBlockRefusesMalformedParts(t *testing.T) {
	transfers := buildBatch(0, 2, 0).Transfers
	for expected, parts := range map[string][]chain.Part{
		"part 0 has 0 transfers":  {{}},
		"part 1 has 2 transfers":  {{Count: 1}, {Count: 2}},
		"3 parts exceed":          {{Count: 1}, {Count: 1}, {Count: 1}},
		"part 0 skips index 3":    {{Count: 2, Skipped: transfers[:1], SkippedIndexes: []int{3}}},
		"skips index 1, which is": {{Count: 2, Skipped: transfers, SkippedIndexes: []int{1, 1}}},
	} {
		_, err := chain.DecodeBlock(chain.NewBlock(partHeader, nil, transfers, parts...).Bytes())
		require.ErrorContains(t, err, expected)
	}
}
