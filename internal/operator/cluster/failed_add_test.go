package cluster

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/knownissue"
)

func TestStatusNamesTheCommandThatFinishesAFailedAdd(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 1})
	nodePath := network.GetPath("nodes", "n1")
	require.NoError(t, os.WriteFile(nodePath, nil, 0o600)) // The node's directory cannot be created.
	_, err := Add(t.Context(), network, AddOptions{})
	require.Error(t, err)
	require.NoError(t, os.Remove(nodePath))
	status := getStatuses(t, network)[1]
	require.Contains(t, status.Reason, "'snownet add'")
	require.True(t, status.RecordMissing)
}

func TestRepeatedAddFinishesAnInterruptedOne(t *testing.T) {
	require.NoError(t, repeatInterruptedAdd(t, func(*spec.NodeEntry) {}))
}

// The interrupted command took the release of a rollout, which has been rolled back since.
func TestRepeatedAddLeavesNoNodeOfAnAbandonedRollout(t *testing.T) {
	knownissue.ExpectFailure(t, "add-across-rollback-leaves-node", repeatInterruptedAdd(t, func(entry *spec.NodeEntry) { entry.FirstRelease = "abandoned" }))
}

// repeatInterruptedAdd returns an error if a node of an Add whose process has ended is still being created after a second Add.
func repeatInterruptedAdd(t *testing.T, changeEntry func(*spec.NodeEntry)) error {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 1})
	nodePath := network.GetPath("nodes", "n1")
	require.NoError(t, os.WriteFile(nodePath, nil, 0o600))
	names, err := Add(t.Context(), network, AddOptions{})
	require.Error(t, err)
	require.NoError(t, os.Remove(nodePath))
	require.NoError(t, network.UpdateNodes(t.Context(), names, func(entry *spec.NodeEntry) {
		entry.Owner.StartTime = "of a process that has ended"
		changeEntry(entry)
	}))
	_, err = Add(t.Context(), network, AddOptions{})
	require.NoError(t, err)
	if status := getStatuses(t, network)[1]; status.State == inventory.Creating {
		return fmt.Errorf("%s is still in state %s", status.Name, status.State)
	}
	return nil
}
