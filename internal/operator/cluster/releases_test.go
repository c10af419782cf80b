package cluster

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

// writeMockBinary returns the path of a copy of the mock validator, with suffix appended to its contents.
func writeMockBinary(t *testing.T, name, suffix string) string {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	binary, err := os.ReadFile(executable)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), name)
	// A child that another test forks meanwhile would keep the file open for writing, and so unable to run.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	require.NoError(t, os.WriteFile(path, append(binary, suffix...), 0o700))
	return path
}

func addAgentRelease(t *testing.T, target *testAgent, name, suffix string) {
	t.Helper()
	require.NoError(t, host.NewLocal(target.options).AddRelease(name, writeMockBinary(t, name, suffix)))
}

func TestReleaseNameMeansOneBinaryOnAllHosts(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	agents := []*testAgent{startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})}
	startOnAgents(t, network, 3, agents...)
	for index, suffix := range []string{"other", "", ""} {
		addAgentRelease(t, agents[index], "v2", suffix)
	}
	releases, err := network.ListReleases(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{agents[0].address}, releases[1].DifferingHosts)
	require.Equal(t, releases[0].SHA256, releases[1].SHA256)

	_, err = Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, Release: "v2"})
	requireErrorText(t, err, agents[0].address)
	requireErrorText(t, err, "SHA-256")
	require.Empty(t, findNames(t, network, func(status inventory.NodeStatus) bool { return status.Release == "v2" }))
	_, err = Add(t.Context(), network, AddOptions{Count: 3, Release: "v2"})
	require.NoError(t, err)
	require.Empty(t, findNames(t, network, func(status inventory.NodeStatus) bool {
		return status.Release == "v2" && status.Host == agents[0].address
	}))
}

// A copy of the mock does not say that it reads receiver keys, like release 4.
func TestStoppedNodeOnItsOwnHostStartsNoReleaseThatCannotReadTheChain(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	agents := []*testAgent{startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})}
	startOnAgents(t, network, 3, agents...)
	for _, agent := range agents {
		addAgentRelease(t, agent, "earlier", "")
	}
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n2"), Release: "earlier", Force: true})
	require.NoError(t, err)
	_, err = Fault(t.Context(), network, FaultOptions{Action: host.Kill, Selector: selectNames("n2")})
	require.NoError(t, err)
	report, err := network.GetStatus(t.Context(), selectNames("n0"))
	require.NoError(t, err)
	require.NoError(t, new(storage.ReceiverKeyFlag).WriteIfNeeded(vfs.OS{}, filepath.Join(report.Nodes[0].DataDirectory, storage.LogDirectoryName), func() bool { return true }))

	_, restartErr := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n2")})
	_, startErr := Fault(t.Context(), network, FaultOptions{Action: host.Start, Selector: selectNames("n2")})
	for _, err := range []error{restartErr, startErr} {
		requireErrorText(t, err, "n2 needs --to-release")
	}
}

func TestReleaseWithAnotherPeerProtocolDoesNotRunBesideOthers(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 3})
	require.NoError(t, AddRelease(t.Context(), network, hosttest.NextProtocolRelease, writeMockBinary(t, hosttest.NextProtocolRelease, "")))
	_, restartErr := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n0"), Release: hosttest.NextProtocolRelease, Force: true})
	_, addErr := Add(t.Context(), network, AddOptions{Release: hosttest.NextProtocolRelease})
	for _, err := range []error{restartErr, addErr} {
		requireErrorText(t, err, fmt.Sprintf(`peer protocol version %d, but n0 runs release "default" with version %d`, p2p.ProtocolVersion+1, p2p.ProtocolVersion))
	}
	require.Equal(t, []string{"n0", "n1", "n2"}, findNames(t, network, inventory.NodeStatus.IsServing))
}

func TestNodeThatMissedAProtocolChangeBlocksNoCommand(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 3})
	require.NoError(t, AddRelease(t.Context(), network, hosttest.NextProtocolRelease, writeMockBinary(t, hosttest.NextProtocolRelease, "")))
	for _, action := range []host.Action{host.Stop, host.Start} {
		_, err := network.ApplyAction(t.Context(), host.ActionRequest{Action: action, Names: []string{"n0", "n1"}, Release: hosttest.NextProtocolRelease})
		require.NoError(t, err)
	}
	runUp(t, network)
	_, err := Add(t.Context(), network, AddOptions{})
	require.NoError(t, err)
	_, err = Up(t.Context(), network, UpOptions{ToRelease: hosttest.NextProtocolRelease})
	require.NoError(t, err)
	require.Empty(t, findNames(t, network, func(status inventory.NodeStatus) bool { return status.Release != hosttest.NextProtocolRelease }))
}

func TestOnlyUnusedReleasesAreRemoved(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	used, empty := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 1, used, empty)
	addAgentRelease(t, used, "v2", "")
	addAgentRelease(t, empty, "v2", "")
	requireErrorText(t, RemoveRelease(t.Context(), network, host.DefaultRelease), "in use by n0")
	requireErrorText(t, host.NewLocal(used.options).RemoveRelease(t.Context(), host.DefaultRelease), "n0 uses")
	require.NoError(t, RemoveRelease(t.Context(), network, "v2"))
	requireErrorText(t, RemoveRelease(t.Context(), network, "v2"), "no host has")
	releases, err := network.ListReleases(t.Context())
	require.NoError(t, err)
	require.Len(t, releases, 1)
	require.Empty(t, releases[0].MissingHosts)
}

func TestDeletingANetworkOnHostsLeavesNoAccountKeys(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	started := startAgent(t, network, host.Options{})
	startOnAgents(t, network, 1, started)
	seed, err := os.ReadFile(network.GetPath(spec.AccountSeedFileName))
	require.NoError(t, err)
	_, err = Down(t.Context(), network, DownOptions{Delete: true})
	require.NoError(t, err)
	for _, root := range []string{network.GetDirectory(), started.options.RootDirectory} {
		require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			contents, _ := os.ReadFile(path)
			require.False(t, bytes.Contains(contents, bytes.TrimSpace(seed)), "%s holds the account seed", path)
			return err
		}))
	}
	startOnAgents(t, network, 1, started)
}

func TestSecretsThatOthersCanReadAreRefused(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	require.NoError(t, network.Init())
	for _, name := range []string{spec.AccountSeedFileName, spec.OperatorFileName} {
		require.NoError(t, os.Chmod(network.GetPath(name), 0o644))
	}
	_, err := network.GetAccountSeed()
	requireErrorText(t, err, "chmod 600")
	requireErrorText(t, Attach(t.Context(), newNetwork(t), network.GetPath(spec.OperatorFileName), nil), "chmod 600")
}
