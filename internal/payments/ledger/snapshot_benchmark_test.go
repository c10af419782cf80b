package ledger

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkPages reports the cost of each step of a snapshot for one account, after transfers that have changed every page.
func BenchmarkPages(b *testing.B) {
	const accountCount = 4_000_000
	ledger := buildLedger(slices.Repeat([]uint64{1e9}, accountCount)...)
	applyRandomTransfers(ledger, rand.New(rand.NewPCG(1, 1)), accountCount/200, accountCount)
	snapshot := ledger.TakeSnapshot()
	pages := writePages(b, snapshot)
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"take", func() { ledger.TakeSnapshot().Release() }},
		{"hash_unchanged", func() { snapshot.ComputeCommitment() }},
		{"hash_changed", func() { clear(ledger.registry.digests); snapshot.ComputeCommitment() }},
		{"hash_format0", func() { ledger.ComputeFormat0Commitment() }},
		{"write", func() { require.NoError(b, snapshot.WritePages(io.Discard)) }},
		{"read", func() {
			_, err := ReadPages(bytes.NewReader(pages), accountCount)
			require.NoError(b, err)
		}},
	} {
		b.Run(step.name, func(b *testing.B) {
			for snapshot.ComputeCommitment(); b.Loop(); {
				step.run()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*accountCount), "ns/account")
		})
	}
}
