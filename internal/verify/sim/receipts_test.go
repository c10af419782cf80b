package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAStopKeepsTheLatestReceipts(t *testing.T) {
	runScenario(t, 1, 5, func(t *testing.T, c *Cluster) {
		n := c.nodes[0]
		c.runInMilliseconds(t, func() bool { return n.disk.receipts.synced != nil })
		require.GreaterOrEqual(t, c.now, receiptSyncInterval)
		synced := n.disk.receipts.synced
		c.runFor(receiptSyncInterval - time.Second)
		c.runInMilliseconds(t, func() bool { return n.engine.ListReceipts()[1] != n.disk.receipts.written[1] })
		latest := n.engine.ListReceipts()

		n.kill()
		require.NotEqual(t, latest, n.disk.receipts.written)
		require.NotEqual(t, synced, n.disk.receipts.written)
		require.Equal(t, synced, n.disk.clone().receipts.written)
		n.disk.receipts.revertUnsynced(func() bool { return true })
		require.Equal(t, synced, n.disk.receipts.written)

		n.start()
		c.runFor(time.Second)
		latest = n.engine.ListReceipts()
		n.stop()
		require.Equal(t, receiptFile{latest, latest}, n.disk.receipts)
	})
}
