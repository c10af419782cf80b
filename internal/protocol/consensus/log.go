package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
)

// logPosition summarizes a prefix of the log.
type logPosition struct {
	// sequence counts the votes and locks of this validator's whole life.
	sequence uint64
	// greatestLockHeight covers every branch, abandoned ones included.
	greatestLockHeight uint64
	acceptedHeight     uint64
}

func (p *logPosition) advance(record chain.Record) {
	p.sequence = max(p.sequence, record.Sequence)
	switch record.Kind {
	case chain.LockRecord:
		p.greatestLockHeight = max(p.greatestLockHeight, record.Height)
	case chain.AcceptRecord:
		p.acceptedHeight = max(p.acceptedHeight, record.Height)
	case chain.BlockRecord, chain.VoteRecord, chain.BackingRecord, chain.RejectionRecord:
	}
}

// Backing is a vote or a lock of this validator. IsOwned says that it is the ballot-0 lock on an owned block.
type Backing struct {
	message.Claim
	IsOwned bool
}

// loggedChoice is a vote or a lock that its Decision may report once it is synced.
type loggedChoice struct {
	decision *snow.Decision
	Backing
}

// batch is records on their way to the disk.
type batch struct {
	number   uint64
	issuedAt time.Duration
	end      logPosition
	choices  []loggedChoice
}

// writeAheadLog groups records, since a sync is the largest fixed cost of a block. A block is written
// only together with a record that names it, and an acceptance that nobody waits for rides with the
// next vote or lock.
type writeAheadLog struct {
	// records and choices are not yet in a batch. The first record has waited since bufferedAt.
	records    []chain.Record
	choices    []loggedChoice
	bufferedAt time.Duration
	// unsynced is bounded because no block attaches above the horizon, and a node whose disk has
	// stalled stops voting.
	unsynced   []batch
	batchCount uint64
	// rejectionBatch is the number of the batch that has, or will have, the last chain.RejectionRecord.
	rejectionBatch  uint64
	issued, durable logPosition
}

func (c *Chain) appendRecord(record chain.Record) {
	if len(c.log.records) == 0 {
		c.log.bufferedAt = c.step.Now
	}
	c.log.issued.advance(record)
	c.log.records = append(c.log.records, record)
}

// logBlock logs node after its ancestors, unless the log has it.
func (c *Chain) logBlock(node *Node) {
	if node.isLogged {
		return
	}
	c.logBlock(c.tree.nodes[node.Block.Parent])
	node.isLogged = true
	c.appendRecord(chain.Record{Kind: chain.BlockRecord, Height: node.Height, Sequence: c.log.issued.sequence, BlockID: node.ID, Block: node.Block})
}

func (c *Chain) logChoice(kind snow.ClaimKind, choice snow.Choice, decision *snow.Decision) {
	node, recordKind := c.tree.nodes[choice.Child], chain.VoteRecord
	if node == nil || node.status != attached {
		panic(fmt.Sprintf("consensus: backed block %s, which is not known to be valid", choice.Child))
	}
	if kind == snow.Locked {
		recordKind = chain.LockRecord
	}
	c.logBlock(node)
	c.logCheck(node, chain.BackingRecord)
	c.appendRecord(chain.Record{Kind: recordKind, Height: node.Height, Sequence: c.log.issued.sequence + 1, Ballot: choice.Ballot, BlockID: node.ID})
	claim := message.Claim{Height: node.Height, Parent: node.Block.Parent, Kind: kind, Choice: choice}
	c.log.choices = append(c.log.choices, loggedChoice{decision, Backing{claim, choice.Ballot == 0 && c.isOwnedChild(c.tree.nodes[node.Block.Parent], node)}})
}

func (c *Chain) logAcceptance(node *Node) {
	c.logBlock(node)
	record := chain.Record{Kind: chain.AcceptRecord, Height: node.Height, Sequence: c.log.issued.sequence, BlockID: node.ID}
	if errors.Is(node.fault, errInvalidSignature) {
		record.Ballot = chain.RejectedSignatureBallot
	}
	c.appendRecord(record)
}

// FlushLog issues the buffered records as a batch if a peer or a client waits for one of them, or if
// they have waited for maxDelay.
func (c *Chain) FlushLog(maxDelay time.Duration) {
	log := &c.log
	if len(log.records) == 0 {
		return
	}
	isAwaited := len(log.choices) > 0 || log.rejectionBatch > log.batchCount || len(c.urgentHeights) > 0 && c.urgentHeights[0] <= c.tree.root.Height || c.divergence != nil
	if !isAwaited && !c.step.AwaitDeadline(log.bufferedAt+maxDelay) {
		return
	}
	log.batchCount++
	log.unsynced = append(log.unsynced, batch{log.batchCount, c.step.Now, log.issued, log.choices})
	c.step.Output.Records, c.step.Output.Batch = append(c.step.Output.Records, log.records...), log.batchCount
	c.urgentHeights = slices.DeleteFunc(c.urgentHeights, func(height uint64) bool { return height <= c.tree.root.Height })
	clear(log.records)
	log.records, log.choices = log.records[:0], nil
}

// ConfirmSynced reports that the records of batchNumber and of every earlier batch are on disk.
func (c *Chain) ConfirmSynced(batchNumber uint64) {
	for len(c.log.unsynced) > 0 && c.log.unsynced[0].number <= batchNumber {
		for _, logged := range c.log.unsynced[0].choices {
			logged.decision.ConfirmDurable(logged.Kind, logged.Choice)
			c.changes.Backed = append(c.changes.Backed, logged.Backing)
		}
		c.log.durable, c.isDirty = c.log.unsynced[0].end, c.isDirty || c.log.unsynced[0].number <= c.log.rejectionBatch
		c.log.unsynced = slices.Delete(c.log.unsynced, 0, 1)
	}
	c.commitBlocks(min(c.log.durable.acceptedHeight, c.tree.root.Height))
}

// GetSequence returns the number of durable votes and locks.
func (c *Chain) GetSequence() uint64 { return c.log.durable.sequence }

// SkipToSequence makes the next record's sequence at least sequence, so that it also counts votes that the log has lost.
func (c *Chain) SkipToSequence(sequence uint64) {
	c.log.issued.sequence = max(c.log.issued.sequence, sequence)
}

// GetSyncDelay returns how long the oldest unsynced batch has waited for the disk at now.
func (c *Chain) GetSyncDelay(now time.Duration) time.Duration {
	if len(c.log.unsynced) == 0 {
		return 0
	}
	return now - c.log.unsynced[0].issuedAt
}

// commitBlocks is the only path to a client's answer. Its caller knows that durableHeight is on disk.
func (c *Chain) commitBlocks(durableHeight uint64) {
	c.tree.compactDecided(c.state.Height) // The other parts have seen those commits.
	for c.state.Height < durableHeight && c.divergence == nil {
		node := c.tree.findDecided(c.state.Height + 1)
		if c.checkCarrier(&node.Block.Header); c.divergence != nil {
			return
		}
		c.state.Commit(node.Result)
		c.step.Epoch, c.isDirty = c.state.Epoch, true // The horizon has moved.
		c.step.Output.Executed = append(c.step.Output.Executed, node.Result.ExecutedBlock)
		if c.state.IsSnapshotDue() {
			c.step.Output.Snapshots = append(c.step.Output.Snapshots, c.state.Freeze())
		} else if c.step.Parameters.IsSnapshotHeight(node.Height) {
			c.ConfirmSnapshot(node.Height, execution.Commitments{})
		}
		c.step.RecordStage(step.StageSync, node.decidedAt)
		c.changes.Committed = append(c.changes.Committed, node)
	}
	// A peer that is further behind than Depth catches up through its driver.
	c.tree.trimDecided(c.state.Height - min(c.state.Height, c.step.Parameters.Depth))
}

// Restore replays one log record.
func (c *Chain) Restore(record chain.Record) error {
	c.log.issued.advance(record)
	if record.Height <= c.tree.root.Height || c.divergence != nil {
		return nil
	}
	// A record whose block or parent is absent belongs to an abandoned branch.
	node := c.tree.nodes[record.BlockID]
	switch choice := (snow.Choice{Ballot: record.Ballot, Child: record.BlockID}); {
	case record.Kind == chain.AcceptRecord:
		if node == nil || node.Block.Parent != c.tree.root.ID {
			return fmt.Errorf("the log accepts block %d (%s), but holds no such child of block %d", record.Height, record.BlockID, c.tree.root.Height)
		}
		if !c.recheckSignatures(node, record) || !c.attachBlock(node, c.tree.root) {
			c.diverge(describeInvalidAcceptance(node))
			break
		}
		c.decideBlock(node)
		c.commitBlocks(node.Height)
	case record.Kind == chain.BlockRecord:
		if c.tree.nodes[record.Block.Parent] != nil && node == nil {
			c.tree.insert(record.Block, c.step.Now).isLogged = true
		}
	case node == nil:
	case record.Kind == chain.BackingRecord || record.Kind == chain.RejectionRecord:
		if record.Ballot == c.buildTag {
			node.loggedCheck = record.Kind
		}
	case record.Kind == chain.VoteRecord:
		c.tree.nodes[node.Block.Parent].decision.RestoreVote(choice)
	case record.Kind == chain.LockRecord:
		c.tree.nodes[node.Block.Parent].decision.RestoreLock(choice)
	}
	return nil
}
