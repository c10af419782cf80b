package recovery

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func (n *testNetwork) CompleteTip(_ context.Context, name string, tip Tip, encodings [][]byte) (completed Tip, err error) {
	err = n.useDisk(name, func(disk *Disk) error { completed, err = disk.CompleteTip(n.accounts, tip, encodings); return err })
	return completed, err
}

// release2Disks computes the tip as release 2 does, which reports no unchecked snapshot and withdraws no rule request.
type release2Disks struct{ *testNetwork }

func (d release2Disks) ComputeTip(ctx context.Context, name string, request TipRequest) (Tip, error) {
	tip, err := d.testNetwork.ComputeTip(ctx, name, request)
	require.NoError(d.t, err)
	block, err := chain.DecodeBlock(tip.EpochBlock)
	require.NoError(d.t, err)
	if changes := slices.DeleteFunc(slices.Clone(block.Changes), func(change chain.RosterChange) bool { return change.Kind == chain.Activate }); len(changes) < len(block.Changes) {
		block, _ = d.states[block.Height-1].Clone().Build(nil, chain.Header{Epoch: block.Epoch, Proposer: block.Proposer}, changes, nil)
	}
	return Tip{Rosters: tip.Rosters, ValidCount: tip.ValidCount, EpochBlock: block.Bytes()}, nil
}

func (n *testNetwork) buildRelease2Plan() (*Plan, error) {
	return BuildPlan(n.t.Context(), release2Disks{n}, n.genesis.Parameters, n.surveyNodes(), nil, 0, false)
}

func TestUnprovableSnapshotIsReportedWithRelease2(t *testing.T) {
	for expectedHeight, gapHeights := range map[uint64][]int{0: nil, 20: {15}} {
		n := newTestNetwork(t, 20)
		n.runFaultyNode(0, gapHeights...)
		plan, err := n.buildRelease2Plan()
		require.NoError(t, err)
		require.Equal(t, expectedHeight, plan.UncheckedSnapshotHeight)
	}
}
