package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

const prunedChainFlags = "--transfers 100000 --accounts 1000 --retention 4MiB --snapshot-interval 65 --depth 8"

// waitForFirstBlock waits until a read of block 1 at the named node fails with code, or succeeds if code is "".
func (n *testNetwork) waitForFirstBlock(name, code string) {
	n.t.Helper()
	api := n.getClient(name)
	n.waitUntil(func() error {
		_, err := api.GetBlock(n.ctx, 1)
		require.False(n.t, code != client.CodePruned && client.HasCode(err, client.CodePruned), "block 1 is not discarded: %v", err)
		if code == "" && err == nil || client.HasCode(err, code) {
			return nil
		}
		return fmt.Errorf("expected the code %q for block 1 at %s, got: %w", code, name, err)
	})
}

func (n *testNetwork) waitForArchives(name string, expected ...string) {
	n.t.Helper()
	n.waitForStatus(name, fmt.Sprint("list the archives ", expected), func(status client.Status) bool {
		return slices.Equal(status.KnownArchives, expected) && len(status.ArchiveSet.Members) == len(expected)
	})
}

func TestLostBlocksAreUnavailableUntilTheyAreDiscarded(t *testing.T) {
	n := newNetwork(t)
	n.runCommand("generate --nodes 4 %s", prunedChainFlags)
	n.runCommand("up")
	n.waitForArchives("n1", "n0")
	n.startCommand("discard 2-1").expectExit(2, "FIRST-LAST")
	n.startCommand("discard 1 --force").expectExit(1, "n0 holds heights 1")
	n.runCommand("fault kill n0")
	n.waitForFirstBlock("n1", client.CodeUnavailable)
	n.startCommand("discard 1").expectExit(1, "n0 may hold heights 1")

	n.runCommand("fault wipe n0")
	n.runCommand("fault start n0")
	lost := n.waitForStatus("n0", "report the loss", func(status client.Status) bool { return len(status.LostRanges) > 0 }).LostRanges[0]
	n.waitForFirstBlock("n1", client.CodeUnavailable)
	n.runCommand("discard %d-%d", lost.First, lost.Last)
	n.waitForFirstBlock("n1", client.CodePruned)
	n.waitForArchives("n1", "n0")
	require.Empty(t, n.getReport().MissingHeights)
}

func TestOnlyArchiveOfAPrunedChainIsDrainedUnderLoad(t *testing.T) {
	n := newNetwork(t)
	n.runCommand("generate --nodes 5 %s", prunedChainFlags)
	n.runCommand("up")
	load := n.startLoad()
	n.runCommand("drain n0")
	load.finishLoad()
	require.Equal(t, []string{"n1"}, n.getStatus("n2").KnownArchives)
	n.waitForFirstBlock("n2", "")
	n.auditResults()
}

func TestNetworkWithoutArchivesDiscardsWhatExceedsItsRetention(t *testing.T) {
	n := newNetwork(t)
	n.runCommand("generate --nodes 3 --archive 0 %s", prunedChainFlags)
	n.runCommand("up")
	n.waitForFirstBlock("n1", client.CodePruned)
	n.runCommand("add --archive")
	n.waitForArchives("n1", "n3")
	require.False(t, n.getStatus("n1").ArchiveSet.IsDisabled)
}

func TestForcedResyncOfTheOnlyArchiveKeepsItsHistory(t *testing.T) {
	n := newNetwork(t)
	n.runCommand("generate --nodes 4 %s", prunedChainFlags)
	n.runCommand("up")
	before := n.getStatus("n0")
	n.runCommand("restart --resync --force n0")
	after := n.waitForStatus("n0", "vote and hold every block", func(status client.Status) bool { return status.Voting && status.HistoryFromHeight == 1 })
	require.NotEqual(t, before.ValidatorID, after.ValidatorID)
	require.NotEqual(t, before.Instance, after.Instance)
	n.waitForStatus("n1", "list only the new instance", func(status client.Status) bool {
		return slices.Equal(status.ArchiveSet.Members, []client.Archive{{Name: "n0", Instance: after.Instance}})
	})
	n.waitForFirstBlock("n1", "")
}
