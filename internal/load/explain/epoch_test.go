package explain

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
)

func TestExplainerOmitsANodeBelowTheEpochOfAnEarlierAnswer(t *testing.T) {
	network := recordedNetwork{directory: t.TempDir(), nodes: make([]inventory.NodeStatus, 1)}
	leaseDirectory := filepath.Join(network.directory, spec.LeaseDirectoryName)
	require.NoError(t, os.Mkdir(leaseDirectory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(leaseDirectory, "height.json"), []byte(`{"version": 1, "answered_height": 10, "serving_epoch": 1}`), 0o600))
	for epoch := range uint32(2) {
		network.nodes[0].SetDetail(&client.Status{Health: client.HealthStalled, Epoch: &epoch, AcceptedHeight: 40})
		explainer, err := New(t.Context(), network)
		require.NoError(t, err)
		require.Equal(t, epoch == 0, explainer.nodes[0].InEarlierEpoch)
	}
}
