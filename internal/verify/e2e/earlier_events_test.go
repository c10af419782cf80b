package e2e

import (
	"strings"
	"testing"

	"rowena.example/snownet/client"
)

func TestAuditFailsAfterARecoveryThatDroppedAnAnsweredTransfer(t *testing.T) {
	n := startNetwork(t, 5, shortSchedule)
	n.runCommand("fault kill n4")
	n.runCommand("transfer --from 0 --to 1 --amount 1")
	n.runCommand("transfer --from 0 --to 1 --amount 2")
	n.runCommand("fault wipe n0 n1 n2 n3")
	n.runCommand("recover --yes")
	if output := n.startCommand("audit").expectExit(1).formatOutput(); !strings.Contains(output, "dropped_blocks") {
		t.Fatalf("expected a finding of the check dropped_blocks: %s", output)
	}
}

func TestAuditJudgesAPartitionThatDownEnded(t *testing.T) {
	n := startNetwork(t, 5, shortSchedule)
	n.runCommand("fault partition n4")
	n.waitForStatus("n4", "stall", func(status client.Status) bool { return status.Health == client.HealthStalled })
	n.runCommand("down")
	n.runCommand("up")
	checkAudit(n.startCommand("audit"), "P2 P4")
}
