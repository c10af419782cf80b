package consensus

import (
	"fmt"
	"maps"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
)

const keptSnapshots = 64

// snapshotHashes holds, by a snapshot's height, this node's hashes of it and the accepted header that
// commits to it. Either may come first.
type snapshotHashes struct {
	computed map[uint64]execution.Commitments
	carriers map[uint64]chain.Header
}

func newSnapshotHashes() snapshotHashes {
	return snapshotHashes{map[uint64]execution.Commitments{}, map[uint64]chain.Header{}}
}

// ConfirmSnapshot reports the hashes of the snapshot at height. The node diverges if an accepted
// block carries another.
func (c *Chain) ConfirmSnapshot(height uint64, commitments execution.Commitments) {
	c.snapshots.computed[height], c.isDirty = commitments, true
	c.compareSnapshot(height)
}

func (c *Chain) checkCarrier(accepted *chain.Header) {
	if height, isCarrier := c.step.Parameters.GetCommittedSnapshot(accepted.Height); isCarrier {
		c.snapshots.carriers[height] = *accepted
		c.compareSnapshot(height)
	}
}

func (c *Chain) compareSnapshot(height uint64) {
	commitments, isComputed := c.snapshots.computed[height]
	if carrier, isAccepted := c.snapshots.carriers[height]; isComputed && isAccepted && commitments.Get(carrier.Rules) != carrier.SnapshotHash {
		c.diverge(fmt.Errorf("block %d commits to the state at height %d with hash %s, but this node computed %s",
			carrier.Height, height, carrier.SnapshotHash, commitments.Get(carrier.Rules)))
	}
	isOld := func(other uint64) bool { return other+keptSnapshots*c.step.Parameters.SnapshotInterval < height }
	maps.DeleteFunc(c.snapshots.computed, func(other uint64, _ execution.Commitments) bool { return isOld(other) })
	maps.DeleteFunc(c.snapshots.carriers, func(other uint64, _ chain.Header) bool { return isOld(other) })
}

// GetSnapshotHash returns the SnapshotHash of a block of version rules at blockHeight, or false
// while the driver is still computing it.
func (c *Chain) GetSnapshotHash(blockHeight uint64, rules chain.RuleVersion) (hash chain.Hash, isKnown bool) {
	snapshotHeight, isCarrier := c.step.Parameters.GetCommittedSnapshot(blockHeight)
	if !isCarrier {
		return chain.Hash{}, true
	}
	commitments, isKnown := c.snapshots.computed[snapshotHeight]
	return commitments.Get(rules), isKnown
}
