package engine

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/snow"
)

// view is what the node tells its peers. It is captured with a batch of records, and published only
// when that batch is synced, so nobody hears of a vote, lock or acceptance that a crash could undo.
type view struct {
	acceptedHeight uint64
	acceptedID     chain.Hash
	greatestHeight uint64
	sequence       uint64
	progress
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

func (e *Engine) appendRecord(kind chain.RecordKind, node *treeNode, ballot uint32) {
	record := chain.Record{Kind: kind, Height: node.height, Sequence: e.log.sequence, Ballot: ballot, BlockID: node.id}
	switch kind {
	case chain.BlockRecord:
		record.Block = node.block
	case chain.VoteRecord, chain.LockRecord:
		record.Sequence++
	case chain.AcceptRecord:
	}
	e.log.noteRecord(record)
	e.output.Records = append(e.output.Records, record)
}

func (l *logState) noteRecord(record chain.Record) {
	l.sequence = max(l.sequence, record.Sequence)
	if record.Kind == chain.LockRecord {
		l.greatestLockHeight = max(l.greatestLockHeight, record.Height)
	}
}

func (e *Engine) captureView() view {
	root := e.tree.root
	captured := view{
		acceptedHeight: root.height, acceptedID: root.id, sequence: e.log.sequence,
		greatestHeight: max(root.height, e.log.greatestLockHeight), progress: progress{root.height, root.height},
		stances: make([]snow.Stance, len(e.tree.preferred)),
	}
	if e.parameters.Consensus == chain.Classic {
		captured.greatestHeight = e.tree.getTip().height // It has no locks; a preference can finalize a block.
	}
	for i, parent := range e.tree.preferred {
		captured.stances[i] = parent.decision.GetStance()
		if captured.stances[i].Vote.IsSet() {
			captured.votedHeight = parent.height + 1
		}
		if captured.stances[i].Lock.IsSet() {
			captured.lockedHeight = parent.height + 1
		}
	}
	return captured
}

// commitBatch numbers this Step's records, and ties the current view to the last unsynced batch.
func (e *Engine) commitBatch() {
	log := &e.log
	if len(e.output.Records) > 0 {
		log.batchCount++
		log.unsynced = append(log.unsynced, batch{number: log.batchCount, issuedAt: e.now})
		e.output.Batch, log.viewIsStale = log.batchCount, true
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

// ConfirmSynced reports that the records of batchNumber and of every earlier batch are on disk.
func (e *Engine) ConfirmSynced(now time.Duration, batchNumber uint64) {
	e.setTime(now)
	e.log.unsynced = slices.DeleteFunc(e.log.unsynced, func(synced batch) bool {
		if synced.number <= batchNumber {
			e.log.published = synced.view
		}
		return synced.number <= batchNumber
	})
	if e.state.Height < e.log.published.acceptedHeight {
		e.executeBlocks(e.log.published.acceptedHeight)
		e.adoptRoster()
		e.readiness.noteProgress(e.now, e.state.Height)
	}
	own := e.buildAnswer(e.tree.root.height + 1)
	e.observeAnswer(e.Self.ID, &own)
}

// getSyncDelay returns how long the oldest unsynced batch has waited for the disk.
func (e *Engine) getSyncDelay(now time.Duration) time.Duration {
	if len(e.log.unsynced) == 0 {
		return 0
	}
	return now - e.log.unsynced[0].issuedAt
}

// executeBlocks is the only path to a client's answer. Its caller knows that durableHeight is on disk.
func (e *Engine) executeBlocks(durableHeight uint64) {
	for e.state.Height < durableHeight && e.readiness.divergence == nil {
		node := e.tree.findDecided(e.state.Height + 1)
		if snapshotHeight, isCommitment := e.parameters.GetCommittedSnapshot(node.height); isCommitment {
			e.log.carriers[snapshotHeight] = node.block.Header
			if e.compareSnapshot(snapshotHeight); e.readiness.divergence != nil {
				return
			}
		}
		e.state.Commit(node.result)
		executed := node.result.ExecutedBlock
		e.output.Executed = append(e.output.Executed, executed)
		if e.parameters.IsSnapshotHeight(node.height) {
			e.output.Snapshots = append(e.output.Snapshots, e.state.Clone())
		}
		e.recordStage(StageSync, node.decidedAt)
		e.settleTransfers(executed)
	}
	// A peer that is further behind than Depth catches up through its driver.
	e.tree.trimDecided(e.state.Height - min(e.state.Height, e.parameters.Depth))
	e.tree.dirty = true // The horizon has moved.
}

// ConfirmSnapshot reports the hashes of the snapshot at height. The node diverges if an accepted
// block carries another.
func (e *Engine) ConfirmSnapshot(height uint64, commitments execution.Commitments) {
	e.log.commitments[height], e.tree.dirty = commitments, true
	e.compareSnapshot(height)
}

func (e *Engine) compareSnapshot(height uint64) {
	commitments, isComputed := e.log.commitments[height]
	if carrier, isAccepted := e.log.carriers[height]; isComputed && isAccepted && commitments.Get(carrier.Rules) != carrier.SnapshotHash {
		e.diverge(fmt.Errorf("block %d commits to the state at height %d with hash %s, but this node computed %s",
			carrier.Height, height, carrier.SnapshotHash, commitments.Get(carrier.Rules)))
	}
	const keptSnapshots = 64
	isOld := func(other uint64) bool { return other+keptSnapshots*e.parameters.SnapshotInterval < height }
	maps.DeleteFunc(e.log.commitments, func(other uint64, _ execution.Commitments) bool { return isOld(other) })
	maps.DeleteFunc(e.log.carriers, func(other uint64, _ chain.Header) bool { return isOld(other) })
}

// getExpectedSnapshotHash returns the SnapshotHash of a block of version rules at blockHeight, or
// false while the driver is still computing it.
func (e *Engine) getExpectedSnapshotHash(blockHeight uint64, rules chain.RuleVersion) (chain.Hash, bool) {
	snapshotHeight, isCommitment := e.parameters.GetCommittedSnapshot(blockHeight)
	if !isCommitment {
		return chain.Hash{}, true
	}
	commitments, isKnown := e.log.commitments[snapshotHeight]
	return commitments.Get(rules), isKnown
}

// Restore replays one log record. The driver handles Output.Executed and Output.Snapshots.
func (e *Engine) Restore(record chain.Record) (*Output, error) {
	e.beginOutput()
	e.outputTaken = true
	e.log.noteRecord(record)
	if record.Height <= e.tree.root.height || e.isHalted() {
		return &e.output, nil
	}
	// A record whose block or parent is absent belongs to an abandoned branch.
	node := e.tree.nodes[record.BlockID]
	switch choice := (snow.Choice{Ballot: record.Ballot, Child: record.BlockID}); {
	case record.Kind == chain.AcceptRecord:
		if node == nil || node.block.Parent != e.tree.root.id {
			return nil, fmt.Errorf("the log accepts block %d (%s), but holds no such child of block %d", record.Height, record.BlockID, e.tree.root.height)
		}
		if node.status == invalid {
			e.diverge(describeInvalidAcceptance(node))
			break
		}
		e.decideBlock(node)
		e.executeBlocks(node.height)
	case record.Kind == chain.BlockRecord:
		// Another release may have logged a block that is invalid here. Votes on it still count.
		if parent := e.tree.findAttached(record.Block.Parent); parent != nil && node == nil {
			e.attachBlock(e.tree.insert(record.Block, e.now), parent)
		}
	case node == nil:
	case record.Kind == chain.VoteRecord:
		e.tree.nodes[node.block.Parent].decision.RestoreVote(choice)
	case record.Kind == chain.LockRecord:
		e.tree.nodes[node.block.Parent].decision.RestoreLock(choice)
	}
	return &e.output, nil
}
