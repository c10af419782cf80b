package sim

import (
	"math/rand/v2"
	"time"
)

// takeoverFaultCount faults fit within Timing.DemotionTime, so the validators' lists of demotions differ by their restarts.
const takeoverFaultCount = 8

func configureTakeovers(config *clusterConfig, random *rand.Rand, _ SeedOptions) {
	config.hardware = Hardware{ValidatorsPerMachine: 1 + random.IntN(2)}
	config.parameters.SignatureBudget = []int{config.parameters.SignatureBudget, 1, 5}[random.IntN(3)]
}

// runTakeovers pauses, kills or stops one validator after another under a low load, most of them proposers. P3 must hold throughout.
func runTakeovers(c *Cluster, _ SeedOptions) {
	c.startLoad([]float64{2, 8, 30}[c.random.IntN(3)], time.Second)
	for count := 0; count < takeoverFaultCount && !c.checker.isStopped(); count++ {
		proposer, other := c.findProposer(), c.nodes[c.random.IntN(len(c.nodes))]
		target := []*node{proposer, proposer, other}[c.random.IntN(3)]
		switch c.random.IntN(5) {
		case 0:
			c.noteFault("stop", target)
			target.engine.BeginShutdown(target.readClock())
			target.step()
			for target.engine != nil && !c.checker.isStopped() {
				c.runFor(superviseInterval)
			}
		case 1, 2:
			c.noteFault("kill", target)
			target.kill()
		default:
			c.noteFault("pause", target)
			target.paused = true
		}
		c.runFor(c.drawDuration(100*time.Millisecond, 3*time.Second))
		c.noteFault("resume", target)
		target.resume()
		target.start()
		c.runUntilRecovered(recoveryTimeout)
		c.runFor(c.drawDuration(0, 2*time.Second))
	}
	c.finishLoad(recoveryTimeout)
	c.checkPromisedLatency(0)
}
