package recovery

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/platform/knownissue"
)

// checkStateAfterWrongSnapshot merges into n0 the chain of a drained node, whose snapshot at height 20 is wrong
// and not yet carried by a block. That node also lacks the blocks at gapHeights.
func checkStateAfterWrongSnapshot(t *testing.T, gapHeights ...int) error {
	n := newTestNetwork(t, 20)
	n.runNode(0, 5)
	n.runNode(6, 20)
	n.useStore(6, func(opened *store.Store) error {
		wrong := n.states[20].Clone()
		wrong.Ledger.Apply([]chain.Transfer{{Payment: chain.Payment{From: 1, Amount: 5}}})
		return opened.SaveSnapshot(store.NewManifest(20, wrong.BlockID, wrong.Encode()), wrong.Encode())
	})
	for _, height := range gapHeights {
		n.damageBlock("n6", "history", height)
	}
	nodes := n.surveyNodes()
	_, err := mergeChains(t.Context(), n, nodes[:6], nodes[6:])
	require.NoError(t, err)
	return n.useDisk("n0", func(disk *Disk) error {
		state, err := disk.loadBase(n.accounts)
		require.NoError(t, err)
		require.EqualValues(t, 20, state.Height)
		if state.ComputeCommitments() != n.states[20].ComputeCommitments() {
			return errors.New("the epoch would be built on the wrong snapshot")
		}
		return nil
	})
}

func TestWrongSnapshotOfADrainedNodeIsComputedAgain(t *testing.T) {
	require.NoError(t, checkStateAfterWrongSnapshot(t, 6))
	knownissue.ExpectFailure(t, "recover-on-unprovable-snapshot", checkStateAfterWrongSnapshot(t, 6, 15))
}
