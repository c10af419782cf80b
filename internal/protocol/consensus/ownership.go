package consensus

import "rowena.example/snownet/internal/chain"

// SetRootHeader gives the Chain the header of the state's block, which names the owner of its child.
// A node lacks it only after downloading a snapshot, whose child is long decided.
func (c *Chain) SetRootHeader(header *chain.Header) { c.rootHeader = header }

// FindHeader returns the header of node, or nil for a root whose block the node does not store.
func (c *Chain) FindHeader(node *Node) *chain.Header {
	if node.Block == nil {
		return c.rootHeader
	}
	return &node.Block.Header
}

// isOwnedChild reports whether node is parent's owned child. The flag counts only on a block of the
// process that parent names. Otherwise a release that sets it wrongly could split ballot 0 between two
// children, and their lockers would never agree. Such a block is valid, and needs votes like any other.
func (c *Chain) isOwnedChild(parent, node *Node) bool {
	header := c.FindHeader(parent)
	return node.Block.Parent == parent.ID && node.isOwned() &&
		(header == nil || header.Successor == node.Block.Proposer && header.SuccessorProcess == node.Block.Process)
}
