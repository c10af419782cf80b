package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/knownissue"
)

// testAgent is an agent on loopback.
type testAgent struct {
	*command
	directory, address string
}

// start runs the agent until stop or the end of the test. It outlives an interrupt, since stopNetwork needs it.
func (a *testAgent) start(n *testNetwork, flags ...string) { a.startProgram(n, binaryPath, flags...) }

func (a *testAgent) startProgram(n *testNetwork, programPath string, flags ...string) {
	a.command = startProgram(context.Background(), n.t, programPath, append([]string{"agent", "--json", "--listen", a.address, "--dir", a.directory}, flags...)...)
	var listening struct{ Address string }
	n.waitUntil(func() error { return json.Unmarshal([]byte(a.stdout.String()), &listening) })
	a.address = listening.Address
}

func (a *testAgent) stop() { a.sendSignal(syscall.SIGKILL).waitForExit() }

// startAgents starts an agent for each site, and returns the path of their hosts file.
func (n *testNetwork) startAgents(sites ...string) (hostsPath string, agents []*testAgent) {
	return n.startAgentsOf(binaryPath, sites...)
}

// startAgentsOf is startAgents for the binary at programPath.
func (n *testNetwork) startAgentsOf(programPath string, sites ...string) (hostsPath string, agents []*testAgent) {
	startProgram(n.ctx, n.t, programPath, "init", "--dir", n.directory).expectExit(0)
	credential, err := os.ReadFile(filepath.Join(n.directory, "credential.pem"))
	require.NoError(n.t, err)
	var addresses []string
	for _, site := range sites {
		agent := &testAgent{directory: n.t.TempDir(), address: fmt.Sprint("127.0.0.1:", findFreePortPair(n.t))}
		require.NoError(n.t, os.WriteFile(filepath.Join(agent.directory, "credential.pem"), credential, 0o600))
		agent.startProgram(n, programPath, "--site", site)
		agents, addresses = append(agents, agent), append(addresses, agent.address)
	}
	n.t.Cleanup(func() { // It runs before the agents are killed.
		defer func() { // This ends the nodes of an agent that the test has stopped.
			for _, agent := range agents {
				require.NoError(n.t, host.NewLocal(host.Options{RootDirectory: agent.directory}).Uninstall(context.Background()))
			}
		}()
		n.stopNetwork()
		n.deleteNetwork(agents)
	})
	hostsPath = filepath.Join(n.t.TempDir(), "hosts.txt")
	require.NoError(n.t, os.WriteFile(hostsPath, []byte(strings.Join(addresses, "\n")), 0o600))
	return hostsPath, agents
}

// deleteNetwork checks that `down --delete` removes the network, unless the test has done so, and that
// no running agent keeps a node. It passes --force only if the test has stopped an agent.
func (n *testNetwork) deleteNetwork(agents []*testAgent) {
	running := slices.DeleteFunc(slices.Clone(agents), (*testAgent).hasExited)
	if n.exists() {
		n.runCommand("down --delete --force=%t", len(running) < len(agents))
	}
	require.False(n.t, n.exists(), "network.json is left")
	for _, agent := range running {
		require.NoDirExists(n.t, filepath.Join(agent.directory, "nodes"))
		require.Empty(n.t, listProcesses(n.t, agent.directory))
	}
}

func TestRestoreRefusesAHostThatMissedTheDeletion(t *testing.T) {
	t.Parallel()
	n, location := newNetwork(t), t.TempDir()
	hostsPath, agents := n.startAgents("east", "west")
	n.runCommand("up --hosts %s --nodes 2 --accounts 100 %s", hostsPath, shortSchedule)
	n.runCommand("backup %s", location)
	n.runCommand("down")
	agents[1].stop()
	n.startCommand("down --delete").expectExit(1, "Nothing was deleted")
	n.runCommand("down --delete --force")
	agents[1].start(n, "--site", "west")

	n.startCommand("restore %s --hosts %s --nodes 2", location, hostsPath).expectExit(1, agents[1].address+" still holds the network")
	require.NoError(t, host.NewLocal(host.Options{RootDirectory: agents[1].directory}).Uninstall(n.ctx))
	n.runCommand("restore %s --hosts %s --nodes 2", location, hostsPath)
	n.runCommand("down --delete") // The restarted agent ends before the network's cleanup.
}

func TestRestoreAccountsForASilentHostThatMissedTheDeletion(t *testing.T) {
	t.Parallel()
	n, location := newNetwork(t), t.TempDir()
	hostsPath, agents := n.startAgents("east", "west")
	n.runCommand("up --hosts %s --nodes 2 --accounts 100 %s", hostsPath, shortSchedule)
	n.runCommand("backup %s", location)
	agents[1].stop()
	n.runCommand("down --delete --force")
	n.startCommand("restore %s --hosts %s --nodes 2", location, hostsPath).expectExit(1, agents[1].address+" cannot be checked")
	require.False(t, n.exists())

	require.NoError(t, host.NewLocal(host.Options{RootDirectory: agents[1].directory}).Uninstall(n.ctx))
	require.NoError(t, os.WriteFile(hostsPath, []byte(agents[0].address), 0o600))
	n.runCommand("restore %s --hosts %s --nodes 2", location, hostsPath)
}

func TestRestoreAccountsForASilentHostThatTheHostsFileOmits(t *testing.T) {
	t.Parallel()
	n, location := newNetwork(t), t.TempDir()
	hostsPath, agents := n.startAgents("east", "west")
	n.runCommand("up --hosts %s --nodes 2 --accounts 100 %s", hostsPath, shortSchedule)
	n.runCommand("backup %s", location)
	agents[1].stop()
	omitted := host.NewLocal(host.Options{RootDirectory: agents[1].directory})
	defer func() { require.NoError(t, omitted.Uninstall(context.Background())) }()
	n.runCommand("down --delete --force")
	require.NoError(t, os.WriteFile(hostsPath, []byte(agents[0].address), 0o600))
	n.runCommand("restore %s --hosts %s --nodes 2", location, hostsPath)

	statuses, err := omitted.GetStatus(n.ctx, host.StatusRequest{})
	require.NoError(t, err)
	var violation error
	if slices.ContainsFunc(statuses, func(status host.NodeStatus) bool { return status.PID != 0 }) {
		violation = errors.New("restore succeeded while a validator of the earlier chain runs")
	}
	knownissue.ExpectFailure(t, "restore-beside-omitted-host", violation)
}

func TestRecoveryFromBeforeARestoreStopsNoNode(t *testing.T) {
	t.Parallel()
	n, location := newNetwork(t), t.TempDir()
	hostsPath, _ := n.startAgents("east")
	n.runCommand("up --hosts %s --nodes 1 --accounts 100 %s", hostsPath, shortSchedule)
	n.runCommand("backup %s", location)
	outdated := n.attachDirectory(filepath.Join(n.directory, "operator.json"))
	n.runCommand("down --delete")
	n.runCommand("restore %s --hosts %s --nodes 1", location, hostsPath)
	outdated.startCommand("recover --yes --force").expectExit(1, "restored since")
	n.runCommand("transfer --from 1 --to 2 --amount 1")
}

func TestGeneratedChainContinuesOnHosts(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	hostsPath, _ := n.startAgents("east", "west")
	const format = "generate --hosts %s --nodes 4 --accounts %d --transfers 3000 --block-transfers 50 %s"
	generated := decodeOutput[struct {
		Height         uint64
		SnapshotHeight uint64   `json:"snapshot_height"`
		ArchiveNodes   []string `json:"archive_nodes"`
	}](n.runCommand(format, hostsPath, accountCount, shortSchedule))
	if !slices.Equal(generated.ArchiveNodes, []string{"n0"}) {
		t.Fatalf("%v hold the history, expected n0", generated.ArchiveNodes)
	}
	n.startCommand(format, hostsPath, accountCount, shortSchedule).expectExit(1, "already holds")

	n.runCommand("up")
	n.waitForStatus("n0 n1", "hold the whole chain as archive nodes", func(status client.Status) bool {
		return status.AcceptedHeight > generated.Height && status.HistoryFromHeight == 1
	})
	n.waitForBlocks("n2", 4) // This outlasts the interval between a node's checks for a gap.
	n.waitForStatus("n2 n3", "extend the snapshot without backfill", func(status client.Status) bool {
		return status.AcceptedHeight > generated.Height && status.HistoryFromHeight == generated.SnapshotHeight+1
	})
	checkAudit(n.startCommand("audit"), "P2")
}
