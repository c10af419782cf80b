package generate

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
)

var testSeed = keys.Seed{1}

func buildTestParameters() chain.Parameters {
	parameters := chain.DefaultParameters()
	parameters.Depth, parameters.SnapshotInterval = 4, 10
	return parameters
}

// writeTestChain generates a chain whose low balances cause some overdrafts.
func writeTestChain(ctx context.Context, t *testing.T, options Options) (*store.Store, *chain.Genesis, chain.Accounts, error) {
	accounts := testSeed.BuildAccounts(50, func(uint32) uint64 { return 200 })
	genesis, err := chain.NewGenesis(buildTestParameters(), accounts, []chain.Validator{{ID: 1, Name: "n0", Site: "site0"}})
	require.NoError(t, err)
	target, err := store.Open("/data", store.Options{Files: vfs.NewMemory(), Archive: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, target.Close()) })
	transfers, closeStream := openTransferStream(ctx, genesis, keys.NewSigner(testSeed, genesis.Hash).WithPublicKeys(accounts), options)
	defer closeStream()
	return target, genesis, accounts, WriteChain(ctx, target, genesis, accounts, transfers, options)
}

func TestChainAgreesWithReplayFromGenesis(t *testing.T) {
	const transferCount = 1013
	target, genesis, accounts, err := writeTestChain(t.Context(), t, Options{TransferCount: transferCount, BlockTransfers: 40})
	require.NoError(t, err)
	if heights := target.History.ListRanges(); !slices.Equal(heights, []interval.Range{{First: 1, Last: 38}}) {
		t.Fatalf("history has heights %v, expected 1 to 38: snapshot 30 and its commitment", heights)
	}
	state, snapshotHashes, outcomeCounts := execution.NewState(genesis, accounts), map[uint64]chain.Hash{}, map[chain.Outcome]int{}
	for height := uint64(1); height <= 38; height++ {
		stored, err := target.History.ReadBlock(height)
		require.NoError(t, err)
		executed, err := state.Apply(stored.Block)
		require.NoError(t, err)
		if genesis.Parameters.IsSnapshotHeight(height) {
			snapshotHashes[height+genesis.Parameters.SnapshotDelay()] = state.ComputeCommitment(chain.Rules2)
		}
		if !slices.Equal(executed.Outcomes, stored.Outcomes) || stored.SnapshotHash != snapshotHashes[height] {
			t.Fatalf("block %d has wrong outcomes or a wrong snapshot hash", height)
		}
		for index, transfer := range stored.Transfers {
			message := transfer.SignedBytes(genesis.Hash)
			if !ed25519.Verify(accounts.GetPublicKey(transfer.From)[:], message[:], transfer.Signature[:]) {
				t.Fatalf("transfer %d of block %d has a wrong signature", index, height)
			}
			outcomeCounts[stored.Outcomes[index]]++
		}
	}
	if outcomeCounts[chain.Accepted]+outcomeCounts[chain.InsufficientFunds] != transferCount {
		t.Fatalf("outcome counts are %v, expected %d transfers with unique nonces", outcomeCounts, transferCount)
	}
	require.Len(t, target.Snapshots.List(), 1)
	snapshot, err := target.Snapshots.Read(30)
	require.NoError(t, err)
	_, err = execution.DecodeCommittedState(genesis, snapshot, &chain.Header{Rules: chain.Rules2, SnapshotHash: snapshotHashes[38]})
	require.NoError(t, err)
}

func TestSeedDeterminesTheChain(t *testing.T) {
	var blockIDs []chain.Hash
	for _, seed := range []uint64{1, 1, 2} {
		target, _, _, err := writeTestChain(t.Context(), t, Options{TransferCount: 300, BlockTransfers: 10, Seed: seed})
		require.NoError(t, err)
		blockIDs = append(blockIDs, target.Snapshots.List()[0].BlockID)
	}
	if blockIDs[0] != blockIDs[1] || blockIDs[0] == blockIDs[2] {
		t.Fatalf("seeds 1, 1 and 2 gave blocks %v", blockIDs)
	}
}

func TestCanceledGenerationStoresNoHead(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	target, _, _, err := writeTestChain(ctx, t, Options{TransferCount: MaxTransferCount, BlockTransfers: 10, ReportProgress: func(int64) { cancel() }})
	if !errors.Is(err, context.Canceled) || len(target.Snapshots.List()) > 0 {
		t.Fatalf("error is %v with snapshots %v, expected a cancellation and none", err, target.Snapshots.List())
	}
}
