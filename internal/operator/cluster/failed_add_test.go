package cluster

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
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
