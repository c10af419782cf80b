package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// buildBacklog returns transferCount transfers of three accounts, in random order.
func buildBacklog(transferCount int) (transfers []chain.Transfer) {
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(transferCount) {
		transfers = append(transfers, buildTransfer(uint32(index%3), 0, 0, uint64(index/3)))
	}
	return transfers
}

// The nonces span many words of an overlay and many chunks of the ledger, and one block is always uncommitted.
func TestShuffledBacklogKeepsItsGapsExact(t *testing.T) {
	const blockSize = 150
	ledger, transfers := buildLedger(0, 0, 0), buildBacklog(20*blockSize)
	expected := [3]modelAccount{{usedNonces: map[uint64]bool{}}, {usedNonces: map[uint64]bool{}}, {usedNonces: map[uint64]bool{}}}
	var parent *Overlay
	for start := 0; start < len(transfers); start += blockSize {
		overlay := ledger.NewOverlay(parent, DefaultRuleTable()[chain.Rules2], blockSize)
		for _, transfer := range transfers[start : start+blockSize] {
			require.Equal(t, chain.Accepted, overlay.Apply(transfer.Payment))
			expected[transfer.From].usedNonces[transfer.Nonce] = true
		}
		if parent != nil {
			totals := parent.totals
			ledger.Commit(parent)
			require.Equal(t, totals, ledger.ranges.totals)
		}
		for index := range uint32(len(expected)) {
			require.Len(t, expected[index].listGapEnds(), overlay.getGapCount(index))
		}
		for _, transfer := range transfers {
			require.Equal(t, expected[transfer.From].getNonceState(transfer.Nonce), overlay.GetNonceState(transfer.NonceKey()))
		}
		parent = overlay
	}
	ledger.Commit(parent)
	require.Zero(t, ledger.ranges.ranges.chunks.Len())
}

func BenchmarkShuffledBacklog(b *testing.B) {
	const blockSize = 2000
	transfers := buildBacklog(30 * blockSize)
	for b.Loop() {
		ledger := buildLedger(0, 0, 0)
		for start := 0; start < len(transfers); start += blockSize {
			ledger.Apply(transfers[start : start+blockSize])
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(transfers)), "ns/transfer")
}
