package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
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

func TestSearchForValidatorsStartsNoQuorum(t *testing.T) {
	for letters, expected := range map[string][]string{"i": nil, "iii": {"n1"}, "iiu": nil, "iiiii": {"n1", "n2"}, "iiiiu": {"n1"}, "iiiiii": {"n1", "n2", "n3"}, "iiiiuu": {"n1"}} {
		guard, plan := buildSituation(letters)
		var nodes []Node
		for index := range plan.intactKeys {
			nodes = append(nodes, Node{Name: guard.Nodes[index].Name, Survey: Survey{Head: ancestry.Head{Height: uint64(min(index+1, 2))}}})
			plan.Survivors, plan.SurvivingHeight = append(plan.Survivors, nodes[index].Name), nodes[index].Height
		}
		require.Equal(t, expected, guard.selectNonQuorum(plan, nodes), letters)
	}
}
