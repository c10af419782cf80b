package cluster_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/recovery"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// This test is here because it needs this package's mock validators.
func TestRecoverWaitsUntilScheduledJoinsAreInForce(t *testing.T) {
	t.Parallel()
	network, err := apply.NewExecutor(filepath.Join(t.TempDir(), "network"))
	require.NoError(t, err)
	t.Cleanup(func() {
		_, err := cluster.Down(context.Background(), network, cluster.DownOptions{})
		require.NoError(t, err)
	})
	_, err = cluster.Up(t.Context(), network, cluster.UpOptions{NodeCount: 2, AccountCount: 10})
	require.NoError(t, err)
	_, err = cluster.Fault(t.Context(), network, cluster.FaultOptions{Action: host.Kill, Selector: plan.Selector{Names: []string{"n1"}}})
	require.NoError(t, err)

	// Without its log, n1 is not in the mock's roster yet. Its other release puts the Halt in force.
	nodesDirectory := filepath.Join(network.GetDirectory(), "nodes")
	configPath, haltPath := filepath.Join(nodesDirectory, "n1", "node.json"), filepath.Join(nodesDirectory, hosttest.HaltFileName)
	config, err := statefile.ReadJSON[nodeconfig.Config](configPath)
	require.NoError(t, err)
	config.Release = "other"
	require.NoError(t, statefile.WriteJSON(vfs.OS{}, configPath, config))
	require.NoError(t, os.Remove(config.LogFile))
	require.NoError(t, statefile.WriteJSON(vfs.OS{}, haltPath, hosttest.Halt{Height: 100}))

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err = recovery.Recover(ctx, network, recovery.Options{})
	require.Error(t, ctx.Err(), "Recover returned %v before the chain accepted a block", err)

	require.NoError(t, os.Remove(haltPath))
	report, err := recovery.Recover(t.Context(), network, recovery.Options{})
	require.NoError(t, err)
	require.Equal(t, &recovery.Report{}, report)
}
