package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoverLeavesAServingQuorumAlone(t *testing.T) {
	n := startNetwork(t, 3)
	n.waitForVoters("n0 n1 n2")
	before := n.listNodes()
	require.False(t, decodeOutput[recoveryReport](n.runCommand("recover --yes")).StartsEpoch)
	for index, after := range n.listNodes() {
		require.Equal(t, before[index].PID, after.PID, "recover restarted %s", after.Name)
	}
}

func TestRecoverNeedsTheHostsOfAnUnstoppedQuorumDestroyed(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	hostsPath, agents := n.startAgents("east", "west", "north")
	n.runCommand("up --hosts %s --nodes 3 --accounts %d %s", hostsPath, accountCount, shortSchedule)
	before := n.submitUntilFinal("n0", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	nodes := n.listNodes()
	n.runCommand("fault partition n1 n2")
	agents[1].stop()
	agents[2].stop()
	destroyed := agents[1].address + " " + agents[2].address
	n.startCommand("recover --yes --force").expectExit(1, "a quorum may still be running", agents[1].address)
	n.startCommand("recover --yes --force --destroyed %s", destroyed).expectExit(1, "is not destroyed")
	require.Equal(t, nodes[0].PID, n.findNode("n0").PID, "a refusal stopped n0")

	for _, node := range nodes[1:] {
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	// This release fails, which shows that the named one does the verification.
	failing := filepath.Join(agents[0].directory, "releases", "failing")
	require.NoError(t, os.WriteFile(failing, []byte("#!/bin/sh\n[ $1 = version ] && exec \"${0%/*}/default\" \"$@\"\necho planted failure >&2; exit 1\n"), 0o700))
	n.waitUntil(func() error { return exec.Command(failing, "version").Run() }) // A concurrent fork may still hold the file open.
	n.startCommand("recover --yes --destroyed %s", destroyed).expectExit(1, "pass --release")
	n.startCommand("recover --yes --release failing --destroyed %s", destroyed).expectExit(1, "planted failure")
	report := decodeOutput[recoveryReport](n.runCommand("recover --yes --release default --destroyed %s", destroyed))
	require.Equal(t, recoveryReport{StartsEpoch: true, Survivors: []string{"n0"}}, report)
	require.Equal(t, before.Height, n.waitForResult("n0", before.ID).Height)
	n.runCommand("down --delete --force")
}
