package inventory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
)

func TestNodesBehindACutAreNoVoters(t *testing.T) {
	addLinkFault := func(fault nodeconfig.LinkFault) func(*NodeStatus) {
		return func(status *NodeStatus) { status.LinkFaults = []string{fault.String()} }
	}
	for name, test := range map[string]struct {
		addFault func(*NodeStatus)
		expected error
	}{
		"partition":   {func(status *NodeStatus) { status.Cuts = []uint64{7} }, ErrQuorum},
		"one-way cut": {addLinkFault(nodeconfig.LinkFault{IsCut: true, Direction: nodeconfig.Outbound}), ErrQuorum},
		"total loss":  {addLinkFault(nodeconfig.LinkFault{Loss: 1}), ErrQuorum},
		"slow link":   {addLinkFault(nodeconfig.LinkFault{DelayMs: 100, Loss: 0.1}), nil},
	} {
		current := buildInventory(changeNodes(test.addFault, 4, 5))
		require.ErrorIs(t, current.CanStop([]string{"n2"}), test.expected, name)
		require.ErrorIs(t, current.CanDelete([]string{"n2"}), test.expected, name)
		require.ErrorIs(t, current.CanLeave([]string{"n2", "n4"}), test.expected, name)
		require.NoError(t, current.CanStop([]string{"n4", "n5"}), name)
		require.NoError(t, current.CanLeave([]string{"n4", "n5"}), name)
	}
}
