package consensus

import "rowena.example/snownet/internal/chain"

// SetRootHeader gives the Chain the header of the state's block, which names the owner of its child.
// A node lacks it only after downloading a snapshot, whose child is long decided.
func (c *Chain) SetRootHeader(header *chain.Header) { c.rootHeader = header }

// isOwnedChild reports whether node is parent's owned child. The flag counts only on a block of the
// process that parent names. Otherwise a release that sets it wrongly could split ballot 0 between two
// children, and their lockers would never agree. Such a block is valid, and needs votes like any other.
func (c *Chain) isOwnedChild(parent, node *Node) bool {
	header := c.rootHeader
	if parent.Block != nil {
		header = &parent.Block.Header
	}
	return node.Block.Parent == parent.ID && node.isOwned() &&
		(header == nil || header.Successor == node.Block.Proposer && header.SuccessorProcess == node.Block.Process)
}
