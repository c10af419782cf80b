package execution

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

const benchmarkAccountCount, benchmarkBlockSize = 1_000_000, 500

func newReferenceState(b *testing.B) *State {
	accounts := make(chain.Accounts, benchmarkAccountCount*chain.AccountSize)
	for index := range uint32(benchmarkAccountCount) {
		accounts.SetAccount(index, [32]byte{}, 1e9)
	}
	genesis, err := chain.NewGenesis(chain.DefaultParameters(), accounts, []chain.Validator{{ID: 1, Name: "n0", Site: "site0"}})
	require.NoError(b, err)
	return NewState(genesis, accounts)
}

// BenchmarkExecute times a validator's decoding, execution and commit at the reference load. Before
// each block it evicts the caches, as other validators on the same core do.
func BenchmarkExecute(b *testing.B) {
	otherMemory := make([]byte, 96<<20)
	for _, ancestorCount := range []int{0, 4, 63} {
		b.Run(fmt.Sprint("ancestors=", ancestorCount), func(b *testing.B) {
			proposer, validator := newReferenceState(b), newReferenceState(b)
			zipf, nonces := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, benchmarkAccountCount-1), make([]uint64, benchmarkAccountCount)
			drawAccount := func() uint32 { return uint32(zipf.Uint64() * 999_983 % benchmarkAccountCount) }
			blocks := make([]*chain.Block, b.N)
			for index := range blocks {
				transfers := make([]chain.Transfer, benchmarkBlockSize)
				for i := range transfers {
					from := drawAccount()
					transfers[i].Payment = chain.Payment{From: from, To: drawAccount(), Amount: 1, Nonce: nonces[from]}
					nonces[from]++
				}
				_, result := proposer.Build(nil, chain.Header{}, nil, transfers)
				proposer.Commit(result)
				blocks[index] = result.Block
			}
			var tip *Result
			var uncommitted []*Result
			b.ReportAllocs()
			b.ResetTimer()
			for _, block := range blocks {
				b.StopTimer()
				for offset := 0; offset < len(otherMemory); offset += 64 {
					otherMemory[offset]++
				}
				b.StartTimer()
				decoded, err := chain.DecodeBlock(block.Bytes())
				require.NoError(b, err)
				tip, err = validator.Execute(tip, decoded)
				require.NoError(b, err)
				if uncommitted = append(uncommitted, tip); len(uncommitted) > ancestorCount {
					validator.Commit(uncommitted[0])
					uncommitted = uncommitted[1:]
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*benchmarkBlockSize), "ns/transfer")
		})
	}
}

func BenchmarkComputeCommitment(b *testing.B) {
	state := newReferenceState(b)
	for b.Loop() {
		state.ComputeCommitment(chain.Rules2)
	}
}
