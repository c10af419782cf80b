package consensus

import (
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
)

// MaxUndecidedBlocks caps the tree. Half of it is open to any relayed block, and the last quarter
// only to the root's children, so the lowest height can always be decided. A block that does not
// fit is dropped, and fetched again if peers name it. A held block is never dropped to make room.
const MaxUndecidedBlocks = 256

func (e *Chain) HasRoomFor(block *chain.Block, isRequested bool) bool {
	root := e.tree.root
	isRootChild := block.Parent == root.ID
	if block.Height <= root.Height || block.Height > root.Height+2*e.step.Parameters.Depth || (block.Height == root.Height+1) != isRootChild {
		return false
	}
	limit := MaxUndecidedBlocks / 2
	if isRequested {
		limit = MaxUndecidedBlocks * 3 / 4
		if isRootChild {
			limit = MaxUndecidedBlocks
		}
	}
	if len(e.tree.undecided) < limit || block.ID == root.decision.GetDecided() || block.ID == root.decision.GetStance().HighestLock.Child {
		return true
	}
	e.step.Counters.DroppedBlocks++
	return false
}

// HoldBlock adds a new block to the tree and starts its verification.
// result is set for the node's own block, whose transfers it has verified.
func (e *Chain) HoldBlock(block *chain.Block, result *execution.Result) *Node {
	node := e.tree.insert(block, e.step.Now)
	node.Result = result
	if block.Height > e.newestHeight {
		e.newestHeight, e.newestAt = block.Height, e.step.Now
	}
	switch err := e.state.CheckAccounts(block.Transfers); {
	case err != nil:
		e.rejectBlock(node, err)
	case len(block.Transfers) == 0 || result != nil:
		node.status, e.tree.dirty = verified, true
	default:
		e.step.Output.Verify = append(e.step.Output.Verify, block)
	}
	return node
}

// ConfirmVerified reports whether every signature of a block from Output.Verify is valid.
func (e *Chain) ConfirmVerified(blockID chain.Hash, valid bool) (verifiedBlock *chain.Block) {
	node := e.tree.nodes[blockID]
	switch {
	case node == nil || node.status != verifying:
	case valid:
		node.status, e.tree.dirty = verified, true
		return node.Block
	default:
		e.rejectBlock(node, errors.New("a transfer's signature is invalid"))
	}
	return nil
}

// rejectBlock marks a block that this node will never back.
func (e *Chain) rejectBlock(node *Node, fault error) {
	e.tree.reject(node, fault)
	e.step.Counters.InvalidBlocks++
}

// attachBlocks executes each verified block whose parent is attached. The result depends only on
// the block and its ancestors.
func (e *Chain) attachBlocks() {
	for _, node := range slices.Clone(e.tree.undecided) {
		parent := e.tree.nodes[node.Block.Parent]
		if parent != nil && parent.status == invalid {
			e.rejectBlock(node, fmt.Errorf("its parent is invalid: %w", parent.fault))
			continue
		}
		if node.status != verified || node.Height > e.GetHorizon() || parent == nil || parent.status != attached {
			continue
		}
		snapshotHash, isKnown := e.GetExpectedSnapshotHash(node.Height, node.Block.Rules)
		if !isKnown {
			continue
		}
		if node.Block.SnapshotHash != snapshotHash {
			e.rejectBlock(node, &execution.MismatchError{Height: node.Height, Claimed: node.Block.SnapshotHash, Computed: snapshotHash})
		} else if e.attachBlock(node, parent) {
			if !node.isLogged {
				e.appendRecord(chain.BlockRecord, node, 0)
			}
			e.step.RecordStage(step.StageVerify, node.ArrivedAt)
		}
	}
}

// attachBlock executes node on the speculative state after parent, and rejects it if that fails.
func (e *Chain) attachBlock(node, parent *Node) (isValid bool) {
	if node.Result == nil {
		var err error
		if node.Result, err = e.state.Execute(parent.Result, node.Block); err != nil {
			e.rejectBlock(node, err)
			return false
		}
	}
	if node.status, node.attachedAt = attached, e.step.Now; node.decision == nil {
		node.decision = snow.NewDecision(e.step.Parameters)
	}
	parent.decision.AddChild(node.ID, node.Block.Position)
	if len(node.Block.Changes) > 0 {
		e.eagerUntil = max(e.eagerUntil, node.Height+e.step.Parameters.Depth)
	}
	return true
}
