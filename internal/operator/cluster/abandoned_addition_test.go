package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
)

func TestDrainRemovesTheNodesOfAKilledAdd(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 3})
	exitedOwner := network.Environment.IdentifySelf()
	exitedOwner.StartTime += "0"
	var names []string
	require.NoError(t, network.UpdateState(t.Context(), func(current *spec.State) error {
		first := current.Nodes[0]
		for range 2 {
			names = append(names, current.AppendNode(current.Settings.NextNodeIndex, spec.NodeEntry{Node: inventory.Node{Site: first.Site, Host: first.Host}, FirstRelease: first.FirstRelease, Owner: exitedOwner}))
		}
		return nil
	}))
	// The command was killed after the host had created the first node's files.
	current, err := network.ReadState()
	require.NoError(t, err)
	_, failures, err := createOnHosts(t.Context(), network, current, current.Nodes[3:4], provisioning{})
	require.NoError(t, err)
	require.Empty(t, failures)
	require.DirExists(t, network.GetPath("nodes", names[0]))

	report, err := network.GetStatus(t.Context(), plan.Selector{})
	require.NoError(t, err)
	require.Subset(t, inventory.ListNames(report.Nodes), names)
	require.Contains(t, report.Nodes[4].Reason, "snownet drain")
	drained, err := Drain(t.Context(), network, plan.Selector{Names: names})
	require.NoError(t, err)
	require.ElementsMatch(t, names, drained)
	require.Len(t, getStatuses(t, network), 3)
	require.NoDirExists(t, network.GetPath("nodes", names[0]))
}
