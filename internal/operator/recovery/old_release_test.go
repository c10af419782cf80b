package recovery

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// unsalvagingDisks computes the tip as release 2 does, which salvages no blocks.
type unsalvagingDisks struct{ *testNetwork }

func (d unsalvagingDisks) ComputeTip(_ context.Context, name string, request TipRequest) (tip Tip, err error) {
	err = d.useDisk(name, func(disk *Disk) error {
		disk.accepted = disk.accepted[:disk.loggedHeight-disk.base.Height]
		tip, err = disk.ComputeTip(d.accounts, request)
		return err
	})
	return tip, err
}

func TestEpochOfAnOlderReleaseFollowsTheSalvagedBlocks(t *testing.T) {
	n := newTestNetwork(t, 8)
	n.runNode(0, 8)
	n.damageBlock("n0", "log", 2)
	n.damageBlock("n0", "history", 4)
	plan, err := BuildPlan(t.Context(), unsalvagingDisks{n}, n.genesis.Parameters, n.surveyNodes(), nil, 0, false)
	require.NoError(t, err)
	require.NoError(t, plan.Apply(t.Context(), n, "n0"))
	n.requireEpoch(1, 9, "n0")
}
