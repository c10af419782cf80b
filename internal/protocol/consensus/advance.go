package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
)

// Policy holds the choices in Advance that affect speed only, or that depend on other parts.
type Policy interface {
	// CanVote reports whether the validator votes and locks at height.
	CanVote(height uint64) bool
	// GetShortcutTime returns from when counted or adopted evidence may decide conflictSet.
	GetShortcutTime(conflictSet *ConflictSet) time.Duration
}

// Advance attaches blocks, votes, locks and accepts until nothing more follows.
func (c *Chain) Advance(policy Policy) {
	if !c.isDirty && (c.shortcutAt == 0 || !c.step.AwaitDeadline(c.shortcutAt)) {
		return
	}
	c.isDirty, c.shortcutAt = false, 0
	tip := c.GetTip()
	c.attachBlocks()
	c.tree.forEachParent(func(parent *Node) { c.advanceDecision(parent, policy) })
	for hasAccepted := true; hasAccepted; hasAccepted = c.acceptDecidedChild(policy) {
		c.changes.IsReorganized = c.tree.updatePreferredChain() || c.changes.IsReorganized
	}
	c.changes.HasNewTip = c.changes.HasNewTip || c.GetTip() != tip
}

// GetQuorumSize returns the quorum at height, which is at most the horizon.
func (c *Chain) GetQuorumSize(height uint64) int {
	return snow.GetQuorumSize(c.step.Parameters.Theta, c.state.Roster.GetSize(height))
}

func (c *Chain) advanceDecision(parent *Node, policy Policy) {
	height := parent.Height + 1
	if height > c.GetHorizon() {
		return
	}
	for _, node := range c.tree.rejected { // A block can be rejected before its parent arrives.
		if !c.isOwnedChild(parent, node) || node.HasUnknownRules() {
			continue
		}
		if c.syncRejection(node) {
			parent.decision.RejectOwnedChild(node.ID)
		}
		parent.decision.VoidForgoneChild(node.ID, c.getVetoSize(height))
	}
	parent.decision.WeighEvidence(c.GetQuorumSize(height), false)
	// A vote for a rival would keep the validator from locking the owned child, once that is verified.
	awaitsOwnedChild := slices.ContainsFunc(c.tree.undecided, func(node *Node) bool {
		return node.status != attached && c.isOwnedChild(parent, node)
	})
	if !policy.CanVote(height) || awaitsOwnedChild && !parent.HasLockedChild() {
		return
	}
	vote, lock := parent.decision.Advance()
	// The log is in ballot order, since a validator never locks below its vote.
	if vote.IsSet() && (!lock.IsSet() || vote.Ballot == lock.Ballot) {
		c.logChoice(snow.Voted, vote, parent.decision)
	}
	if lock.IsSet() {
		c.logChoice(snow.Locked, lock, parent.decision)
		node := c.tree.nodes[lock.Child]
		node.lockedAt = c.step.Now
		c.step.RecordStage(step.StageLock, node.attachedAt)
		if vote.Ballot > lock.Ballot {
			c.logChoice(snow.Voted, vote, parent.decision)
		}
	}
	if vote.Ballot > 1 {
		c.step.Counters.LaterBallots++
	}
}

// acceptDecidedChild accepts the root's decided child, if there is one and the node has verified it.
func (c *Chain) acceptDecidedChild(policy Policy) bool {
	root := c.tree.root
	if root.Height >= c.GetHorizon() {
		return false
	}
	quorumSize := c.GetQuorumSize(root.Height + 1)
	if shortcut := root.decision.GetShortcut(quorumSize); shortcut != 0 {
		conflictSet, isHeld := c.describeConflictSet(root)
		if conflictSet.IsUrgentCounted = shortcut == snow.Counted && c.isCounted(conflictSet.UrgentHeight); isHeld && !c.step.AwaitDeadline(policy.GetShortcutTime(&conflictSet)) {
			c.shortcutAt = policy.GetShortcutTime(&conflictSet)
			return false
		}
		root.decision.WeighEvidence(quorumSize, true)
	}
	decided, basis := root.decision.GetDecided()
	child := c.tree.nodes[decided]
	if child != nil && child.status == invalid {
		c.divergeAt(child)
	}
	if child == nil || child.status != attached {
		return false
	}
	switch counters := &c.step.Counters; basis {
	case snow.Sampled:
		counters.SampledAcceptances++
	case snow.Counted:
		counters.CountedAcceptances++
	case snow.Adopted:
		counters.AdoptedAcceptances++
	}
	c.step.RecordStage(step.StageDecide, max(child.attachedAt, child.lockedAt))
	c.decisionTime = c.getWaitTime(child)
	c.logAcceptance(child)
	c.decideBlock(child)
	return true
}

// isCounted reports whether height is undecided, and waits at most for the heights below it.
func (c *Chain) isCounted(height uint64) bool {
	if height <= c.tree.root.Height || height > c.GetHorizon() {
		return false
	}
	decision := c.tree.findPreferredDecision(height)
	if decision == nil {
		return false
	}
	decided, _ := decision.GetDecided()
	return !decided.IsZero() || decision.GetShortcut(c.GetQuorumSize(height)) == snow.Counted
}

// divergeAt halts the node at a block that the network accepted and that is invalid here. The
// acceptance is logged, so every restart executes the block again, until a release reproduces it.
// A block of an unknown rule version is no divergence: the driver stops a node that is too old.
func (c *Chain) divergeAt(node *Node) {
	if !node.HasUnknownRules() {
		c.logAcceptance(node)
		c.diverge(describeInvalidAcceptance(node))
	}
}

// HasUnknownRules reports whether the block was rejected only because this release is too old to judge it.
func (n *Node) HasUnknownRules() bool {
	_, isTooOld := errors.AsType[*execution.UnknownRulesError](n.fault)
	return isTooOld
}

func describeInvalidAcceptance(node *Node) error {
	return fmt.Errorf("the network accepted block %d, which is invalid here: %w", node.Height, node.fault)
}

// decideBlock moves the decided height. The block is committed once its AcceptRecord is synced.
func (c *Chain) decideBlock(node *Node) {
	node.decidedAt = c.step.Now
	abandoned := c.tree.advanceRoot(node)
	if len(abandoned) == 0 {
		return
	}
	c.step.Counters.AbandonedBlocks += uint64(len(abandoned))
	c.changes.IsReorganized = c.changes.IsReorganized || c.GetTip() == node
	if rivals := slices.DeleteFunc(abandoned, func(other *Node) bool { return other.Height != node.Height }); len(rivals) > 0 {
		c.step.Counters.RivalHeights++
		c.step.Counters.RivalConflicts += countRivalConflicts(node, rivals)
	}
}

func countRivalConflicts(winner *Node, rivals []*Node) (count uint64) {
	payments := make(map[chain.NonceKey]chain.Payment, len(winner.Block.Transfers))
	for i := range winner.Block.Transfers {
		payments[winner.Block.Transfers[i].NonceKey()] = winner.Block.Transfers[i].Payment
	}
	for _, rival := range rivals {
		for i := range rival.Block.Transfers {
			loser := rival.Block.Transfers[i].Payment
			if payment, found := payments[loser.NonceKey()]; found && payment != loser {
				delete(payments, loser.NonceKey())
				count++
			}
		}
	}
	return count
}

// ImportAccepted accepts consecutive blocks that the driver has confirmed the network accepted.
// Their signatures are not checked again. Blocks at decided heights are skipped.
func (c *Chain) ImportAccepted(blocks []*chain.Block) error {
	for _, block := range blocks {
		root := c.tree.root
		if c.divergence != nil || block.Height <= root.Height {
			continue
		}
		if block.Height != root.Height+1 || block.Parent != root.ID {
			return fmt.Errorf("block %d with parent %s does not extend decided block %d (%s)", block.Height, block.Parent, root.Height, root.ID)
		}
		node := c.tree.nodes[block.ID]
		if node == nil {
			node = c.tree.insert(block, c.step.Now)
		}
		c.MarkUrgent(block.Height)
		if node.status == invalid || node.status != attached && !c.attachBlock(node, root) {
			c.divergeAt(node)
			break
		}
		c.logAcceptance(node)
		c.decideBlock(node)
		c.isDirty, c.changes.HasNewTip, c.changes.Imported = true, true, append(c.changes.Imported, node)
	}
	return nil
}
