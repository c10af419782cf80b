package recovery

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

func (n *testNetwork) CopyIntoGaps(_ context.Context, source, target string, minHeight uint64) error {
	return n.useDisk(source, func(sourceDisk *Disk) error {
		return store.Use(testDirectory, store.Options{Files: n.files[target], Archive: true, RepairLog: true}, func(opened *store.Store) error {
			return history.CopyIntoGaps(minHeight, sourceDisk.store.History.ReadGapPart, opened.History.FillGapPart)
		})
	})
}

// planAfterWrongSnapshot merges into n0 the chain of a drained node whose snapshot at
// height 20 is wrong and not yet carried by a block. That node also lacks the blocks at gapHeights.
func planAfterWrongSnapshot(t *testing.T, gapHeights ...int) (*testNetwork, *recoverer) {
	n := newTestNetwork(t, 20)
	n.runNode(0, 5)
	n.runFaultyNode(6, gapHeights...)
	n.drainedCount = 1
	plan, err := n.buildPlan(false)
	require.NoError(t, err)
	return n, &recoverer{nodes: n.surveyNodes(), report: &Report{Plan: plan}}
}

// runFaultyNode is runNode up to height 20, with a wrong snapshot there and damaged blocks at gapHeights.
func (n *testNetwork) runFaultyNode(index int, gapHeights ...int) {
	n.runNode(index, 20)
	n.useStore(index, func(opened *store.Store) error {
		wrong := n.states[20].Clone()
		wrong.Ledger.Apply([]chain.Transfer{{Payment: chain.Payment{From: 1, Amount: 5}}})
		return opened.SaveSnapshot(snapshot.NewManifest(20, wrong.BlockID, wrong.Encode()), wrong.Encode())
	})
	for _, height := range gapHeights {
		n.damageBlock(n.genesis.Validators[index].Name, "history", height)
	}
}

func (n *testNetwork) requireCorrectBase(name string) {
	require.NoError(n.t, n.useDisk(name, func(disk *Disk) error {
		state, _, err := disk.loadBase(n.accounts)
		require.NoError(n.t, err)
		require.Equal(n.t, n.states[20].ComputeCommitments(), state.ComputeCommitments())
		return nil
	}))
}

func TestWrongSnapshotOfADrainedNodeIsComputedAgain(t *testing.T) {
	n, recovery := planAfterWrongSnapshot(t, 6)
	require.NoError(t, recovery.checkSnapshotIsTrusted())
	n.requireCorrectBase("n0")
}

func TestWrongSnapshotIsComputedAgainWithABlockOfAnotherDisk(t *testing.T) {
	n := newTestNetwork(t, 20)
	n.runFaultyNode(0, 15)
	n.runNode(1, 17)
	require.Zero(t, n.recoverChain(false).UncheckedSnapshotHeight)
	n.requireCorrectBase("n0")
}

func TestNoEpochStartsOnAnUnprovableSnapshotWithoutConsent(t *testing.T) {
	_, recovery := planAfterWrongSnapshot(t, 6, 15)
	recovery.guard.Theta = chain.DefaultParameters().Theta
	require.NoError(t, recovery.guard.resolveDestroyed([]string{"n0", "n1", "n2", "n3", "n4", "n5", "n6"}))
	recovery.options.Confirm = func(context.Context, *Report) error { return context.Canceled }
	require.ErrorContains(t, recovery.confirmEpoch(t.Context()), "snapshot at height 20")
	recovery.options.TrustSnapshot = true
	require.ErrorIs(t, recovery.confirmEpoch(t.Context()), context.Canceled)
}
