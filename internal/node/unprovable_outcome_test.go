package node

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/wal"
)

// The outcome below the overdrafts is right, but its proof needs balances that no node can compute any more.
func TestUnprovableOutcomesOfRelease1AreReportedUntilTheyAreDiscarded(t *testing.T) {
	const overdraftHeight = 8
	network := newTestNetwork(t, 1)
	node, c := network.nodes[0], buildVersion1Chain(network, overdraftHeight, secondOverdraft)
	c.storeChain(node, 3)
	require.NoError(t, wal.NewClosedLog(vfs.OS{}, node.config.DataDirectory).WriteStage(wal.StageMigrating))
	report, err := MigrateDataDirectory(t.Context(), vfs.OS{}, node.config)
	require.NoError(t, err)
	require.Equal(t, []interval.Range{{First: 3, Last: overdraftHeight}}, report.UnprovenRanges)
	network.startNodes(node)
	c.expectAnswers(node, overdraftHeight+1)
	_, err = node.node.FindNonceUse(t.Context(), c.blocks[overdraftHeight-1].Transfers[0].NonceKey())
	require.ErrorIs(t, err, api.ErrUnavailable)
	require.ErrorContains(t, err, storage.ErrUnchecked.Error())
	hasWarning := func(status client.Status) bool {
		return strings.Contains(fmt.Sprint(status.Warnings), "'snownet discard 3-8'")
	}
	node.waitForStatus("it reports the heights", hasWarning)

	node.changeArchives(chain.RosterChange{Kind: chain.Discard, Heights: chain.HeightRange{First: 1, Last: overdraftHeight}})
	node.waitForStatus("its warning ends", func(status client.Status) bool { return !hasWarning(status) })
	_, err = node.node.FindNonceUse(t.Context(), c.blocks[overdraftHeight-1].Transfers[0].NonceKey())
	require.ErrorIs(t, err, api.ErrPruned)
	_, err = node.node.ReadBlock(t.Context(), overdraftHeight-1)
	require.ErrorIs(t, err, api.ErrPruned)
}

// The archive node's first check lacks the oldest blocks. It must check again once it has backfilled them.
func TestArchiveChecksTheVersion1BlocksThatItBackfillsLater(t *testing.T) {
	network := newTestNetwork(t, 4)
	archive, holder, c := network.nodes[0], network.nodes[3], buildVersion1Chain(network, 8, secondOverdraft)
	archive.config.Archive = true
	for index, firstHeight := range []uint64{20, 3, 3, 1} {
		c.storeChain(network.nodes[index], firstHeight)
	}
	network.startNodes(network.nodes[:3]...)
	history := archive.node.storage.History
	archive.waitForStatus("it stores unproven blocks", func(client.Status) bool { return history.HoldsHeight(3) })
	_, err := archive.node.ReadBlock(t.Context(), c.overdraftHeight)
	require.ErrorContains(t, err, storage.ErrUnchecked.Error())

	network.startNodes(holder)
	archive.waitForStatus("it has checked every block", func(client.Status) bool {
		return history.HoldsHeight(1) && len(history.ListUncheckedRanges()) == 0
	})
	c.expectAnswers(archive, 1)
}
