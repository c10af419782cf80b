package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestFormatSwitchUnderFaults(t *testing.T) {
	runSeeds(t, 30, SeedOptions{Family: "upgrade", MinNodes: 1, MaxNodes: 15})
	runSeeds(t, 15, SeedOptions{Family: "upgrade", MinNodes: 1, MaxNodes: 15, RosterChanges: true})
}

// upgradeAtUndecidedBlock upgrades seven validators at the instant at which lockCount of them have durably locked a
// chain.Format0 block with transfers, at most maxHolderCount hold it, and none has accepted it.
// It returns that block's history.
func upgradeAtUndecidedBlock(t *testing.T, seed uint64, lockCount, maxHolderCount int) (*Cluster, *blockHistory) {
	c, err := NewCluster(seed, 7, chain.DefaultParameters())
	require.NoError(t, err)
	c.format = chain.Format0
	c.startLoad(chaosLoad, time.Second)
	for endAt := c.now + 5*time.Second; c.runNextEvent(endAt); {
		for _, history := range c.checker.blocks {
			if len(history.lockers[0]) == lockCount && len(history.holders) <= maxHolderCount && len(history.acceptors) == 0 && len(history.block.Transfers) > 0 {
				for _, n := range c.nodes {
					if maxHolderCount < len(c.nodes) && !history.holders[n] {
						n.disk.records = n.disk.records[:n.disk.syncedCount] // A crash may keep an unsynced copy, which would add a holder.
					}
				}
				c.upgradeFormat()
				require.LessOrEqual(t, len(history.holders), maxHolderCount)
				return c, history
			}
		}
	}
	require.FailNow(t, "no undecided block had the expected number of locks")
	return nil, nil
}

func (c *Cluster) finishUpgrade(t *testing.T) {
	for _, n := range c.nodes {
		n.start()
	}
	c.runUntilRecovered(10 * time.Second)
	c.finishLoad(10 * time.Second)
	c.runUntil(10*time.Second, c.findUnfinishedUpgrade)
	require.NoError(t, c.checker.violation, c.describeState())
}

func TestBlockThatAQuorumLockedIsAcceptedInItsOldFormat(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		c, locked := upgradeAtUndecidedBlock(t, seed, 5, 7)
		// The quorum that starts first has as few lockers as possible.
		lockers := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !locked.lockers[0][n.disk.id] })
		for _, n := range c.nodes {
			if !slices.Contains(lockers[:2], n) {
				n.start()
			}
		}
		c.requireProgress(10, 20*time.Second)
		c.finishUpgrade(t)
		require.Equal(t, locked.block.ID, c.checker.accepted[locked.block.Height-1].ID, "seed %d", seed)
		require.Equal(t, chain.Format0, locked.block.Format)
	}
}

func TestLockerOfAnOldBlockFollowsASwitchAtTheSameHeight(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		c, locked := upgradeAtUndecidedBlock(t, seed, 1, 1)
		for _, n := range c.nodes {
			if !locked.holders[n] {
				n.start()
			}
		}
		c.requireProgress(10, 20*time.Second)
		c.finishUpgrade(t)
		require.Equal(t, chain.Format1, c.checker.accepted[locked.block.Height-1].Format, "seed %d", seed)
	}
}
