package e2e

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

func TestTakenPortIsNamed(t *testing.T) {
	n := startNetwork(t, 1)
	node := n.findNode("n0")
	n.runCommand("down")
	for _, socket := range [][2]string{{"tcp", strings.TrimPrefix(node.APIURL, "http://")}, {"tcp", node.PeerAddress}, {"udp", node.PeerAddress}} {
		var occupant io.Closer
		var err error
		if socket[0] == "tcp" {
			occupant, err = net.Listen(socket[0], socket[1])
		} else {
			occupant, err = net.ListenPacket(socket[0], socket[1])
		}
		require.NoError(t, err)
		startCommand(n.ctx, t, "node", "--config", filepath.Join(filepath.Dir(node.DataDirectory), "node.json")).expectExit(1, socket[1])
		n.startCommand("up").expectExit(1, socket[1])
		require.NoError(t, occupant.Close())
	}
	n.runCommand("up")
}

func TestTwoNetworksStayApart(t *testing.T) {
	t.Parallel()
	first, second := newNetwork(t), newNetwork(t)
	firstUp := first.startCommand("up --nodes 3 --accounts %d", accountCount)
	second.runCommand("up --nodes 2 --accounts %d", accountCount)
	firstUp.expectExit(0)
	transfer := first.openWallet().signTransfer(0, 1, 5, 0)
	first.submitUntilFinal("n0", transfer)
	if _, err := second.getClient("n0").Submit(second.ctx, transfer, 0); !client.HasCode(err, client.CodeBadSignature) {
		t.Errorf("expected the other network to refuse the transfer, got %v", err)
	}
	if firstSize, secondSize := first.getStatus("n0").RosterSize, second.getStatus("n0").RosterSize; firstSize != 3 || secondSize != 2 {
		t.Errorf("expected rosters of 3 and 2, got %d and %d", firstSize, secondSize)
	}
	first.runCommand("down")
	second.expectBalance("n1", 0, second.waitForBlocks("n1", 1).AcceptedHeight, openingBalance)
}

// killLauncherDuringStart returns false if the test stalled for so long that up had succeeded before the kill.
func (n *testNetwork) killLauncherDuringStart(nodeCount int) (isKilled bool) {
	launcher := n.startCommand("up --nodes %d --accounts %d --sites 3 --site-rtt 200ms", nodeCount, accountCount)
	n.waitUntil(func() error {
		// A validator creates its log first. On a machine with many processes, listProcesses can outlast the launcher.
		if logPaths, _ := filepath.Glob(filepath.Join(n.directory, "nodes", "*", "node.log")); len(logPaths) == 0 {
			return errors.New("no validator was started")
		}
		return nil
	})
	if err := launcher.process.Process.Kill(); !errors.Is(err, os.ErrProcessDone) {
		require.NoError(n.t, err)
	}
	if launcher.waitForExit() == -1 {
		return true
	}
	launcher.expectExit(0)
	return false
}

func TestKilledLauncherLeavesNoOrphans(t *testing.T) {
	t.Parallel()
	for name, nextCommand := range map[string]string{"then down": "down", "then up": "up"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const nodeCount = 6
			n := newNetwork(t)
			for attempt := 1; !n.killLauncherDuringStart(nodeCount); attempt++ {
				require.Less(t, attempt, 5, "every launcher had finished before its kill")
				n.runCommand("down --delete")
			}
			n.runCommand("%s", nextCommand)
			if processes := n.listProcesses(); len(processes) != map[string]int{"down": 0, "up": nodeCount}[nextCommand] {
				t.Fatalf("after %s these processes run: %q", nextCommand, processes)
			}
			n.runCommand("up")
			n.runCommand("fault kill n0")
			n.runCommand("fault start n0")
			n.waitForVoters(formatNames(0, nodeCount))
		})
	}
}

func TestRebootKeepsIdentitiesAndChain(t *testing.T) {
	n := startNetwork(t, 3)
	n.runReplay(300, "1s")
	before := n.listNodes()
	n.killProcesses()
	if nodes := n.listNodes(); slices.ContainsFunc(nodes, func(node nodeStatus) bool { return node.Health != "stopped" }) {
		t.Errorf("expected every node to be stopped, got %+v", nodes)
	}
	n.startCommand("audit --results %s", n.getResultsPath()).expectExit(3)
	for _, line := range []string{"down", "down", "up", "up"} {
		n.runCommand("%s", line)
	}
	for index, node := range n.listNodes() {
		expected := before[index]
		if node.APIURL != expected.APIURL || node.PeerAddress != expected.PeerAddress || node.Detail.ValidatorID != expected.Detail.ValidatorID || node.AcceptedHeight < expected.AcceptedHeight {
			t.Errorf("expected the identity, endpoints and chain of %+v, got %+v", expected, node)
		}
	}
	n.auditResults()
}
