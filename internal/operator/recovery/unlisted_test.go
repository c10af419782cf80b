package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestEveryUnreadValidatorStartedByHandMustBeDestroyed(t *testing.T) {
	guard, plan := buildSituation("iiwwuu")
	require.NoError(t, guard.checkUnmanagedAnswer(plan))
	plan.rosters[0] = append(plan.rosters[0], chain.Validator{Name: "member"})
	for name, detail := range map[string]*client.Status{"recorded": nil, "starting": {}, "running": {AcceptedBlockID: "01"}} {
		guard.Nodes = append(guard.Nodes, inventory.NodeStatus{Node: inventory.Node{Name: name, State: inventory.Active, Unmanaged: true}, Detail: detail})
	}
	require.ErrorContains(t, guard.checkUnmanagedAnswer(plan), "disks of member recorded starting,")
	guard.destroyedNodes = []string{"member", "recorded", "starting"}
	require.NoError(t, guard.checkUnmanagedAnswer(plan))
}
