package e2e

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

func TestDrainRestartsCrashedLeaversThatTheQuorumNeeds(t *testing.T) {
	for _, crashed := range []string{"n3 n4", "n2 n3", "n0 n1 n2 n3 n4"} {
		t.Run(crashed, func(t *testing.T) {
			n := startNetwork(t, 5, shortSchedule)
			n.runCommand("fault slow n0 n1 n2 n3 n4 --delay 100ms") // The nodes crash before the chain has their leave.
			nodes, leaver := n.listNodes(), n.getClient("n3")
			drain := n.startCommand("drain n3 n4")
			n.waitUntil(func() error {
				if status, err := leaver.GetStatus(n.ctx); status.Health != client.HealthDraining && !drain.hasExited() {
					return errors.Join(err, errors.New("expected n3 to drain"))
				}
				return nil
			})
			for _, node := range nodes {
				if strings.Contains(crashed, node.Name) {
					_ = syscall.Kill(node.PID, syscall.SIGKILL) // A leaver may already have exited.
				}
			}
			if strings.Contains(crashed, "n2") {
				n.runCommand("up")
			}
			drain.expectExit(0)
			n.waitForStatus("n0 n1 n2", "serve in a roster of 3", func(status client.Status) bool {
				return status.RosterSize == 3 && status.Health == client.HealthServing
			})
		})
	}
}

// startPartitionedDrain returns once the drain of n5, which is partitioned with one pending transfer, has exited or reported that transfer.
func startPartitionedDrain(t *testing.T, isDecidedElsewhere bool) (n *testNetwork, drain *command, transferID string) {
	n = startNetwork(t, 6, "--eviction-timeout 5s "+shortSchedule)
	transfer := n.openWallet().signTransfer(0, 2, 1, 0)
	n.runCommand("fault partition n5")
	n.waitForHealth("n5", client.HealthStalled)
	pending := n.expectPending("n5", transfer, 0)
	if isDecidedElsewhere {
		n.submitUntilFinal("n0", transfer)
	}
	drain = n.startCommand("drain n5")
	n.waitUntil(func() error {
		if !drain.hasExited() && !strings.Contains(drain.formatOutput(), "pending transfers") {
			return fmt.Errorf("expected the drain to report pending transfers: %s", drain.formatOutput())
		}
		return nil
	})
	return n, drain, pending.ID
}

func TestDrainOfAPartitionedNodeEndsAndItsClientsLearnToResend(t *testing.T) {
	for name, isDecidedElsewhere := range map[string]bool{"decided elsewhere": true, "dropped": false} {
		t.Run(name, func(t *testing.T) {
			n, drain, transferID := startPartitionedDrain(t, isDecidedElsewhere)
			drain.expectExit(0, "its clients must resend them")
			require.Equal(t, isDecidedElsewhere, strings.Contains(drain.formatOutput(), "other nodes have decided every pending transfer of n5"), drain.formatOutput())
			if _, err := n.getClient("n0").GetTransfer(n.ctx, transferID); !isDecidedElsewhere {
				require.True(t, client.HasCode(err, client.CodeNotFound), "got %v", err)
				n.submitUntilFinal("n0", n.openWallet().signTransfer(0, 2, 1, 0))
			}
			require.Equal(t, client.StatusAccepted, n.waitForResult("n0", transferID).Status)
		})
	}
}

func TestDrainWaitsForPendingTransfersOfAPartitionedNode(t *testing.T) {
	n, drain, transferID := startPartitionedDrain(t, false)
	require.False(t, drain.hasExited(), "the drain has stopped n5: %s", drain.formatOutput())
	n.runCommand("fault heal")
	drain.expectExit(0)
	require.Equal(t, client.StatusAccepted, n.waitForResult("n0", transferID).Status)
}
