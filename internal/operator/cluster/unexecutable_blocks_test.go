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
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/wal"
)

// logBlocks makes the log in dataDirectory accept the blocks at heights. Under chain.Rules2, they are those of storeExecutedChain.
func logBlocks(t *testing.T, network *apply.Executor, dataDirectory string, rules chain.RuleVersion, heights interval.Range) {
	genesis, err := network.GetGenesis()
	require.NoError(t, err)
	state, err := network.NewGenesisState(t.Context(), genesis)
	require.NoError(t, err)
	require.NoError(t, store.Use(dataDirectory, store.Options{Archive: true, RepairLog: true}, func(opened *store.Store) error {
		for parentID := genesis.Hash; state.Height < heights.Last; {
			block, _ := state.Build(nil, chain.Header{Proposer: 1}, nil, nil)
			_, err := state.Apply(block)
			require.NoError(t, err)
			if rules == chain.Rules1 {
				block = chain.NewBlock(chain.Header{Rules: rules, Proposer: 1, Height: block.Height, Parent: parentID}, nil, nil)
			}
			if parentID = block.ID; heights.Contains(block.Height) {
				require.NoError(t, opened.Log.CommitAccepted([]*chain.Block{block}, 0))
			}
		}
		return opened.Log.SyncLogEnd()
	}))
}

// No command can add these blocks to a history, but the log of n0 has their last copies.
func TestLoggedBlocksThatCannotBeRestoredAreGivenUpOnlyWithForce(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rules                   chain.RuleVersion
		firstHeight             uint64
		isDrained, isLogDamaged bool
	}{
		"rule version 1":                  {rules: chain.Rules1, firstHeight: 1, isDrained: true},
		"below every snapshot":            {rules: chain.Rules2, firstHeight: 10, isDrained: true},
		"below an active node's snapshot": {rules: chain.Rules2, firstHeight: 1},
		"quarantined beside a new log":    {rules: chain.Rules2, firstHeight: 10, isLogDamaged: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startNetwork(t, UpOptions{NodeCount: 2})
			if test.isDrained {
				_, err := Drain(t.Context(), network, selectNames("n0"))
				require.NoError(t, err)
			}
			statuses := getStatuses(t, network)
			logDirectory, logged := statuses[0].DataDirectory, inventory.Heights{{First: test.firstHeight, Last: 49}}
			logBlocks(t, network, logDirectory, test.rules, interval.Range(logged[0]))
			if test.isLogDamaged {
				require.NoError(t, os.WriteFile(filepath.Join(logDirectory, "log", wal.IdentityFileName), bytes.Repeat([]byte{1}, 64), 0o600))
				logBlocks(t, network, logDirectory, test.rules, interval.Range{}) // The open quarantines the log.
			}
			for _, status := range statuses {
				if status.IsPresent() {
					storeExecutedChain(t, network, status.DataDirectory, interval.Range{First: 50, Last: 60}, chain.Header{})
					require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(status.DataDirectory, hosttest.NoBackfillFileName), nil))
				}
			}
			if test.isLogDamaged {
				logBlocks(t, network, logDirectory, test.rules, interval.Range{First: 60, Last: 60})
			}
			require.NoError(t, statefile.WriteJSON(vfs.OS{}, network.GetPath("nodes", hosttest.ArchiveSetFileName), client.ArchiveSet{}))
			runUp(t, network)
			require.Equal(t, inventory.Heights{{First: 1, Last: 49}}, inventory.Inventory{Nodes: getStatuses(t, network)}.ListMissingHeights())

			require.ErrorIs(t, Discard(t.Context(), network, logged, false), inventory.ErrMayBeHeld)
			if test.firstHeight > 1 { // No disk has the lower ones.
				require.NoError(t, Discard(t.Context(), network, inventory.Heights{{First: 1, Last: test.firstHeight - 1}}, false))
			}
			deleteNode := func() error {
				copies := inventory.Inventory{Nodes: getStatuses(t, network)}.ListCopies([]string{"n0"})
				copies.Archived = copies.Held // The only archive node may be n0.
				_, err := network.ApplyAction(t.Context(), host.ActionRequest{Action: host.Delete, Names: []string{"n0"}, Preconditions: host.Preconditions{Copies: &copies}})
				return err
			}
			require.ErrorContains(t, deleteNode(), "heights "+logged.String()+" of n0")
			require.NoError(t, Discard(t.Context(), network, logged, true))
			require.NoError(t, deleteNode())
		})
	}
}
