package recovery

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/operator/continuity"
	"rowena.example/snownet/internal/platform/knownissue"
)

func (n *testNetwork) CompareDisks(_ context.Context, earlier string, height uint64, later string) (conflict string, err error) {
	err = n.useDisk(earlier, func(earlierDisk *Disk) error {
		return n.useDisk(later, func(laterDisk *Disk) error {
			if state, err := laterDisk.decodeSnapshot(laterDisk.base.Height); err == nil {
				conflict = continuity.ReadSample(earlierDisk.store, n.genesis, height).FindConflict(state)
			}
			return nil
		})
	})
	return conflict, err
}

// mergeAfterRestore calls mergeChains when block 5 of n0 has a transfer with nonce, and n6 has a longer chain with
// another block 5. The first memberCount nodes have not drained. No block has a time, as under release 1.
func mergeAfterRestore(t *testing.T, nonce uint64, memberCount int, hasGap bool) error {
	n := newTestNetwork(t, 37)
	n.runNode(0, 4)
	n.runNode(6, 37)
	if hasGap {
		n.damageBlock("n6", "history", 5)
		n.damageBlock("n6", "history", 6)
	}
	rival, err := n.states[4].Clone().Apply(n.buildBlockWith(5, n.signer.Sign(chain.Payment{To: 1, Amount: 2, Nonce: nonce})))
	require.NoError(t, err)
	n.useStore(0, func(opened *store.Store) error {
		return errors.Join(opened.Log.CommitAccepted([]*chain.Block{rival.Block}, rival.Height), opened.History.Append(rival))
	})
	nodes := n.surveyNodes()
	_, err = mergeChains(t.Context(), n, nodes[:memberCount], nodes[memberCount:])
	return err
}

func TestRecoveryDoesNotChooseBetweenTwoChainsOfOneEpoch(t *testing.T) {
	const nonceConflict = "nonce 100 of account 0 is used at height 5, but unused at height 30"
	require.ErrorContains(t, mergeAfterRestore(t, 100, testNodeCount, true), nonceConflict)
	require.ErrorContains(t, mergeAfterRestore(t, 100, testNodeCount-1, true), nonceConflict)
	require.ErrorContains(t, mergeAfterRestore(t, 5, testNodeCount, false), "blocks at height 5 differ")
}

func TestRecoveryDetectsASecondChainWithTheSameNoncesAndRoster(t *testing.T) {
	var violation error
	if mergeAfterRestore(t, 5, testNodeCount, true) == nil {
		violation = errors.New("the recovery continues the chain of n6, which lacks block 5 of n0")
	}
	knownissue.ExpectFailure(t, "abandoned-chain-without-conflict", violation)
}
