package cluster

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// storeExecutedChain stores heights, and a snapshot at the last one. The chain's block at fork.Height has the time and the epoch of fork.
func storeExecutedChain(t *testing.T, network *apply.Executor, dataDirectory string, heights interval.Range, fork chain.Header) {
	genesis, err := network.GetGenesis()
	require.NoError(t, err)
	state, err := network.NewGenesisState(t.Context(), genesis)
	require.NoError(t, err)
	require.NoError(t, store.Use(dataDirectory, store.Options{Archive: true}, func(opened *store.Store) error {
		for state.Height < heights.Last {
			header, changes := chain.Header{Proposer: 1}, []chain.RosterChange(nil)
			if state.Height+1 == fork.Height {
				header.TimeMs, header.Epoch = fork.TimeMs, fork.Epoch
			}
			if header.Epoch > 0 {
				changes = []chain.RosterChange{{Kind: chain.Survive, RequestHeight: state.Height, Validator: genesis.Validators[0]}}
			}
			block, _ := state.Build(nil, header, changes, nil)
			executed, err := state.Apply(block)
			require.NoError(t, err)
			if heights.Contains(block.Height) {
				require.NoError(t, opened.History.Append(executed))
			}
		}
		return opened.SaveSnapshot(snapshot.NewManifest(state.Height, state.BlockID, state.Encode()), state.Encode())
	}))
}

// The chains of a fork have the same nonces and, within an epoch, the same roster.
func TestUpArchivesOnlyProvenBlocksOfADrainedNode(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lastHeight, expectedHeight uint64
		fork                       chain.Header
	}{
		"adjoining":                        {55, 49, chain.Header{}},
		"below a lost range":               {30, 30, chain.Header{}},
		"another run":                      {30, 0, chain.Header{Height: 1, TimeMs: 1}},
		"abandoned by a restore":           {30, 20, chain.Header{Height: 21, TimeMs: 1}},
		"dropped by a recovery":            {30, 20, chain.Header{Height: 21, Epoch: 7}},
		"adjoining, dropped by a recovery": {55, 20, chain.Header{Height: 21, Epoch: 7}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startNetwork(t, UpOptions{NodeCount: 2})
			_, err := Drain(t.Context(), network, selectNames("n1"))
			require.NoError(t, err)
			statuses := getStatuses(t, network)
			storeExecutedChain(t, network, statuses[1].DataDirectory, interval.Range{First: 1, Last: test.lastHeight}, chain.Header{})
			storeExecutedChain(t, network, statuses[0].DataDirectory, interval.Range{First: 50, Last: 60}, test.fork)
			require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(statuses[0].DataDirectory, hosttest.NoBackfillFileName), nil))
			runUp(t, network)
			stored, err := history.ListStoredRanges(statuses[0].DataDirectory)
			require.NoError(t, err)
			for height := uint64(1); height < 50; height++ {
				require.Equal(t, height <= test.expectedHeight, interval.Contains(interval.Merge(stored), height), "height %d", height)
			}
		})
	}
}

func readRecordedEpoch(t *testing.T, network *apply.Executor, name string) uint32 {
	genesis, err := network.GetGenesis()
	require.NoError(t, err)
	epochs, err := lineage.Open(vfs.OS{}, nodeconfig.FormatMarkDirectory(network.Local.GetGenesisDirectory(), name), name, genesis.Hash)
	require.NoError(t, err)
	return epochs.GetRecord().Epoch
}

// The hosts have been restored from a backup that precedes the recovery.
func TestAddedNodeDoesNotWaitForAnAbandonedEpoch(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	require.NoError(t, network.RecordRecovery(t.Context(), spec.RecoveryRecord{Epoch: 1}))
	_, err := Add(t.Context(), network, AddOptions{Count: 1})
	require.NoError(t, err)
	require.Zero(t, readRecordedEpoch(t, network, "n2"))
}
