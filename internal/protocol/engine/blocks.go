package engine

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/relay"
	"rowena.example/snownet/internal/protocol/snow"
)

// MaxUndecidedBlocks caps the tree. Half of it is open to any relayed block, and the last quarter
// only to the root's children, so the lowest height can always be decided. A block that does not
// fit is dropped, and fetched again if peers name it. A held block is never dropped to make room.
const MaxUndecidedBlocks = 256

func (e *Engine) receiveBlock(from chain.ValidatorID, duty relay.Duty, block *chain.Block) {
	node := e.tree.nodes[block.ID]
	if node == nil && e.hasRoomFor(block) {
		node = e.holdBlock(block, nil)
		if e.tree.nodes[block.Parent] == nil {
			e.noteMissing(block.Parent, block.Height-1, from, fetchGrace)
		}
	}
	// Two copies enter each site, so the same duty can arrive twice.
	if node != nil {
		if slices.Contains(node.duties, duty) {
			return
		}
		node.duties = append(node.duties, duty)
	}
	e.relayBlock(block, e.peers.topology.PlanDuty(duty))
}

func (e *Engine) relayBlock(block *chain.Block, hops []relay.Hop) {
	for _, hop := range hops {
		e.sendBlock(e.getID(hop.To), hop.Duty, block)
	}
}

func (e *Engine) hasRoomFor(block *chain.Block) bool {
	root := e.tree.root
	isRootChild := block.Parent == root.id
	if block.Height <= root.height || block.Height > root.height+2*e.parameters.Depth || (block.Height == root.height+1) != isRootChild {
		return false
	}
	limit := MaxUndecidedBlocks / 2
	if e.findMissing(block.ID) != nil {
		limit = MaxUndecidedBlocks * 3 / 4
		if isRootChild {
			limit = MaxUndecidedBlocks
		}
	}
	if len(e.tree.undecided) < limit || block.ID == root.decision.GetDecided() || block.ID == root.decision.GetStance().HighestLock.Child {
		return true
	}
	e.counters.DroppedBlocks++
	return false
}

// holdBlock adds a new block to the tree and starts its verification.
// result is set for the node's own block, whose transfers it has verified.
func (e *Engine) holdBlock(block *chain.Block, result *execution.Result) *treeNode {
	node := e.tree.insert(block, e.now)
	node.result = result
	e.pacer.noteBlock(e.now, block.Height)
	e.missing = slices.DeleteFunc(e.missing, func(missing *missingBlock) bool { return missing.id == block.ID })
	switch err := e.state.CheckAccounts(block.Transfers); {
	case err != nil:
		e.rejectBlock(node, err)
	case len(block.Transfers) == 0 || result != nil:
		node.status, e.tree.dirty = verified, true
	default:
		e.output.Verify = append(e.output.Verify, block)
	}
	return node
}

// ConfirmVerified reports whether every signature of a block from Output.Verify is valid.
func (e *Engine) ConfirmVerified(now time.Duration, blockID chain.Hash, valid bool) {
	e.setTime(now)
	node := e.tree.nodes[blockID]
	switch {
	case node == nil || node.status != verifying:
	case valid:
		node.status, e.tree.dirty = verified, true
		e.poolRivalTransfers(node.block)
	default:
		e.rejectBlock(node, errors.New("a transfer's signature is invalid"))
	}
}

// rejectBlock marks a block that this node will never back.
func (e *Engine) rejectBlock(node *treeNode, fault error) {
	e.tree.reject(node, fault)
	e.counters.InvalidBlocks++
}

// attachBlocks executes each verified block whose parent is attached. The result depends only on
// the block and its ancestors.
func (e *Engine) attachBlocks() {
	for _, node := range slices.Clone(e.tree.undecided) {
		parent := e.tree.nodes[node.block.Parent]
		if parent != nil && parent.status == invalid {
			e.rejectBlock(node, fmt.Errorf("its parent is invalid: %w", parent.fault))
			continue
		}
		if node.status != verified || node.height > e.getHorizon() || parent == nil || parent.status != attached {
			continue
		}
		snapshotHash, isKnown := e.getExpectedSnapshotHash(node.height, node.block.Rules)
		if !isKnown {
			continue
		}
		if node.block.SnapshotHash != snapshotHash {
			e.rejectBlock(node, &execution.MismatchError{Height: node.height, Claimed: node.block.SnapshotHash, Computed: snapshotHash})
		} else if e.attachBlock(node, parent) {
			e.appendRecord(chain.BlockRecord, node, 0)
			e.recordStage(StageVerify, node.arrivedAt)
		}
	}
}

// attachBlock executes node on the speculative state after parent, and rejects it if that fails.
func (e *Engine) attachBlock(node, parent *treeNode) (isValid bool) {
	if node.result == nil {
		var err error
		if node.result, err = e.state.Execute(parent.result, node.block); err != nil {
			e.rejectBlock(node, err)
			return false
		}
	}
	node.status, node.attachedAt, node.decision = attached, e.now, snow.NewDecision(e.parameters)
	parent.decision.AddChild(node.id, node.block.Position)
	if len(node.block.Changes) > 0 {
		e.proposal.eagerUntil = max(e.proposal.eagerUntil, node.height+e.parameters.Depth)
	}
	return true
}
