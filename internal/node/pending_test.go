package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/protocol/engine"
)

// A cancelled drain replaces the engine, as a catch-up from a snapshot does.
func TestPendingTransferOutlivesItsEngine(t *testing.T) {
	network := startTestNetwork(t, 4)
	entry, other, transfer := network.nodes[3], network.nodes[0], network.signPayment(laterPayment)
	network.stopNodes(network.nodes[1:3]...) // The chain stalls, and the drain's hand-over still has a peer.
	var result client.Result
	entry.waitForStatus("it takes the transfer", func(client.Status) bool {
		var err error
		result, err = entry.api.Submit(t.Context(), transfer, 0)
		return err == nil
	})
	require.Equal(t, client.StatusPending, result.Status)

	firstDriver := entry.node.currentDriver.Load()
	entry.setControl(nodeconfig.Control{Drain: true})
	entry.waitForStatus("it drains", func(status client.Status) bool { return status.Health == client.HealthDraining })
	entry.setControl(nodeconfig.Control{})
	entry.waitForStatus("its engine is replaced", func(client.Status) bool { return entry.node.currentDriver.Load() != firstDriver })
	// The transfer's acceptance alone proves nothing, since the first engine has already sent it.
	entry.waitForStatus("the new engine holds the transfer", func(client.Status) (isPending bool) {
		if d := entry.node.currentDriver.Load(); d != nil {
			d.runner.inspect(func(e *engine.Engine, _ time.Duration) { isPending = e.IsPending(laterPayment) })
		}
		return isPending
	})
	network.startNodes(network.nodes[1:3]...)
	other.waitForStatus("the transfer is accepted", func(client.Status) bool {
		use, err := other.node.FindNonceUse(t.Context(), laterPayment.NonceKey())
		return err == nil && use.Payment == laterPayment
	})
}
