package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// Only lost disks have accepted block 6. n6 is drained, and holds it undecided.
func TestUndecidedBlockOfADrainedNodeIsKept(t *testing.T) {
	for name, test := range map[string]struct {
		kind chain.RecordKind
		// rivalBallot, unless 0, is that of n0's lock on another block at height 6.
		rivalBallot uint32
		isKept      bool
	}{
		"lock":                      {chain.LockRecord, 0, true},
		"vote":                      {chain.VoteRecord, 0, true},
		"survivor with lower lock":  {chain.LockRecord, 1, true},
		"survivor with higher lock": {chain.LockRecord, 3, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 6)
			n.runNode(0, 5)
			n.runNode(6, 5)
			drainedBlock, survivorBlock := n.blocks[6].Block, n.buildBlock(6, 2)
			if !test.isKept {
				drainedBlock, survivorBlock = survivorBlock, drainedBlock
			}
			n.addRecord(6, test.kind, 2, drainedBlock)
			if test.rivalBallot > 0 {
				n.addRecord(0, chain.LockRecord, test.rivalBallot, survivorBlock)
			}
			n.drainedCount = 1
			plan, err := n.buildPlan(false)
			require.NoError(t, err)
			require.Equal(t, 1, plan.IntactCount)
			require.NoError(t, plan.Apply(t.Context(), n, "n0"))
			_, executed := n.restoreNode("n0")
			require.Equal(t, n.blocks[6].ID, executed[5].ID)
			n.requireEpoch(1, 7, "n0")
		})
	}
}
