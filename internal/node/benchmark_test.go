package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storedstate"
)

// writeLongestLog fills directory as a node of the reference network leaves it just before its
// second snapshot. A restart checks no signature, so the transfers have none.
func writeLongestLog(b *testing.B, directory string, genesis *chain.Genesis, accounts chain.Accounts) {
	const blockTransferCount = 800
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 0)), 1.1, 1, uint64(accounts.Count()-1))
	state, nextNonces := execution.NewState(genesis, accounts), make([]uint64, accounts.Count())
	var commitment chain.Hash
	require.NoError(b, store.Use(directory, store.Options{}, func(target *store.Store) error {
		for height := uint64(1); height < 2*genesis.Parameters.SnapshotInterval; height++ {
			transfers := make([]chain.Transfer, blockTransferCount)
			for index := range transfers {
				from := uint32(zipf.Uint64())
				transfers[index].Payment = chain.Payment{From: from, To: uint32(zipf.Uint64()), Amount: 1, Nonce: nextNonces[from]}
				nextNonces[from]++
			}
			var header chain.Header
			if _, ok := genesis.Parameters.GetCommittedSnapshot(height); ok {
				header.SnapshotHash = commitment
			}
			block, result := state.Build(nil, header, nil, transfers)
			state.Commit(result)
			require.NoError(b, target.Log.CommitAccepted([]*chain.Block{block}, 0))
			require.NoError(b, target.History.Append(result.ExecutedBlock))
			if genesis.Parameters.IsSnapshotHeight(height) {
				data := state.Encode()
				commitment = state.ComputeCommitment(block.Rules)
				require.NoError(b, target.SaveSnapshot(snapshot.NewManifest(height, state.BlockID, data), data))
			}
		}
		return nil
	}))
}

// BenchmarkRestart reports the time of each step from a data directory to a restored engine.
func BenchmarkRestart(b *testing.B) {
	accounts := make(chain.Accounts, 1_000_000*chain.AccountSize)
	for index := range uint32(accounts.Count()) {
		accounts.SetAccount(index, [32]byte{}, 1_000_000_000)
	}
	self := chain.Validator{ID: 1, Name: "n0", Site: "site0"}
	genesis, err := chain.NewGenesis(chain.DefaultParameters(), accounts, []chain.Validator{self})
	require.NoError(b, err)
	directory := b.TempDir()
	writeLongestLog(b, directory, genesis, accounts)

	durations := map[string]time.Duration{}
	for b.Loop() {
		startedAt := time.Now()
		endStep := func(name string, err error) {
			require.NoError(b, err)
			durations[name] += time.Since(startedAt)
			startedAt = time.Now()
		}
		storage, err := store.Open(directory, store.Options{})
		endStep("open", err)
		endStep("accounts", genesis.VerifyAccounts(accounts))
		n := &Node{storage: storage, genesis: genesis, accounts: accounts, health: new(healthMonitor)}
		d, err := newDriver(b.Context(), &session{node: n, self: self, loader: &stateLoader{states: storedstate.Reader{Genesis: genesis, Accounts: accounts, Store: storage}, storage: storage}})
		endStep("snapshot", err)
		endStep("replay", d.restoreLog(b.Context()))
		require.Equal(b, 2*genesis.Parameters.SnapshotInterval-1, d.published.getHead().Height)
		require.NoError(b, storage.Close())
	}
	for name, duration := range durations {
		b.ReportMetric(float64(duration.Milliseconds())/float64(b.N), name+"-ms/op")
	}
}
