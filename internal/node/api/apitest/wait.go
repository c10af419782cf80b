package apitest

import (
	"testing"
	"time"

	"rowena.example/snownet/internal/platform/clock/clocktest"
)

// WaitTimeout bounds a test's wait for a Network or for its clients.
const WaitTimeout = 20 * time.Second

// StartForTest is Start, with Close as a cleanup of t.
func StartForTest(t testing.TB, nodeCount int) *Network {
	network := Start(nodeCount)
	t.Cleanup(network.Close)
	return network
}

// WaitForPending waits until the node's pool holds count transfers.
func (n *Node) WaitForPending(t testing.TB, count int) {
	t.Helper()
	clocktest.WaitUntil(t, WaitTimeout, "the pool of "+n.Name+" has the expected size", func() bool { return n.GetStatus().PendingTransfers == count })
}
