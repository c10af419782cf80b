package node

import (
	"time"

	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/protocol/engine"
)

// GetKeyTable implements api.Backend.
func (n *Node) GetKeyTable() (*keytable.Table, error) {
	d, err := n.getServingDriver()
	if err != nil {
		return nil, err
	}
	return d.runner.engine.GetState().Keys, nil // An engine keeps its State, and a State its Table.
}

// CountUndecidedKeys implements api.Backend.
func (n *Node) CountUndecidedKeys(account uint32) (count int) {
	if d, err := n.getServingDriver(); err == nil {
		d.runner.inspect(func(e *engine.Engine, _ time.Duration) { count = e.CountKeys(account) })
	}
	return count
}
