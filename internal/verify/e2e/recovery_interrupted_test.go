package e2e

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/platform/vfs"
)

// Any command can start the new epoch once it is on the disks. A validator that recover cannot reach
// must have stopped confirming its answers by then.
func TestInterruptedRecoverLeavesNoEpochBesideConfirmedAnswers(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	hostsPath, agents := n.startAgents("east", "west", "north", "south")
	n.runCommand("up --hosts %s --nodes 4 --accounts %d %s", hostsPath, accountCount, shortSchedule)
	before := n.submitUntilFinal("n0", n.openWallet().signTransfer(1, 2, 10, 0))[0]
	n.runCommand("fault wipe n1")
	unreached := n.findNode("n2")
	agents[2].stop()
	require.NoError(t, syscall.Kill(unreached.PID, syscall.SIGKILL)) // To recover, this looks like a firewall.

	startedAt := time.Now()
	recovery := n.startCommand("recover --yes --release default")
	n.waitUntil(func() error {
		timeline, err := events.NewLog(vfs.OS{}, n.directory).ReadAll()
		if err == nil && !recovery.hasExited() && !slices.ContainsFunc(timeline, func(event events.Event) bool { return event.Action == events.Recover }) {
			return errors.New("the epoch is not written")
		}
		return err
	})
	require.GreaterOrEqual(t, time.Since(startedAt), client.MaxConfirmationAge, recovery.formatOutput())

	recovery.sendSignal(syscall.SIGKILL).waitForExit()
	n.runCommand("up --min-ready 0.5")
	require.Equal(t, before.Height, n.waitForResult("n0", before.ID).Height)
	n.runCommand("down --delete --force")
}
