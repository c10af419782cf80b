package cluster

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/wal"
)

// createGapInDrainedLog returns a network whose archive node n1 has the heights from 50 on, and the statuses. The
// log of the drained n0 accepts heights 1 to 55, and its history has those up to historyHeight.
func createGapInDrainedLog(t *testing.T, historyHeight uint64) (*apply.Executor, []inventory.NodeStatus) {
	network := startNetwork(t, UpOptions{NodeCount: 2})
	_, err := Drain(t.Context(), network, selectNames("n0"))
	require.NoError(t, err)
	statuses := getStatuses(t, network)
	genesis, err := network.GetGenesis()
	require.NoError(t, err)
	state, err := network.NewGenesisState(t.Context(), genesis)
	require.NoError(t, err)
	require.NoError(t, store.Use(statuses[0].DataDirectory, store.Options{Archive: true}, func(opened *store.Store) error {
		for state.Height < 55 {
			block, _ := state.Build(nil, chain.Header{Proposer: 1}, nil, nil)
			executed, err := state.Apply(block)
			require.NoError(t, err)
			require.NoError(t, opened.Log.CommitAccepted([]*chain.Block{block}, 0))
			if block.Height <= historyHeight {
				require.NoError(t, opened.History.Append(executed))
			}
		}
		return opened.Log.SyncLogEnd()
	}))
	storeExecutedChain(t, network, statuses[1].DataDirectory, interval.Range{First: 50, Last: 60}, chain.Header{})
	require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(statuses[1].DataDirectory, hosttest.NoBackfillFileName), nil))
	return network, statuses
}

func TestUpArchivesTheBlocksThatOnlyTheLogOfADrainedNodeHolds(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		historyHeight uint64
		isLogDamaged  bool
	}{"last blocks": {47, false}, "empty history": {0, false}, "damaged log": {47, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, statuses := createGapInDrainedLog(t, test.historyHeight)
			if test.isLogDamaged {
				require.NoError(t, os.WriteFile(filepath.Join(statuses[0].DataDirectory, "log", wal.IdentityFileName), bytes.Repeat([]byte{1}, 64), 0o600))
			}
			runUp(t, network)
			ranges, err := history.ListIntactRanges(t.Context(), statuses[1].DataDirectory)
			require.NoError(t, err)
			require.Equal(t, []interval.Range{{First: 1, Last: 60}}, interval.Merge(ranges))
		})
	}
}

// The drained node has heights 1 to 29 in its history, and 41 to 49 in a log to which no snapshot leads.
func TestLoggedBlocksThatCannotBeReplayedHideNoLowerHistory(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	_, err := Drain(t.Context(), network, selectNames("n0"))
	require.NoError(t, err)
	statuses := getStatuses(t, network)
	genesis, err := network.GetGenesis()
	require.NoError(t, err)
	state, err := network.NewGenesisState(t.Context(), genesis)
	require.NoError(t, err)
	require.NoError(t, store.Use(statuses[0].DataDirectory, store.Options{Archive: true}, func(opened *store.Store) error {
		for state.Height < 49 {
			block, _ := state.Build(nil, chain.Header{Proposer: 1}, nil, nil)
			executed, err := state.Apply(block)
			require.NoError(t, err)
			if block.Height < 30 {
				require.NoError(t, opened.History.Append(executed))
			} else if block.Height > 40 {
				require.NoError(t, opened.Log.CommitAccepted([]*chain.Block{block}, 0))
			}
		}
		return opened.Log.SyncLogEnd()
	}))
	missing := inventory.Heights{{First: 1, Last: 29}, {First: 36, Last: 49}}
	height, err := findHeldGapEnd(t.Context(), network, statuses[0].Node, missing)
	require.NoError(t, err)
	require.EqualValues(t, 29, height)
	_, err = findHeldGapEnd(t.Context(), network, statuses[0].Node, missing[1:])
	require.ErrorContains(t, err, "no snapshot leads to the logged block")
}

func TestDiscardDoesNotTakeAnUnreadLogForAnEmptyOne(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 1})
	require.NoError(t, statefile.WriteJSON(vfs.OS{}, network.GetPath("nodes", hosttest.ArchiveSetFileName), client.ArchiveSet{}))
	statuses := getStatuses(t, network)
	require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(statuses[0].DataDirectory, hosttest.NoBackfillFileName), nil))
	current, heights := inventory.Inventory{Nodes: getStatuses(t, network)}, inventory.Heights{{First: 1, Last: 9}}
	require.NoError(t, checkNoDiskHolds(t.Context(), network, current, heights))
	unmanaged := current.Nodes[0]
	unmanaged.Name, unmanaged.Unmanaged = "extra0", true
	current.Nodes = append(current.Nodes, unmanaged)
	require.ErrorContains(t, checkNoDiskHolds(t.Context(), network, current, heights), "the log of extra0")
}

func TestBlocksThatOnlyALogHoldsAreNeitherDeletedNorDiscarded(t *testing.T) {
	t.Parallel()
	network, _ := createGapInDrainedLog(t, 0)
	require.NoError(t, statefile.WriteJSON(vfs.OS{}, network.GetPath("nodes", hosttest.ArchiveSetFileName), client.ArchiveSet{}))
	copies := inventory.Inventory{Nodes: getStatuses(t, network)}.ListCopies(nil)
	_, err := network.ApplyAction(t.Context(), host.ActionRequest{Action: host.Delete, Names: []string{"n0"}, Preconditions: host.Preconditions{Copies: &copies}})
	require.ErrorContains(t, err, "heights 1-49 of n0")
	require.ErrorIs(t, Discard(t.Context(), network, inventory.Heights{{First: 49, Last: 49}}, false), inventory.ErrMayBeHeld)
}
