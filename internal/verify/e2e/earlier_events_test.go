package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/ledgerclient"
)

func TestAuditFailsAfterARecoveryThatDroppedAnAnsweredTransfer(t *testing.T) {
	n := startNetwork(t, 5, shortSchedule)
	n.waitForBlocks("n4", 1) // An empty disk is no survivor.
	n.runCommand("fault kill n4")
	n.runCommand("transfer --from 0 --to 1 --amount 1")
	n.runCommand("transfer --from 0 --to 1 --amount 2")
	n.runCommand("fault wipe n0 n1 n2 n3")
	n.runCommand("recover --yes")
	if output := n.startCommand("audit").expectExit(1).formatOutput(); !strings.Contains(output, "dropped_blocks") {
		t.Fatalf("expected a finding of the check dropped_blocks: %s", output)
	}
}

func TestSecondRecoveryCountsNoBlockThatTheFirstDropped(t *testing.T) {
	n := startNetwork(t, 2, shortSchedule)
	n.waitForBlocks("n1", 2)
	network, err := apply.OpenExecutor(n.directory)
	require.NoError(t, err)
	ledger, err := ledgerclient.New(network)
	require.NoError(t, err)
	ledger.AddPosition(client.Position{Height: 1_000_000, BlockID: strings.Repeat("1", 64)}) // The new chain cannot reach this height during the test.
	require.NoError(t, ledger.SavePosition(t.Context()))
	for range 2 {
		n.runCommand("down")
		n.runCommand("recover --yes --force")
	}
	timeline, err := network.ReadEvents()
	require.NoError(t, err)
	recoveries := slices.DeleteFunc(timeline, func(event events.Event) bool { return event.Action != events.Recover })
	require.Len(t, recoveries, 2)
	require.NotZero(t, recoveries[0].DroppedBlockCount)
	require.Zero(t, recoveries[1].DroppedBlockCount)
}

func TestRecoveryCountsNoBlockThatAnotherDirectorysRecoveryDropped(t *testing.T) {
	first, second := newNetwork(t), newNetwork(t)
	hostsPath, _ := first.startAgents("east")
	first.runCommand("up --hosts %s --nodes 2 --accounts %d %s", hostsPath, accountCount, shortSchedule)
	first.waitForBlocks("n1", 2)
	second.runCommand("attach %s", filepath.Join(first.directory, "operator.json"))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(second.directory)) })
	network, err := apply.OpenExecutor(first.directory)
	require.NoError(t, err)
	ledger, err := ledgerclient.New(network)
	require.NoError(t, err)
	_, err = ledger.OpenReader(t.Context())
	require.NoError(t, err)
	ledger.AddPosition(client.Position{Height: 1_000_000, BlockID: strings.Repeat("1", 64)}) // The new chain cannot reach this height during the test.
	require.NoError(t, ledger.SavePosition(t.Context()))
	for _, operator := range []*testNetwork{second, first} {
		operator.runCommand("down")
		operator.runCommand("recover --yes --force")
	}
	timeline, err := network.ReadEvents()
	require.NoError(t, err)
	recoveries := slices.DeleteFunc(timeline, func(event events.Event) bool { return event.Action != events.Recover })
	require.Len(t, recoveries, 1)
	require.Zero(t, recoveries[0].DroppedBlockCount)
}

func TestAuditJudgesAPartitionThatDownEnded(t *testing.T) {
	n := startNetwork(t, 5, shortSchedule)
	n.runCommand("fault partition n4")
	n.waitForStatus("n4", "stall", func(status client.Status) bool { return status.Health == client.HealthStalled })
	n.runCommand("down")
	n.runCommand("up")
	checkAudit(n.startCommand("audit"), "P2 P4")
}
