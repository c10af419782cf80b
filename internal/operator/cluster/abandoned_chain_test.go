package cluster

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/lineage"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// storeExecutedChain stores heights, and a snapshot at the last one, of the chain whose block 2 has changes.
func storeExecutedChain(t *testing.T, network *Network, dataDirectory string, heights interval.Range, changes []chain.RosterChange) {
	genesis, genesisErr := network.GetGenesis()
	accounts, err := network.GetAccounts()
	require.NoError(t, errors.Join(genesisErr, err))
	state := execution.NewState(genesis, accounts)
	require.NoError(t, store.Use(dataDirectory, store.Options{Archive: true}, func(opened *store.Store) error {
		for changesByHeight := (map[uint64][]chain.RosterChange{2: changes}); state.Height < heights.Last; {
			block, _ := state.Build(nil, chain.Header{Proposer: 1}, changesByHeight[state.Height+1], nil)
			executed, err := state.Apply(block)
			require.NoError(t, err)
			if heights.Contains(block.Height) {
				require.NoError(t, opened.History.Append(executed))
			}
		}
		return opened.SaveSnapshot(snapshot.NewManifest(state.Height, state.BlockID, state.Encode()), state.Encode())
	}))
}

func TestUpDoesNotArchiveTheBlocksOfAnAbandonedChain(t *testing.T) {
	t.Parallel()
	join := []chain.RosterChange{{Kind: chain.Join, RequestHeight: 1, Validator: chain.Validator{ID: 9, Name: "n9", Site: "site0"}}}
	otherJoin := []chain.RosterChange{{Kind: chain.Join, RequestHeight: 1, Validator: chain.Validator{ID: 8, Name: "n9", Site: "site0"}}}
	for name, archiveChanges := range map[string][]chain.RosterChange{"same chain": join, "no join": nil, "other key": otherJoin} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startNetwork(t, UpOptions{NodeCount: 2})
			_, err := network.Drain(t.Context(), selectNames("n1"))
			require.NoError(t, err)
			statuses := getStatuses(t, network)
			storeExecutedChain(t, network, statuses[1].DataDirectory, interval.Range{First: 1, Last: 30}, join)
			storeExecutedChain(t, network, statuses[0].DataDirectory, interval.Range{First: 50, Last: 60}, archiveChanges)
			require.NoError(t, statefile.Write(filepath.Join(statuses[0].DataDirectory, hosttest.NoBackfillFileName), nil))
			runUp(t, network)
			_, err = store.ReadAcceptedHeader(statuses[0].DataDirectory, 30)
			require.Equal(t, name == "same chain", err == nil, "error is %v", err)
		})
	}
}

func readRecordedEpoch(t *testing.T, network *Network, name string) uint32 {
	genesis, err := network.GetGenesis()
	require.NoError(t, err)
	epochs, err := lineage.Open(nodeconfig.FormatMarkDirectory(network.local.GetGenesisDirectory(), name), name, genesis.Hash)
	require.NoError(t, err)
	return epochs.GetRecord().Epoch
}

// The hosts have been restored from a backup that precedes the recovery.
func TestAddedNodeDoesNotWaitForAnAbandonedEpoch(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	require.NoError(t, network.RecordRecovery(t.Context(), RecoveryRecord{Epoch: 1}))
	_, err := network.Add(t.Context(), AddOptions{Count: 1})
	require.NoError(t, err)
	require.Zero(t, readRecordedEpoch(t, network, "n2"))
}
