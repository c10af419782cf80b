package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
)

// startEarlierRelease returns a network that release runs on hostCount agents, with one node on each.
func startEarlierRelease(t *testing.T, release uint8, hostCount int) (n *testNetwork, hostsPath string, agents []*testAgent) {
	t.Parallel()
	releasePath := buildStoredRelease(t, release)
	n = newNetwork(t)
	hostsPath, agents = n.startAgentsOf(releasePath, strings.Fields(strings.Repeat("site0 ", hostCount))...)
	startProgram(n.ctx, t, releasePath, "up", "--dir", n.directory, "--hosts", hostsPath, "--nodes", fmt.Sprint(hostCount), "--accounts", "100").expectExit(0)
	return n, hostsPath, agents
}

// upgradeAgents restarts agents on this build, and adds that as the release "next".
func (n *testNetwork) upgradeAgents(agents ...*testAgent) {
	for _, agent := range agents {
		if !agent.hasExited() {
			agent.stop()
		}
		agent.start(n, "--site", "site0")
		startCommand(n.ctx, n.t, "release", "add", "next", binaryPath, "--dir", agent.directory).expectExit(0)
	}
}

// cutPower kills agents and their nodes.
func (n *testNetwork) cutPower(agents ...*testAgent) {
	for _, agent := range agents {
		agent.stop()
		statuses, err := host.NewLocal(host.Options{RootDirectory: agent.directory}).GetStatus(context.Background(), host.StatusRequest{})
		require.NoError(n.t, err)
		require.NotZero(n.t, statuses[0].PID)
		require.NoError(n.t, syscall.Kill(statuses[0].PID, syscall.SIGKILL))
	}
}

func TestNoUpgradeOrRecoveryBeginsBesideAQuorumOfRelease1(t *testing.T) {
	n, _, agents := startEarlierRelease(t, 1, 5)
	n.upgradeAgents(agents[:2]...)
	n.startCommand("down").expectExit(1, "stop the archive nodes", "n2 n3 n4 cannot be stopped")
	n.startCommand("up --to-release next").expectExit(1, "No data was migrated")
	require.NotEmpty(t, listProcesses(t, filepath.Join(agents[0].directory, "nodes")), "the archive node must get the blocks that the others prune")

	n.cutPower(agents[2:]...)
	n.startCommand("recover --yes --release next").expectExit(1, "3 of 5 validators could not be stopped")
	require.True(t, decodeOutput[recoveryReport](n.runCommand("recover --yes --release next --destroyed n2 n3 n4")).StartsEpoch)
	n.runCommand("host remove --force %s %s %s", agents[2].address, agents[3].address, agents[4].address)
	n.runCommand("down --delete") // The restarted agents end before the network's cleanup.
}

func TestUpgradeOnHostsSurvivesARefusalAndLateHostsAndRollsBack(t *testing.T) {
	n, hostsPath, agents := startEarlierRelease(t, 3, 4)
	readFile := func(name string) []byte {
		data, err := os.ReadFile(filepath.Join(n.directory, name))
		require.NoError(t, err)
		return data
	}
	sharedPath, sharedCredential := filepath.Join(t.TempDir(), "operator.json"), readFile("credential.pem")
	require.NoError(t, os.WriteFile(sharedPath, readFile("operator.json"), 0o600))
	n.upgradeAgents(agents...)
	n.runCommand("attach %s", sharedPath)
	n.runCommand("down")
	n.startCommand("up --to-release missing").expectExit(1, "missing")
	require.Equal(t, sharedCredential, readFile("credential.pem"), "the earlier release must still be able to run the network")

	agents[2].stop()
	agents[3].stop()
	n.startCommand("up --to-release next --timeout 10s").expectExit(1)
	n.upgradeAgents(agents[2:]...)
	n.runCommand("up --to-release next")
	startCommand(n.ctx, t, "attach", sharedPath, "--dir", t.TempDir()).expectExit(1, "another credential")

	accepted, location := decodeOutput[client.Result](n.runCommand("transfer --from 1 --to 2 --amount 10")), t.TempDir()
	n.runCommand("backup %s", location)
	n.runCommand("down --delete")
	restored := decodeOutput[struct{ Height uint64 }](n.runCommand("restore %s --hosts %s --nodes 4", location, hostsPath))
	require.GreaterOrEqual(t, restored.Height, accepted.Height)
	n.runCommand("down --delete")
}
