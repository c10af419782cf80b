package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestCheckSelectsAReleaseThatDoesNotAnswer(t *testing.T) {
	nodes := []inventory.NodeStatus{{Release: "default"}, {Release: "default", Detail: &client.Status{}}, {Release: "candidate"}, {Release: "candidate"}, {}}
	require.Equal(t, nodes[1:3], selectCheckedNodes(nodes))
	require.Empty(t, selectCheckedNodes(nodes[2:]))
}
