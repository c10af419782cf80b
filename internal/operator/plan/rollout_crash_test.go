package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestRolloutStopsForACrashInAnEarlierBatch(t *testing.T) {
	status := inventory.NodeStatus{Node: inventory.Node{Name: "n0", State: inventory.Active}, PID: 1, Health: client.HealthServing, Release: "next", LastCrash: "exited: panic: planted"}
	current := inventory.Inventory{Nodes: []inventory.NodeStatus{status}}
	rollout := Rollout{RestartOptions: RestartOptions{Release: "next"}}
	require.ErrorIs(t, rollout.CheckAgreement(current), ErrCrashed, "an earlier command has moved it")
	rollout.IsDone = map[string]bool{"n0": true}
	require.ErrorIs(t, rollout.CheckAgreement(current), ErrCrashed)
	current.Nodes[0].State = inventory.Drained
	require.NoError(t, rollout.CheckAgreement(current))
	current.Nodes[0].State, rollout.IsRollback = inventory.Active, true
	require.NoError(t, rollout.CheckAgreement(current))
}
