package cluster

import (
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
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
)

func TestDiscardAccountsForDisksThatServeNoBlock(t *testing.T) {
	t.Parallel()
	heights := inventory.Heights{{First: 1, Last: 9}}
	for expected, hideBlocks := range map[string]func(*testing.T, *apply.Executor, inventory.NodeStatus){
		"n1 has diverged": func(t *testing.T, _ *apply.Executor, holder inventory.NodeStatus) {
			fields := map[string]any{"health": client.HealthDiverged, "history_ranges": heights}
			require.NoError(t, statefile.WriteJSON(vfs.OS{}, filepath.Join(holder.DataDirectory, hosttest.StatusFileName), fields))
		},
		"the quarantine of n1 has heights 1-9": func(t *testing.T, network *apply.Executor, holder inventory.NodeStatus) {
			storeExecutedChain(t, network, holder.DataDirectory, interval.Range{First: 1, Last: 9}, chain.Header{})
			require.NoError(t, store.Use(holder.DataDirectory, store.Options{Archive: true}, func(opened *store.Store) error { return opened.History.QuarantineFrom(1) }))
			require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(holder.DataDirectory, hosttest.NoBackfillFileName), nil))
		},
		"replaced without being erased": func(t *testing.T, network *apply.Executor, holder inventory.NodeStatus) {
			applyFault(t, network, host.Kill, holder.Name)
			require.NoError(t, os.Rename(holder.DataDirectory, filepath.Join(t.TempDir(), "unmounted")))
			_, err := Up(t.Context(), network, UpOptions{AdoptedNames: []string{holder.Name}})
			require.NoError(t, err)
		},
		"n1 has some of heights": func(t *testing.T, network *apply.Executor, holder inventory.NodeStatus) {
			storeExecutedChain(t, network, holder.DataDirectory, interval.Range{First: 1, Last: 9}, chain.Header{})
			_, err := Drain(t.Context(), network, selectNames(holder.Name))
			require.NoError(t, err)
			require.NoError(t, network.UpdateState(t.Context(), func(current *spec.State) error {
				current.Nodes = current.Nodes[:1] // Its disk is now an unlisted copy.
				return nil
			}))
		},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			network := startNetwork(t, UpOptions{NodeCount: 2})
			statuses := getStatuses(t, network)
			require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(statuses[0].DataDirectory, hosttest.NoBackfillFileName), nil))
			hideBlocks(t, network, statuses[1])
			require.NoError(t, statefile.WriteJSON(vfs.OS{}, network.GetPath("nodes", hosttest.ArchiveSetFileName), client.ArchiveSet{}))
			err := Discard(t.Context(), network, heights, false)
			require.ErrorIs(t, err, inventory.ErrMayBeHeld)
			require.ErrorContains(t, err, expected)
			require.NoError(t, Discard(t.Context(), network, heights, true))
		})
	}
}
