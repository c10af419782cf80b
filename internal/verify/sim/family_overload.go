package sim

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// configureOverload puts each site's validators on one machine, on which each gets a quarter of a reference core.
func configureOverload(config *clusterConfig, _ *rand.Rand, _ SeedOptions) {
	perMachine := (config.nodeCount + siteCount - 1) / siteCount
	config.hardware = Hardware{ValidatorsPerMachine: perMachine, CostScale: 4 / float64(perMachine), ReceiveInterval: 10 * time.Millisecond}
	config.hasZipfAccounts = true
}

// watchDemotions fails the run if, while *isChecked, a node sees two proposers demoted within 5 s.
func (c *Cluster) watchDemotions(isChecked *bool) {
	const minInterval = 5 * time.Second
	counts, lastTimes := map[*node]uint64{}, map[*node]time.Duration{}
	c.repeat(superviseInterval, func() {
		for _, n := range c.nodes {
			for ; *isChecked && counts[n] < n.status.Counters.Demotions; counts[n]++ {
				if lastAt, found := lastTimes[n]; found && c.now-lastAt < minInterval {
					c.checker.fail("overload alone made %s demote two proposers within %s: %+v", n.name, (c.now - lastAt).Round(time.Millisecond), n.status.Demotions)
				}
				lastTimes[n] = c.now
			}
		}
	})
}

// runOverload adds bursts, stalls and slow machines to a steady load. The backlog must drain, and
// then the p99 must return to its earlier value, give or take the noise of a short window.
func runOverload(c *Cluster, _ SeedOptions) {
	const rate, window, backlogTimeout, settlingTime = 1000, 3 * time.Second, 30 * time.Second, 2 * time.Second
	var slowest *request
	measureP99 := func() float64 {
		start := c.now
		c.runFor(window)
		c.runUntil(backlogTimeout, func() error { return c.findOpenRequest(start + window) })
		requests := c.clients.listRequests(start, start+window)
		for index, r := range requests {
			if index == 0 || r.latency > slowest.latency {
				slowest = r
			}
		}
		return summarizeRequests(requests).ConflictFreeMs.P99
	}
	c.startLoad(rate, time.Second)
	earlierP99 := measureP99()
	options := LoadOptions{Rate: rate, BurstRate: 5000 + 15_000*c.random.Float64()}
	hasOnlyBursts := true
	c.watchDemotions(&hasOnlyBursts)
	for range 1 + c.random.IntN(2) {
		name := []string{"burst", "burst", "stall", "slow-machines", "three-way"}[c.random.IntN(5)]
		hasOnlyBursts = hasOnlyBursts && name == "burst"
		c.noteFault(fmt.Sprintf("%s, with a burst rate of %.0f", name, options.BurstRate))
		undo := loadFaults[name](c, &options)
		c.runFor(c.drawDuration(500*time.Millisecond, 4*time.Second))
		undo()
	}
	c.noteFault("end of the faults")
	c.runUntilRecovered(backlogTimeout)
	c.runFor(settlingTime)
	if p99, limit := measureP99(), 1.25*earlierP99+100; p99 > limit {
		c.checker.fail("the p99 is %.0f ms after the overload and was %.0f ms before, expected at most %.0f ms; the slowest was sent at %s\n%s",
			p99, earlierP99, limit, slowest.sentAt.Round(time.Millisecond), c.describeRequest(slowest))
	}
}
