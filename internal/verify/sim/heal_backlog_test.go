package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/protocol/mempool"
)

// The clients of a site that was cut off send their backlog at the heal. Only later transfers are judged.
func TestP3BesideTheBacklogOfAHealedSite(t *testing.T) {
	t.Parallel()
	const transferRate, backlogSize, seedCount = 3000, 30_000, 10
	knownissue.ExpectFailure(t, "late-beside-healed-backlog", findViolatingSeed(seedCount, func(seed uint64) error {
		findLateTransfer := func(backlogCount int) error {
			config := newReferenceConfig(seed, 36)
			config.hasZipfAccounts, config.verifyMode = true, chain.VerifyShared
			config.hardware.ValidatorsPerMachine, config.hardware.CostScale = 4, 2
			c, err := newCluster(config)
			require.NoError(t, err)
			c.startLoad(2*transferRate/3, 2*time.Second)
			cutSite := (c.findProposer().site + 1) % siteCount
			for _, n := range c.nodes {
				if n.site == cutSite {
					n.side = 1
				}
			}
			c.runFor(3 * time.Second)
			c.setLoad(0)
			c.runFor(mempool.OverdueAge)
			for range backlogCount {
				c.createRequest(c.clients.drawPayment(c.clients.drawAccount(), 1)).sentAt = c.now - mempool.OverdueAge
			}
			c.joinSides()
			healedAt := c.now
			c.setLoad(transferRate)
			c.runFor(3 * time.Second)
			return c.findLateTransfer(t, healedAt)
		}
		if violation := findLateTransfer(backlogSize); violation != nil && findLateTransfer(0) == nil {
			return violation
		}
		return nil
	}))
}
