package node

import "rowena.example/snownet/internal/chain"

// GetInstance returns the instance of the data directory. It is zero until the store is open.
func (n *Node) GetInstance() chain.InstanceID {
	if instance := n.instance.Load(); instance != nil {
		return *instance
	}
	// Until the node reads a label, the path stands for the instance.
	pathHash := chain.ComputeHash([]byte(n.config.Name + " " + n.config.DataDirectory))
	return chain.InstanceID(pathHash[:])
}
