package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The witness receives nothing from soon after the snapshot, so only the restored disks held the later blocks.
func TestBlockLevelRestoreOfAQuorumAcceptsNoRivalWhileOneWitnessObjects(t *testing.T) {
	runScenario(t, 3, 5, func(t *testing.T, c *Cluster) {
		restored, witness := c.nodes[:4], c.nodes[4]
		var snapshots []*disk
		for _, n := range restored {
			snapshots = append(snapshots, n.disk.clone())
		}
		c.requireProgress(5, 5*time.Second)
		witness.degradation.cannotHear = map[*node]bool{}
		for _, n := range restored {
			witness.degradation.cannotHear[n] = true
		}
		c.requireProgress(20, 10*time.Second)
		for _, n := range restored {
			n.crash()
		}
		c.runFor(time.Second)
		acceptedHeight := restored[0].disk.acceptedHeight
		require.Less(t, witness.disk.acceptedHeight, min(acceptedHeight, snapshots[0].acceptedHeight+c.genesis.Parameters.Depth))

		for index, n := range restored {
			n.restoreUndetected(snapshots[index])
			n.start()
		}
		witness.degradation.cannotHear = nil
		for _, restarted := range [][]*node{nil, {witness}, c.nodes} {
			restartNodes(restarted)
			c.runFor(30 * time.Second)
			require.NoError(t, c.checker.violation)
			for _, n := range restored {
				require.False(t, n.status.Voting, n.name)
				require.Contains(t, n.status.Reason, "n4 remembers votes that this disk lacks")
			}
		}
	})
}

// The witness loses power less than receiptSyncInterval after the snapshots, and with it every later receipt.
func TestBlockLevelRestoreOfAQuorumIsReportedAfterItsWitnessLosesPower(t *testing.T) {
	runScenario(t, 1, 5, func(t *testing.T, c *Cluster) {
		restored, witness := c.nodes[:4], c.nodes[4]
		c.runInMilliseconds(t, func() bool { return witness.disk.receipts.synced != nil })
		var snapshots []*disk
		for _, n := range restored {
			snapshots = append(snapshots, n.disk.clone())
		}
		c.requireProgress(5, receiptSyncInterval/2)
		witness.kill()
		witness.disk.receipts.revertUnsynced(func() bool { return true })
		c.requireProgress(20, 10*time.Second)
		for _, n := range restored {
			n.crash()
		}
		c.runFor(time.Second)
		witness.start()
		for index, n := range restored {
			n.restoreUndetected(snapshots[index])
			n.start()
		}
		c.requireReportedFork(t)
	})
}

func TestStallReasonDoesNotCallUnverifiedPeersUnreachable(t *testing.T) {
	runScenario(t, 1, 10, func(t *testing.T, c *Cluster) {
		for _, n := range c.nodes {
			n.crash()
		}
		for index, n := range c.nodes[:8] {
			n.disk.isUnverified = index >= 4
			n.start()
		}
		c.runFor(10 * time.Second)
		require.Equal(t, "4 of 10 validators are reachable and ready to vote, and a quorum is 6", c.nodes[0].status.Reason)
		require.Contains(t, c.nodes[4].status.Reason, "do not answer (n8, n9)")
	})
}
