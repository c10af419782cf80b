package cluster_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/recovery"
)

// The mock release cannot execute a chain, so each recovery fails after it has read the disks.
func TestRecoverReadsARestoredDataDirectory(t *testing.T) {
	t.Parallel()
	network, err := apply.NewExecutor(filepath.Join(t.TempDir(), "network"))
	require.NoError(t, err)
	t.Cleanup(func() {
		_, err := cluster.Down(context.Background(), network, cluster.DownOptions{})
		require.NoError(t, err)
	})
	require.NoError(t, cluster.Create(t.Context(), network, cluster.UpOptions{NodeCount: 2, AccountCount: 10}))
	nodeDirectory := filepath.Join(network.GetDirectory(), "nodes", "n1")
	dataDirectory, savedDirectory := filepath.Join(nodeDirectory, "data"), filepath.Join(t.TempDir(), "saved")
	require.NoError(t, errors.Join(os.Rename(dataDirectory, savedDirectory), hosttest.RemoveNodeFiles(network.GetDirectory(), "n1")))
	_, err = recovery.Recover(t.Context(), network, recovery.Options{})
	require.ErrorContains(t, err, "1 disks could not be read")

	require.NoError(t, errors.Join(os.MkdirAll(nodeDirectory, 0o700), os.Rename(savedDirectory, dataDirectory)))
	_, err = recovery.Recover(t.Context(), network, recovery.Options{})
	require.FileExists(t, filepath.Join(nodeDirectory, "record.json"))
	require.ErrorContains(t, err, "0 disks could not be read")
}

func TestRecoverAdvisesRestoreAfterTheLossOfAllDisks(t *testing.T) {
	t.Parallel()
	network, err := apply.NewExecutor(filepath.Join(t.TempDir(), "network"))
	require.NoError(t, err)
	t.Cleanup(func() {
		_, err := cluster.Down(context.Background(), network, cluster.DownOptions{Delete: true, Force: true})
		require.NoError(t, err)
	})
	require.NoError(t, cluster.Create(t.Context(), network, cluster.UpOptions{NodeCount: 2, AccountCount: 10}))
	require.NoError(t, errors.Join(hosttest.RemoveNodeFiles(network.GetDirectory(), "n0"), hosttest.RemoveNodeFiles(network.GetDirectory(), "n1")))
	for _, isForced := range []bool{false, true} {
		_, err = recovery.Recover(t.Context(), network, recovery.Options{Force: isForced})
		require.ErrorIs(t, err, recovery.ErrNoSurvivors)
		require.ErrorContains(t, err, "'snownet restore'")
	}
}

// This test replaces a shared task, so it is not parallel.
func TestRecoverStopsIfAHostCannotListItsRestoredData(t *testing.T) {
	original, injected := host.ListUnrecordedTask, errors.New("injected failure")
	defer func() { host.ListUnrecordedTask = original }()
	host.ListUnrecordedTask.Run = func(context.Context, *host.Local, struct{}) ([]host.UnrecordedDirectory, error) { return nil, injected }
	network, err := apply.NewExecutor(filepath.Join(t.TempDir(), "network"))
	require.NoError(t, err)
	require.NoError(t, cluster.Create(t.Context(), network, cluster.UpOptions{NodeCount: 2, AccountCount: 10}))
	require.NoError(t, hosttest.RemoveNodeFiles(network.GetDirectory(), "n1"))
	_, err = recovery.Recover(t.Context(), network, recovery.Options{})
	require.ErrorContains(t, err, injected.Error())
}
