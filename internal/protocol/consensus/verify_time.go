package consensus

import "time"

// GetVerifyTime returns how long node took to be verified and executed, once it and its parent were here.
func (c *Chain) GetVerifyTime(node *Node) time.Duration {
	heldAt := node.ArrivedAt
	if parent := c.FindNode(node.GetHeader().Parent); parent != nil {
		heldAt = max(heldAt, parent.ArrivedAt)
	}
	return max(node.attachedAt-heldAt, 0)
}
