package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
)

// startNodeByHand runs `snownet node` as the documentation describes, on ports that the kernel chooses.
func (n *testNetwork) startNodeByHand(name string) *command {
	return n.startNodeByHandAt(name, "127.0.0.1:0")
}

func (n *testNetwork) startNodeByHandAt(name, address string) *command {
	directory := n.t.TempDir()
	return startCommand(n.ctx, n.t, "node", "--name", name, "--site", "site0", "--data-directory", filepath.Join(directory, "data"),
		"--genesis-directory", filepath.Join(directory, "genesis"), "--genesis-hash", n.getStatus("n0").GenesisHash,
		"--credential-file", filepath.Join(n.directory, "credential.pem"), "--peer-address", address, "--api-address", address,
		"--bootstrap-addresses", n.findNode("n0").PeerAddress)
}

func TestNodeStartedByHandIsVisibleAndDrains(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	extra := n.startNodeByHand("extra0")
	n.waitUntil(func() error {
		if nodes := n.getReport().Nodes; len(nodes) != 4 || !nodes[3].Unmanaged || !nodes[3].IsVotingAndServing() {
			return fmt.Errorf("expected extra0 to serve, got %+v: %s", nodes, extra.formatOutput())
		}
		return nil
	})
	require.Len(t, decodeOutput[[]observe.PrometheusTarget](n.runCommand("status --prometheus-targets")), 4)
	n.runReplay(100, "1s")
	require.True(t, slices.ContainsFunc(n.readResults(), func(record []string) bool { return slices.Contains(record, "extra0") }), "extra0 answered no transfer")
	require.Contains(t, n.runCommand("audit").stdout.String(), "4 of 4 nodes")
	n.startCommand("restart extra0").expectExit(1, "started by hand")
	_, err := n.getClient("extra0").Drain(n.ctx, client.DrainRequest{Token: "wrong"})
	require.True(t, client.HasCode(err, client.CodeForbidden), "%v", err)

	n.runCommand("drain extra0")
	require.Len(t, n.listNodes(), 3)
	extra.expectExit(0)
}

func TestSecondProcessWithOneNameExits(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	original := n.getStatus("n1")
	n.startNodeByHand("n1").expectExit(1, "duplicate node", n.findNode("n1").APIURL)
	require.Equal(t, original.StartedAtUnixMs, n.waitForVoters("n1").StartedAtUnixMs)
}

func TestHostsAreRemovedDeadOrAlive(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	hostsPath, agents := n.startAgents("east", "east", "east", "east", "east", "east")
	n.runCommand("up --hosts %s --nodes 6 --accounts %d --archive 1 --eviction-timeout 5s %s", hostsPath, accountCount, shortSchedule)
	n.runReplay(100, "1s")
	type hostList struct{ Hosts []observe.HostSummary }

	// The first host dies with the only archive node, and the second loses only its agent.
	n.runCommand("fault kill n0")
	agents[0].stop()
	agents[1].stop()
	hosts := decodeOutput[hostList](n.runCommand("host list")).Hosts
	require.True(t, hosts[0].Error != "" && hosts[2].Error == "" && hosts[2].AgentVersion != "" && hosts[2].NodeCount == 1, "%+v", hosts)
	n.runCommand("host remove %s %s", agents[0].address, agents[1].address)
	n.runCommand("host remove %s", agents[2].address)
	_, err := os.Stat(filepath.Join(agents[2].directory, "nodes"))
	require.ErrorIs(t, err, os.ErrNotExist)

	require.Len(t, decodeOutput[hostList](n.runCommand("host list")).Hosts, 3)
	remaining := n.waitForSettledNodes()
	require.Equal(t, "n3 n4 n5", strings.Join(inventory.ListNames(remaining), " "))
	require.True(t, slices.ContainsFunc(remaining, func(status inventory.NodeStatus) bool { return status.Archive }))
	n.waitForStatus("n3", "have a roster of 3", func(status client.Status) bool { return status.RosterSize == 3 })
	n.runCommand("restart --all")
	n.auditResults()
}

func TestNodesOfAnotherOperatorAreAdopted(t *testing.T) {
	t.Parallel()
	first, second := newNetwork(t), newNetwork(t)
	hostsPath, _ := first.startAgents("east")
	first.runCommand("up --hosts %s --nodes 3 --accounts %d %s", hostsPath, accountCount, shortSchedule)
	second.runCommand("attach %s", filepath.Join(first.directory, "operator.json"))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(second.directory)) })
	second.runCommand("add")
	first.waitUntil(func() error {
		if nodes := first.getReport().Nodes; len(nodes) != 4 || nodes[3].Unmanaged {
			return errors.New("expected n3 to be listed with its host")
		}
		return nil
	})
	first.runCommand("restart n3")
}
