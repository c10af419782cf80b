package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestInvalidLockedBlockIsNeverAccepted(t *testing.T) {
	for expected, buildInvalid := range map[string]func(*testNetwork) *chain.Block{
		"invalid signature": func(n *testNetwork) *chain.Block {
			return n.buildBlockWith(7, chain.Transfer{Payment: chain.Payment{To: 1, Amount: 1, Nonce: 7}})
		},
		"execution digest": func(n *testNetwork) *chain.Block {
			return chain.NewBlock(n.buildBlock(7, 2).Header, nil, n.buildBlock(7, 3).Transfers)
		},
		"snapshot hash": func(n *testNetwork) *chain.Block {
			header := n.blocks[7].Header
			header.SnapshotHash[0]++
			return chain.NewBlock(header, nil, n.blocks[7].Transfers)
		},
	} {
		for _, ballot := range []uint32{0, 1} {
			n := newTestNetwork(t, 7)
			n.runNode(0, 5)
			n.addRecord(0, chain.LockRecord, 0, n.blocks[6].Block)
			n.addRecord(0, chain.LockRecord, ballot, buildInvalid(n))
			if ballot > 0 {
				_, err := n.buildPlan(false)
				require.ErrorContains(t, err, expected)
				continue
			}
			plan := n.recoverChain(false)
			require.Equal(t, 1, plan.LockedBlockCount)
			require.Contains(t, plan.InvalidReason, expected)
			n.requireEpoch(1, 7, "n0")
		}
	}
}
