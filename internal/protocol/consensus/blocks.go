package consensus

import (
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/step"
)

// MaxUndecidedBlocks caps the tree. Half of it is open to any relayed block, and the last quarter
// only to the root's children, so the lowest height can always be decided. A block that does not
// fit is dropped, and fetched again if peers name it. A held block is never dropped to make room.
const MaxUndecidedBlocks = 256

// HoldBlock adds a peer's block to the tree and starts its verification. It returns nil if the
// block is too old, too new or over the cap. isRequested says that peers have named it.
func (c *Chain) HoldBlock(block *chain.Block, isRequested bool) *Node {
	node := c.insertBlock(block, isRequested)
	if node == nil {
		return nil
	}
	switch err := c.state.CheckAccounts(block.Transfers); {
	case err != nil:
		c.rejectBlock(node, err)
	case len(block.Transfers) == 0:
		node.status = verified
	default:
		c.step.Output.Verify = append(c.step.Output.Verify, block)
	}
	return node
}

// HoldOwnBlock adds a block that this node has built from verified transfers, or returns nil.
func (c *Chain) HoldOwnBlock(result *execution.Result) *Node {
	node := c.insertBlock(result.Block, false)
	if node != nil {
		node.status, node.Result = verified, result
	}
	return node
}

func (c *Chain) insertBlock(block *chain.Block, isRequested bool) *Node {
	root := c.tree.root
	isRootChild := block.Parent == root.ID
	if block.Height <= root.Height || block.Height > root.Height+2*c.step.Parameters.Depth || (block.Height == root.Height+1) != isRootChild || c.tree.nodes[block.ID] != nil {
		return nil
	}
	limit := MaxUndecidedBlocks / 2
	if isRequested && isRootChild {
		limit = MaxUndecidedBlocks
	} else if isRequested {
		limit = MaxUndecidedBlocks * 3 / 4
	}
	if decided, _ := root.decision.GetDecided(); len(c.tree.undecided) >= limit && block.ID != decided && block.ID != root.decision.GetHighestLock().Child {
		c.step.Counters.DroppedBlocks++
		return nil
	}
	node := c.tree.insert(block, c.step.Now)
	c.changes.Held, c.isDirty = append(c.changes.Held, node), true
	return node
}

// ConfirmVerified reports whether every signature of a block from Output.Verify is valid.
func (c *Chain) ConfirmVerified(blockID chain.Hash, isValid bool) {
	switch node := c.tree.nodes[blockID]; {
	case node == nil || node.status != verifying:
	case isValid:
		node.status, c.isDirty = verified, true
	default:
		c.rejectBlock(node, errInvalidSignature)
	}
}

// rejectBlock marks a block that this node will never back.
func (c *Chain) rejectBlock(node *Node, fault error) {
	c.tree.reject(node, fault)
	c.changes.Rejected, c.isDirty = append(c.changes.Rejected, node), true
	c.step.Counters.InvalidBlocks++
}

// attachBlocks executes each verified block whose parent is attached. The result depends only on
// the block and its ancestors.
func (c *Chain) attachBlocks() {
	if !slices.ContainsFunc(c.tree.undecided, func(node *Node) bool { return node.status != attached }) {
		return
	}
	for _, node := range slices.Clone(c.tree.undecided) {
		parent := c.tree.nodes[node.Block.Parent]
		if parent != nil && parent.status == invalid {
			c.rejectBlock(node, fmt.Errorf("its parent is invalid: %w", parent.fault))
			continue
		}
		if node.status != verified || node.Height > c.GetHorizon() || parent == nil || parent.status != attached {
			continue
		}
		switch snapshotHash, isKnown := c.GetSnapshotHash(node.Height, node.Block.Rules); {
		case !isKnown:
		case node.Block.SnapshotHash != snapshotHash:
			c.rejectBlock(node, &execution.MismatchError{Height: node.Height, Claimed: node.Block.SnapshotHash, Computed: snapshotHash})
		case c.attachBlock(node, parent):
			c.step.RecordStage(step.StageVerify, node.ArrivedAt)
		}
	}
}

// attachBlock executes node on the speculative state after parent, and rejects it if that fails.
func (c *Chain) attachBlock(node, parent *Node) (isValid bool) {
	if node.Result == nil {
		var err error
		if node.Result, err = c.state.Execute(parent.Result, node.Block); err != nil {
			c.rejectBlock(node, err)
			return false
		}
	}
	node.status, node.attachedAt = attached, c.step.Now
	parent.decision.AddChild(node.ID, node.Block.Position, c.isOwnedChild(parent, node))
	if node.Result.Roster != c.GetRoster(parent) {
		c.rosterChangeHeight = max(c.rosterChangeHeight, node.Height+c.step.Parameters.Depth)
	}
	c.rosterChangeHeight = max(c.rosterChangeHeight, c.state.GetKeys(node.Result).GetLastKeyHeight())
	return true
}

// HasUncheckedChild reports whether a child of parent is still being verified.
func (c *Chain) HasUncheckedChild(parent *Node) bool {
	return slices.ContainsFunc(c.tree.undecided, func(node *Node) bool { return node.status != attached && node.Block.Parent == parent.ID })
}
