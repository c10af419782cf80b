package engine

import (
	"errors"
	"fmt"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
)

// advanceConsensus attaches blocks, votes, locks and accepts until nothing more follows.
func (e *Engine) advanceConsensus() {
	if !e.tree.dirty {
		return
	}
	e.tree.dirty, e.log.viewIsStale = false, true
	e.attachBlocks()
	e.tree.forEachParent(e.advanceDecision)
	e.followPreferences()
	for e.acceptDecidedChild() {
		e.followPreferences()
	}
}

func (e *Engine) followPreferences() {
	joined, reorganized := e.tree.updatePreferredChain()
	for _, node := range joined {
		e.markProposed(node)
	}
	if reorganized {
		e.noteWork() // The transfers of the blocks that left the chain are candidates again.
	}
}

func (e *Engine) advanceDecision(parent *treeNode) {
	height := parent.height + 1
	if height > e.getHorizon() {
		return
	}
	vote, lock := parent.decision.Advance(e.state.Roster.GetSize(height), e.canVote() && e.isMember(height))
	if vote.IsSet() {
		e.appendRecord(chain.VoteRecord, e.tree.nodes[vote.Child], vote.Ballot)
		if vote.Ballot > 0 {
			e.counters.LaterBallots++
		}
	}
	if lock.IsSet() {
		node := e.tree.nodes[lock.Child]
		e.appendRecord(chain.LockRecord, node, lock.Ballot)
		node.lockedAt = e.now
		e.recordStage(StageLock, node.attachedAt)
	}
}

// acceptDecidedChild accepts the root's decided child, if there is one and the node has verified it.
func (e *Engine) acceptDecidedChild() bool {
	child := e.tree.nodes[e.tree.root.decision.GetDecided()]
	if child != nil && child.status == invalid {
		e.divergeAt(child)
	}
	if child == nil || child.status != attached {
		return false
	}
	e.recordStage(StageDecide, max(child.attachedAt, child.lockedAt))
	e.appendRecord(chain.AcceptRecord, child, 0)
	e.decideBlock(child)
	return true
}

// divergeAt halts the node at a block that the network accepted and that is invalid here. The
// acceptance is logged, so every restart executes the block again, until a release reproduces it.
// A block of an unknown rule version is no divergence: the driver stops a node that is too old.
func (e *Engine) divergeAt(node *treeNode) {
	if _, isTooOld := errors.AsType[*execution.UnknownRulesError](node.fault); isTooOld {
		return
	}
	e.appendRecord(chain.BlockRecord, node, 0)
	e.appendRecord(chain.AcceptRecord, node, 0)
	e.diverge(describeInvalidAcceptance(node))
}

func describeInvalidAcceptance(node *treeNode) error {
	return fmt.Errorf("the network accepted block %d, which is invalid here: %w", node.height, node.fault)
}

// decideBlock moves the decided height. The block is executed once its AcceptRecord is synced.
func (e *Engine) decideBlock(node *treeNode) {
	node.decidedAt = e.now
	abandoned := e.tree.advanceRoot(node)
	if len(abandoned) > 0 {
		e.counters.AbandonedBlocks += uint64(len(abandoned))
		e.counters.RivalConflicts += countRivalConflicts(node, abandoned)
		e.noteWork()
	}
}

func countRivalConflicts(winner *treeNode, abandoned []*treeNode) (count uint64) {
	payments := make(map[chain.NonceKey]chain.Payment, len(winner.block.Transfers))
	for i := range winner.block.Transfers {
		payments[winner.block.Transfers[i].NonceKey()] = winner.block.Transfers[i].Payment
	}
	for _, rival := range abandoned {
		for i := 0; rival.height == winner.height && i < len(rival.block.Transfers); i++ {
			loser := rival.block.Transfers[i].Payment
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
func (e *Engine) ImportAccepted(now time.Duration, blocks []*chain.Block) error {
	e.setTime(now)
	for _, block := range blocks {
		root := e.tree.root
		if e.isHalted() || block.Height <= root.height {
			continue
		}
		if block.Height != root.height+1 || block.Parent != root.id {
			return fmt.Errorf("block %d with parent %s does not extend decided block %d (%s)", block.Height, block.Parent, root.height, root.id)
		}
		node := e.tree.nodes[block.ID]
		if node == nil {
			node = e.tree.insert(block, e.now)
		}
		if node.status != attached {
			if node.status == invalid || !e.attachBlock(node, root) {
				e.divergeAt(node)
				break
			}
			e.appendRecord(chain.BlockRecord, node, 0)
		}
		e.appendRecord(chain.AcceptRecord, node, 0)
		e.decideBlock(node)
		e.tree.dirty = true
	}
	return nil
}
