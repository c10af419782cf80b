package cluster

import (
	"testing"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestUpUpgradesRunningNodes(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	hosting := startAgent(t, network, host.Options{})
	startOnAgents(t, network, 3, hosting)
	addAgentRelease(t, hosting, "newer", "")
	_, err := Up(t.Context(), network, UpOptions{ToRelease: "newer"})
	upgraded := findNames(t, network, func(status inventory.NodeStatus) bool { return isRunning(status) && status.Release == "newer" })
	requireNames(t, upgraded, err, "n0", "n1", "n2")
}
