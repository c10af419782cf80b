// Package consensus owns the block tree, the votes and locks, and the durable view of them.
package consensus

import (
	"errors"
	"fmt"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
)

// Chain is not safe for concurrent use.
type Chain struct {
	step                     *step.Context
	state                    *execution.State
	tree                     tree
	log                      logState
	divergence               error
	newestHeight, eagerUntil uint64
	newestAt                 time.Duration
	joined                   []*Node
	hasFreedTransfers        bool
}

// New returns a Chain that owns state.
func New(context *step.Context, state *execution.State) *Chain {
	context.Epoch = state.Epoch
	return &Chain{step: context, state: state, tree: newTree(state.Height, state.BlockID, context.Parameters),
		log: logState{commitments: map[uint64]execution.Commitments{}, carriers: map[uint64]chain.Header{}}}
}

// Start publishes the restored state.
func (e *Chain) Start() {
	e.tree.setArrivalTimes(e.step.Now)
	for _, node := range e.tree.undecided {
		e.step.Output.Verify = append(e.step.Output.Verify, node.Block)
	}
	e.log.published = e.captureView()
}

// TakeChanges returns the blocks that joined the preferred chain since the last call, and whether any left it.
func (e *Chain) TakeChanges() (joined []*Node, hasFreedTransfers bool) {
	joined, hasFreedTransfers, e.joined, e.hasFreedTransfers = e.joined, e.hasFreedTransfers, nil, false
	return joined, hasFreedTransfers
}

// AdvanceConsensus attaches blocks, votes, locks and accepts until nothing more follows.
func (e *Chain) AdvanceConsensus(canVoteAt func(height uint64) bool) {
	if !e.tree.dirty {
		return
	}
	e.tree.dirty, e.log.viewIsStale = false, true
	e.attachBlocks()
	e.tree.forEachParent(func(parent *Node) { e.advanceDecision(parent, canVoteAt(parent.Height+1)) })
	e.followPreferences()
	for e.acceptDecidedChild() {
		e.followPreferences()
	}
}

func (e *Chain) followPreferences() {
	joined, reorganized := e.tree.updatePreferredChain()
	e.joined = append(e.joined, joined...)
	if reorganized {
		e.hasFreedTransfers = true // The transfers of the blocks that left the chain are candidates again.
	}
}

func (e *Chain) advanceDecision(parent *Node, canVote bool) {
	height := parent.Height + 1
	if height > e.GetHorizon() {
		return
	}
	vote, lock := parent.decision.Advance(e.state.Roster.GetSize(height), canVote)
	if vote.IsSet() {
		e.appendRecord(chain.VoteRecord, e.tree.nodes[vote.Child], vote.Ballot)
		if vote.Ballot > 0 {
			e.step.Counters.LaterBallots++
		}
	}
	if lock.IsSet() {
		node := e.tree.nodes[lock.Child]
		e.appendRecord(chain.LockRecord, node, lock.Ballot)
		node.lockedAt = e.step.Now
		e.step.RecordStage(step.StageLock, node.attachedAt)
	}
}

// acceptDecidedChild accepts the root's decided child, if there is one and the node has verified it.
func (e *Chain) acceptDecidedChild() bool {
	child := e.tree.nodes[e.tree.root.decision.GetDecided()]
	if child != nil && child.status == invalid {
		e.divergeAt(child)
	}
	if child == nil || child.status != attached {
		return false
	}
	e.step.RecordStage(step.StageDecide, max(child.attachedAt, child.lockedAt))
	e.appendRecord(chain.AcceptRecord, child, 0)
	e.decideBlock(child)
	return true
}

// divergeAt halts the node at a block that the network accepted and that is invalid here. The
// acceptance is logged, so every restart executes the block again, until a release reproduces it.
// A block of an unknown rule version is no divergence: the driver stops a node that is too old.
func (e *Chain) divergeAt(node *Node) {
	if _, isTooOld := errors.AsType[*execution.UnknownRulesError](node.fault); isTooOld {
		return
	}
	e.appendRecord(chain.BlockRecord, node, 0)
	e.appendRecord(chain.AcceptRecord, node, 0)
	e.diverge(describeInvalidAcceptance(node))
}

func describeInvalidAcceptance(node *Node) error {
	return fmt.Errorf("the network accepted block %d, which is invalid here: %w", node.Height, node.fault)
}

// decideBlock moves the decided height. The block is executed once its AcceptRecord is synced.
func (e *Chain) decideBlock(node *Node) {
	node.decidedAt = e.step.Now
	abandoned := e.tree.advanceRoot(node)
	if len(abandoned) > 0 {
		e.step.Counters.AbandonedBlocks += uint64(len(abandoned))
		e.step.Counters.RivalConflicts += countRivalConflicts(node, abandoned)
		e.hasFreedTransfers = true
	}
}

func countRivalConflicts(winner *Node, abandoned []*Node) (count uint64) {
	payments := make(map[chain.NonceKey]chain.Payment, len(winner.Block.Transfers))
	for i := range winner.Block.Transfers {
		payments[winner.Block.Transfers[i].NonceKey()] = winner.Block.Transfers[i].Payment
	}
	for _, rival := range abandoned {
		for i := 0; rival.Height == winner.Height && i < len(rival.Block.Transfers); i++ {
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
func (e *Chain) ImportAccepted(blocks []*chain.Block) error {
	for _, block := range blocks {
		root := e.tree.root
		if e.divergence != nil || block.Height <= root.Height {
			continue
		}
		if block.Height != root.Height+1 || block.Parent != root.ID {
			return fmt.Errorf("block %d with parent %s does not extend decided block %d (%s)", block.Height, block.Parent, root.Height, root.ID)
		}
		node := e.tree.nodes[block.ID]
		if node == nil {
			node = e.tree.insert(block, e.step.Now)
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

// GetHorizon returns the greatest height whose roster and digest the durable state fixes.
func (e *Chain) GetHorizon() uint64 { return e.state.Height + e.step.Parameters.Depth }

// walkStances visits each stance of a that is about the children of the root or of an attached
// block, if the validator in slot is a member at their height.
func (e *Chain) walkStances(slot roster.Slot, a *message.Answer, visit func(parent *Node, stance *snow.Stance)) {
	member, parentID := e.state.Roster.GetMember(slot), a.Parent
	for i := range a.Stances {
		if parent := e.tree.findAttached(parentID); parent != nil && parent.Height < e.GetHorizon() && member.IsActive(parent.Height+1) {
			visit(parent, &a.Stances[i])
		}
		parentID = a.Stances[i].Preferred
	}
}

const (
	// maxUndecidedTransfers stops proposals while the preferred chain holds this many transfers, so
	// that an overloaded network pushes back on clients instead of queueing blocks.
	maxUndecidedTransfers = 6 * chain.MaxBlockTransfers
	// A block that is undecided after SlowDecisionTime means that the network has no spare capacity.
	SlowDecisionTime = 500 * time.Millisecond
	// BacklogQuotaStep is the least quota for the backlog, and its growth in one block.
	BacklogQuotaStep = 256
)

// AwaitsRosterChange reports whether a roster change needs more blocks after parent to take effect.
func (e *Chain) AwaitsRosterChange(parent *Node) bool {
	return parent.Height < e.eagerUntil
}

// IsChainFull reports whether the preferred chain has reached a cap on undecided work.
func (e *Chain) IsChainFull() bool {
	transferCount := 0
	for _, node := range e.tree.preferred[1:] {
		transferCount += len(node.Block.Transfers)
	}
	return e.tree.getTip().Height >= e.GetHorizon() || transferCount >= maxUndecidedTransfers
}

// GetRoster returns the roster after parent, an attached block.
func (e *Chain) GetRoster(parent *Node) *roster.Roster {
	if parent.Result == nil {
		return e.state.Roster
	}
	return parent.Result.Roster
}

func (e *Chain) diverge(cause error) {
	if e.divergence == nil {
		e.divergence = cause
	}
}
