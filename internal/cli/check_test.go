package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
)

func TestCheckSelectsAReleaseThatDoesNotAnswer(t *testing.T) {
	nodes := []inventory.NodeStatus{{Release: "default"}, {Release: "default", Detail: &client.Status{}}, {Release: "candidate"}, {Release: "candidate"}, {}}
	require.Equal(t, nodes[1:3], selectCheckedNodes(nodes))
	require.Empty(t, selectCheckedNodes(nodes[2:]))
}

func TestCheckNamesAReleaseThatADeadHostMayRun(t *testing.T) {
	releases := []observe.ReleaseSummary{{Release: host.Release{Name: "default"}}, {Release: host.Release{Name: "candidate"}}}
	nodes := []inventory.NodeStatus{{Release: "default"}, {HostUnreachable: true}}
	require.Equal(t, []string{"candidate"}, listUnconfirmedReleases(nodes, releases))
	require.Empty(t, listUnconfirmedReleases(nodes, releases[:1]))
	require.Empty(t, listUnconfirmedReleases(nodes[:1], releases))
}
