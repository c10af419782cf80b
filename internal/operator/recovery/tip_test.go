package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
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

// An epoch block on top of a faulty release's snapshot would carry a result that no node reproduces.
func TestEpochBlockDoesNotBuildOnAWrongSnapshot(t *testing.T) {
	for _, height := range []uint64{20, 27} { // The block at height 28 carries the snapshot's hash.
		n := newTestNetwork(t, int(height))
		n.runNode(0, height)
		n.useStore(0, func(opened *store.Store) error {
			wrong := n.states[20].Clone()
			wrong.Ledger.Apply([]chain.Transfer{{Payment: chain.Payment{From: 1, Amount: 5}}})
			return opened.SaveSnapshot(snapshot.NewManifest(20, wrong.BlockID, wrong.Encode()), wrong.Encode())
		})
		tip, err := n.ComputeTip(t.Context(), "n0", TipRequest{Survivors: n.genesis.Validators[:1]})
		require.NoError(t, err)
		block, err := chain.DecodeBlock(tip.EpochBlock)
		require.NoError(t, err)
		require.Equal(t, n.buildBlock(height+1, 1).SnapshotHash, block.SnapshotHash)
		_, err = n.states[height].Apply(block)
		require.NoError(t, err)
	}
}
