package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/storage/store"
)

// Another directory may have run a recovery on the silent host. Without their old keys, the restored
// disks are no quorum of the earlier epoch.
func TestDataThatIsRestoredBesideSilentSurvivorsGetsNewKeys(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	survivor, other := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, survivor, other)
	attached, original := attachNetwork(t, network), getStatuses(t, network)[1]
	runDown(t, network)
	survivor.stop()
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, errors.Join(os.Rename(original.DataDirectory, backupDirectory), hosttest.RemoveNodeFiles(other.options.RootDirectory, "n1")))
	require.NoError(t, os.CopyFS(original.DataDirectory, os.DirFS(backupDirectory)))

	failures, err := replaceMissingNodes(t.Context(), attached, "")
	require.NoError(t, errors.Join(err, failures[other.address]))
	genesis, err := network.GetGenesis()
	require.NoError(t, err)
	require.NoError(t, host.NewLocal(other.options).RunWhileStopped(t.Context(), "n1", func(disk host.StoppedDisk) error {
		return disk.UseStore(func(opened *store.Store) error {
			require.NotEqual(t, genesis.Validators[1].ID, opened.GetIdentity())
			return nil
		})
	}))
}

func TestInstancesOfAnUnmountedHostStayPossiblyIntact(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	unmounted := startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, startAgent(t, network, host.Options{}), unmounted)
	attached, original := attachNetwork(t, network), getStatuses(t, network)[1]
	runDown(t, network)
	rootDirectory, diskDirectory := unmounted.options.RootDirectory, filepath.Join(t.TempDir(), "disk")
	unmounted.stop()
	require.NoError(t, os.Rename(rootDirectory, diskDirectory))
	unmounted.serve(t)
	missing := getStatuses(t, network)[1]
	require.True(t, missing.RecordMissing)
	require.False(t, missing.DataLost || missing.Disk.IsAvailable())

	_, err := Up(t.Context(), network, UpOptions{})
	require.NoError(t, err)
	recreated := getStatuses(t, attachNetwork(t, network))[1]
	require.NotEqual(t, original.Instance, recreated.Instance)
	require.Equal(t, []chain.InstanceID{original.Instance}, recreated.ReplacedInstances)

	runDown(t, network)
	unmounted.stop()
	require.NoError(t, errors.Join(os.RemoveAll(rootDirectory), os.Rename(diskDirectory, rootDirectory)))
	unmounted.serve(t)
	observed, err := attached.GetInventory(t.Context())
	require.NoError(t, err)
	_, err = FetchRecoveryRecord(t.Context(), attached, observed)
	require.NoError(t, err)
	require.Equal(t, original.Instance, observed.Nodes[1].Instance)
	require.Equal(t, []chain.InstanceID{recreated.Instance}, observed.Nodes[1].ReplacedInstances)
}

func TestUpStartsADeletedDirectoryOnlyAfterAdoption(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	for _, path := range []string{"nodes/n1/data", "nodes/n1"} {
		runDown(t, network)
		before := getStatuses(t, network)
		require.NoError(t, os.RemoveAll(network.GetPath(path)))
		_, err := Up(t.Context(), network, UpOptions{})
		require.ErrorContains(t, err, "snownet up --adopt n1")
		report, err := Up(t.Context(), network, UpOptions{AdoptedNames: []string{"n0", "n1"}})
		require.NoError(t, err)
		require.Equal(t, before[0].Instance, report.Nodes[0].Instance)
		require.Contains(t, report.Nodes[1].ReplacedInstances, before[1].Instance)
	}
	_, err := Up(t.Context(), network, UpOptions{AdoptedNames: []string{"n9"}})
	require.ErrorAs(t, err, new(plan.OptionError))
}

func TestNodesOfAHostThatWasUnmountedDuringDownStayStopped(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	unmounted := startAgent(t, network, host.Options{})
	startOnAgents(t, network, 1, unmounted)
	rootDirectory, diskDirectory := unmounted.options.RootDirectory, filepath.Join(t.TempDir(), "disk")
	crashedPID := getStatuses(t, network)[0].PID
	unmounted.stop()
	require.NoError(t, errors.Join(syscall.Kill(crashedPID, syscall.SIGKILL), os.Rename(rootDirectory, diskDirectory)))
	unmounted.serve(t)
	_, err := Down(t.Context(), network, DownOptions{})
	require.ErrorIs(t, err, plan.ErrUnchecked, "an agent without the record cannot tell that the process has exited")
	unmounted.stop()
	require.NoError(t, errors.Join(os.RemoveAll(rootDirectory), os.Rename(diskDirectory, rootDirectory)))
	unmounted.serve(t)
	require.Equal(t, inventory.StoppedByOperator, getStatuses(t, network)[0].StopCause)

	runUp(t, network)
	crashedPID = getStatuses(t, network)[0].PID
	require.NoError(t, syscall.Kill(crashedPID, syscall.SIGKILL))
	require.Eventually(t, func() bool {
		status := getStatuses(t, network)[0]
		return status.IsServing() && status.PID != crashedPID
	}, hosttest.WaitTimeout, 10*time.Millisecond, "a start must end the stop")
}
