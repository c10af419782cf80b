package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/collections"
)

func TestOnlyARollbackOfTheClaimantProceedsThroughADispute(t *testing.T) {
	canaryNames := []string{"n0", "n1"}
	chooseBatch := func(claimantName string, isRollback bool) ([]string, error) {
		current := inventory.Inventory{Nodes: make([]inventory.NodeStatus, 10), Theta: chain.DefaultParameters().Theta}
		for index := range current.Nodes {
			detail := &client.Status{Health: client.HealthStalled, Member: true, RosterSize: 10, Release: "canary", Voting: true}
			if index >= len(canaryNames) {
				detail.Release, detail.Voting, detail.DisputedBy = "default", false, claimantName
			}
			current.Nodes[index] = inventory.NodeStatus{Node: inventory.Node{Name: fmt.Sprint("n", index), State: inventory.Active}, PID: 1, Release: detail.Release}
			current.Nodes[index].SetDetail(detail)
		}
		r := &plan.Rollout{RestartOptions: plan.RestartOptions{Release: "default"}, IsSelected: collections.BuildSet(canaryNames), IsRollback: isRollback}
		return r.ChooseBatch(current)
	}
	batch, err := chooseBatch("n1", true)
	require.NoError(t, err)
	require.Equal(t, canaryNames, batch)

	_, err = chooseBatch("n1", false)
	require.ErrorIs(t, err, inventory.ErrQuorum)
	_, err = chooseBatch("n9", true)
	require.ErrorIs(t, err, inventory.ErrQuorum)
}
