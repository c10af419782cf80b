package consensus

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
)

// view is what the node tells its peers. It is captured with a batch of records, and published only
// when that batch is synced, so nobody hears of a vote, lock or acceptance that a crash could undo.
type view struct {
	acceptedHeight uint64
	acceptedID     chain.Hash
	greatestHeight uint64
	sequence       uint64
	message.Progress
	// stances follow the preferred chain from acceptedHeight+1.
	stances []snow.Stance
}

// batch is the records of one Step, on their way to the disk.
type batch struct {
	number   uint64
	issuedAt time.Duration
	view     view
}

type logState struct {
	// sequence counts the votes and locks of this validator's whole life.
	sequence uint64
	// greatestLockHeight covers every branch, abandoned ones included.
	greatestLockHeight uint64

	// unsynced is bounded because no block attaches above the horizon, and a node whose disk has
	// stalled stops voting.
	unsynced    []batch
	batchCount  uint64
	published   view
	viewIsStale bool

	// commitments holds this node's hashes of each recent snapshot, and carriers the accepted header
	// that commits to it, both by the snapshot's height. Either may come first.
	commitments map[uint64]execution.Commitments
	carriers    map[uint64]chain.Header
}

func (e *Chain) appendRecord(kind chain.RecordKind, node *Node, ballot uint32) {
	record := chain.Record{Kind: kind, Height: node.Height, Sequence: e.log.sequence, Ballot: ballot, BlockID: node.ID}
	switch kind {
	case chain.BlockRecord:
		record.Block = node.Block
	case chain.VoteRecord, chain.LockRecord:
		record.Sequence++
	case chain.AcceptRecord:
	}
	e.log.noteRecord(record)
	e.step.Output.Records = append(e.step.Output.Records, record)
}

func (l *logState) noteRecord(record chain.Record) {
	l.sequence = max(l.sequence, record.Sequence)
	if record.Kind == chain.LockRecord {
		l.greatestLockHeight = max(l.greatestLockHeight, record.Height)
	}
}

func (e *Chain) captureView() view {
	root := e.tree.root
	captured := view{
		acceptedHeight: root.Height, acceptedID: root.ID, sequence: e.log.sequence,
		greatestHeight: max(root.Height, e.log.greatestLockHeight), Progress: message.Progress{VotedHeight: root.Height, LockedHeight: root.Height},
		stances: make([]snow.Stance, len(e.tree.preferred)),
	}
	if e.step.Parameters.Consensus == chain.Classic {
		captured.greatestHeight = e.tree.getTip().Height // It has no locks; a preference can finalize a block.
	}
	for i, parent := range e.tree.preferred {
		captured.stances[i] = parent.decision.GetStance()
		if captured.stances[i].Vote.IsSet() {
			captured.VotedHeight = parent.Height + 1
		}
		if captured.stances[i].Lock.IsSet() {
			captured.LockedHeight = parent.Height + 1
		}
	}
	return captured
}

// CommitBatch numbers this Step's records, and ties the current view to the last unsynced batch.
func (e *Chain) CommitBatch() {
	log := &e.log
	if len(e.step.Output.Records) > 0 {
		log.batchCount++
		log.unsynced = append(log.unsynced, batch{number: log.batchCount, issuedAt: e.step.Now})
		e.step.Output.Batch, log.viewIsStale = log.batchCount, true
	}
	if !log.viewIsStale {
		return
	}
	if log.viewIsStale = false; len(log.unsynced) > 0 {
		log.unsynced[len(log.unsynced)-1].view = e.captureView()
	} else {
		log.published = e.captureView()
	}
}

// GetSyncDelay returns how long the oldest unsynced batch has waited for the disk.
func (e *Chain) GetSyncDelay(now time.Duration) time.Duration {
	if len(e.log.unsynced) == 0 {
		return 0
	}
	return now - e.log.unsynced[0].issuedAt
}

// executeBlocks is the only path to a client's answer. Its caller knows that durableHeight is on disk.
func (e *Chain) executeBlocks(durableHeight uint64) {
	for e.state.Height < durableHeight && e.divergence == nil {
		node := e.tree.findDecided(e.state.Height + 1)
		if snapshotHeight, isCommitment := e.step.Parameters.GetCommittedSnapshot(node.Height); isCommitment {
			e.log.carriers[snapshotHeight] = node.Block.Header
			if e.compareSnapshot(snapshotHeight); e.divergence != nil {
				return
			}
		}
		e.state.Commit(node.Result)
		executed := node.Result.ExecutedBlock
		e.step.Output.Executed = append(e.step.Output.Executed, executed)
		if e.step.Parameters.IsSnapshotHeight(node.Height) {
			e.step.Output.Snapshots = append(e.step.Output.Snapshots, e.state.Clone())
		}
		e.step.RecordStage(step.StageSync, node.decidedAt)
		e.step.Epoch = e.state.Epoch
	}
	// A peer that is further behind than Depth catches up through its driver.
	e.tree.trimDecided(e.state.Height - min(e.state.Height, e.step.Parameters.Depth))
	e.tree.dirty = true // The horizon has moved.
}

// ConfirmSnapshot reports the hashes of the snapshot at height. The node diverges if an accepted
// block carries another.
func (e *Chain) ConfirmSnapshot(height uint64, commitments execution.Commitments) {
	e.log.commitments[height], e.tree.dirty = commitments, true
	e.compareSnapshot(height)
}

func (e *Chain) compareSnapshot(height uint64) {
	commitments, isComputed := e.log.commitments[height]
	if carrier, isAccepted := e.log.carriers[height]; isComputed && isAccepted && commitments.Get(carrier.Rules) != carrier.SnapshotHash {
		e.diverge(fmt.Errorf("block %d commits to the state at height %d with hash %s, but this node computed %s",
			carrier.Height, height, carrier.SnapshotHash, commitments.Get(carrier.Rules)))
	}
	const keptSnapshots = 64
	isOld := func(other uint64) bool { return other+keptSnapshots*e.step.Parameters.SnapshotInterval < height }
	maps.DeleteFunc(e.log.commitments, func(other uint64, _ execution.Commitments) bool { return isOld(other) })
	maps.DeleteFunc(e.log.carriers, func(other uint64, _ chain.Header) bool { return isOld(other) })
}

// GetExpectedSnapshotHash returns the SnapshotHash of a block of version rules at blockHeight, or
// false while the driver is still computing it.
func (e *Chain) GetExpectedSnapshotHash(blockHeight uint64, rules chain.RuleVersion) (chain.Hash, bool) {
	snapshotHeight, isCommitment := e.step.Parameters.GetCommittedSnapshot(blockHeight)
	if !isCommitment {
		return chain.Hash{}, true
	}
	commitments, isKnown := e.log.commitments[snapshotHeight]
	return commitments.Get(rules), isKnown
}

// Restore replays one log record. The driver handles Output.Executed and Output.Snapshots.
func (e *Chain) Restore(record chain.Record) error {
	e.log.noteRecord(record)
	if record.Height <= e.tree.root.Height || e.divergence != nil {
		return nil
	}
	// A record whose block or parent is absent belongs to an abandoned branch.
	node := e.tree.nodes[record.BlockID]
	switch choice := (snow.Choice{Ballot: record.Ballot, Child: record.BlockID}); {
	case record.Kind == chain.AcceptRecord:
		if node == nil || node.Block.Parent != e.tree.root.ID {
			return fmt.Errorf("the log accepts block %d (%s), but holds no such child of block %d", record.Height, record.BlockID, e.tree.root.Height)
		}
		if !e.attachBlock(node, e.tree.root) {
			e.diverge(describeInvalidAcceptance(node))
			break
		}
		e.decideBlock(node)
		e.executeBlocks(node.Height)
	case record.Kind == chain.BlockRecord:
		// Another release may have logged it, so Start checks it again. Votes on it count either way.
		if e.tree.nodes[record.Block.Parent] != nil && node == nil {
			node = e.tree.insert(record.Block, e.step.Now)
			node.isLogged, node.decision = true, snow.NewDecision(e.step.Parameters)
		}
	case node == nil:
	case record.Kind == chain.VoteRecord:
		e.tree.nodes[node.Block.Parent].decision.RestoreVote(choice)
	case record.Kind == chain.LockRecord:
		e.tree.nodes[node.Block.Parent].decision.RestoreLock(choice)
	}
	return nil
}

// ConfirmSynced publishes the view of batchNumber, and reports whether the durable height moved.
func (e *Chain) ConfirmSynced(batchNumber uint64) bool {
	e.log.unsynced = slices.DeleteFunc(e.log.unsynced, func(synced batch) bool {
		if synced.number <= batchNumber {
			e.log.published = synced.view
		}
		return synced.number <= batchNumber
	})
	if e.state.Height < e.log.published.acceptedHeight {
		e.executeBlocks(e.log.published.acceptedHeight)
		return true
	}
	return false
}
