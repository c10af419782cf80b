package cluster

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/interval"
)

// keepOnlyDataDirectory deletes all else from the named node's directory, and returns that directory.
func keepOnlyDataDirectory(t *testing.T, rootDirectory, name string) string {
	t.Helper()
	nodeDirectory := filepath.Join(rootDirectory, "nodes", name)
	dataDirectory, savedDirectory := filepath.Join(nodeDirectory, "data"), filepath.Join(t.TempDir(), "saved")
	require.NoError(t, errors.Join(os.Rename(dataDirectory, savedDirectory), hosttest.RemoveNodeFiles(filepath.Join(nodeDirectory, "../.."), filepath.Base(nodeDirectory)), os.Mkdir(nodeDirectory, 0o700), os.Rename(savedDirectory, dataDirectory)))
	return nodeDirectory
}

// createOnTwoAgents creates one node on an agent with host.ListUnrecordedTask, and one on an agent without it.
func createOnTwoAgents(t *testing.T) (network *apply.Executor, upgraded, older *testAgent) {
	t.Helper()
	network = newNetwork(t)
	upgraded, older = startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	upgraded.stop()
	upgraded.extraTasks = []host.AnyTask{host.ListUnrecordedTask}
	upgraded.serve(t)
	require.NoError(t, Create(t.Context(), network, UpOptions{NodeCount: 2, AccountCount: 10, HostAddresses: []string{upgraded.address, older.address}}))
	return network, upgraded, older
}

func keepOnlyHostedData(t *testing.T, hosting *testAgent) (name, recordPath string) {
	t.Helper()
	names, _ := listHostedNames(t, hosting)
	require.Len(t, names, 1)
	return names[0], filepath.Join(keepOnlyDataDirectory(t, hosting.options.RootDirectory, names[0]), "record.json")
}

func TestRestoredNodeIsNotCreatedOnAHostThatCannotListIt(t *testing.T) {
	t.Parallel()
	network, upgraded, older := createOnTwoAgents(t)
	_, upgradedRecordPath := keepOnlyHostedData(t, upgraded)
	olderName, olderRecordPath := keepOnlyHostedData(t, older)
	require.ErrorContains(t, CreateRestoredNodes(t.Context(), network, "", nil), "does not serve")
	require.NoFileExists(t, olderRecordPath)

	require.NoError(t, CreateRestoredNodes(t.Context(), network, "", []string{olderName}))
	require.FileExists(t, upgradedRecordPath)
	require.NoFileExists(t, olderRecordPath)
}

func TestRestoredLeaversAreCreatedAndKeepTheirState(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	require.NoError(t, Create(t.Context(), network, UpOptions{NodeCount: 3, AccountCount: 10}))
	require.NoError(t, network.UpdateNodes(t.Context(), []string{"n1"}, func(entry *spec.NodeEntry) { entry.State = inventory.Draining }))
	require.NoError(t, network.UpdateNodes(t.Context(), []string{"n2"}, func(entry *spec.NodeEntry) { entry.State = inventory.Drained }))
	drainingDirectory, drainedDirectory := keepOnlyDataDirectory(t, network.GetDirectory(), "n1"), keepOnlyDataDirectory(t, network.GetDirectory(), "n2")

	require.NoError(t, Create(t.Context(), network, UpOptions{}))
	require.FileExists(t, filepath.Join(drainingDirectory, "record.json"))
	require.NoError(t, CreateRestoredNodes(t.Context(), network, "", nil))
	require.FileExists(t, filepath.Join(drainedDirectory, "record.json"))
	require.FileExists(t, filepath.Join(drainedDirectory, nodeconfig.DrainedFileName))
	current, err := network.ReadState()
	require.NoError(t, err)
	require.Equal(t, []inventory.NodeState{inventory.Active, inventory.Draining, inventory.Drained}, collections.Map(current.Nodes, func(entry spec.NodeEntry) inventory.NodeState { return entry.State }))
}

func TestFailedCreationOfADestroyedNodeIsTolerated(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	require.NoError(t, Create(t.Context(), network, UpOptions{NodeCount: 2, AccountCount: 10}))
	// A directory in the place of the configuration fails the write for root too.
	require.NoError(t, os.MkdirAll(filepath.Join(keepOnlyDataDirectory(t, network.GetDirectory(), "n0"), "node.json", "entry"), 0o700))
	writableDirectory := keepOnlyDataDirectory(t, network.GetDirectory(), "n1")
	require.ErrorContains(t, CreateRestoredNodes(t.Context(), network, "", nil), "create n0")
	require.NoError(t, CreateRestoredNodes(t.Context(), network, "", []string{"n0"}))
	require.FileExists(t, filepath.Join(writableDirectory, "record.json"))
}

func TestAgentThatFirstStartsOnRestoredDataInstallsItsRelease(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	require.NoError(t, network.Init())
	options := host.Options{RootDirectory: t.TempDir(), CredentialFile: network.GetPath(spec.CredentialFileName)}
	require.NoError(t, os.MkdirAll(filepath.Join(options.RootDirectory, "nodes", "n0", "data"), 0o700))
	require.NoError(t, host.NewLocal(options).AddRelease("added-first", os.Args[0]))
	_, err := agent.NewServer(options, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	releases, err := host.NewLocal(options).ListReleases()
	require.NoError(t, err)
	require.Len(t, releases, 2)
}

func TestAttachListsRestoredNodesAndRecoveryRefusesUnlistedOnes(t *testing.T) {
	t.Parallel()
	network, upgraded, _ := createOnTwoAgents(t)
	name, recordPath := keepOnlyHostedData(t, upgraded)
	attached := attachNetwork(t, network)
	dataDirectory := filepath.Join(filepath.Dir(recordPath), "data")
	appendHistory(t, dataDirectory, 1, interval.Range{First: 1, Last: 3})
	require.NoError(t, os.WriteFile(filepath.Join(dataDirectory, nodeconfig.ArchiveFileName), []byte(`{"is_archive": true}`), 0o600))
	require.ErrorContains(t, CreateRestoredNodes(t.Context(), attached, "", []string{name}), "run 'snownet attach'")

	require.NoError(t, network.UpdateNodes(t.Context(), []string{name}, func(entry *spec.NodeEntry) { entry.State = inventory.Drained }))
	for directory, expectedState := range map[*apply.Executor]inventory.NodeState{attached: inventory.Active, network: inventory.Drained} {
		require.NoError(t, Attach(t.Context(), directory, network.GetPath(spec.OperatorFileName), nil))
		current, err := directory.ReadState()
		require.NoError(t, err)
		entries := current.FindEntries([]string{name})
		require.Len(t, entries, 1)
		require.Equal(t, expectedState, entries[0].State)
		require.True(t, entries[0].Archive)
	}
	nodes, err := attached.ListNodes()
	require.NoError(t, err)
	for _, node := range nodes {
		require.NotEmpty(t, node.APIURL, "clients cannot use %s", node.Name)
	}
	require.NoError(t, CreateRestoredNodes(t.Context(), attached, "", nil))
	require.FileExists(t, recordPath)
}
