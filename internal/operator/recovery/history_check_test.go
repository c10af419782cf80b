package recovery

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
)

func TestNoNodeMovesAfterAFailedHistoryCheck(t *testing.T) {
	network, err := cluster.New(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(network.GetDirectory(), host.OperatorStateFileName), []byte("{"), 0o600))
	guard, _ := buildSituation("i")
	r := recoverer{network: network, release: host.Release{Name: "next"}, report: &Report{Plan: &Plan{}}, disks: hostDisks{hosts: map[string]host.Host{"n0": writableTaskHost{}}}}
	expectedErr := r.protectHistory(t.Context(), guard.Nodes, nil)
	require.Error(t, expectedErr, "the state file is damaged")
	require.EqualError(t, r.moveNodes(t.Context(), guard.Nodes), expectedErr.Error())
}
