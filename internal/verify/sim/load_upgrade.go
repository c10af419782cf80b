package sim

import (
	"slices"
	"time"
)

// The times of a restart count from its request, as measured on one-core machines with 10,000,000 accounts at 30,000 transfers/s.
const (
	launchDelay, restoreDelay, idleDelay = 1500 * time.Millisecond, 4500 * time.Millisecond, 6 * time.Second
	// startSlowdown is the effect of a starting process on the other validators of its machine.
	startSlowdown = 1.5
)

// upgradeInBatches restarts the validators into another build, one of each machine at a time. It is harsher than
// `snownet restart` under a high load, whose batches are half as large and spare the proposer's machine.
func (c *Cluster) upgradeInBatches() (undo func()) {
	const batchShare = 0.075
	turns, countsByMachine := map[*node]int{}, map[*machine]int{}
	for _, n := range c.nodes {
		turns[n] = (countsByMachine[n.machine] + int(n.machine.id)/siteCount) % c.hardware.ValidatorsPerMachine
		countsByMachine[n.machine]++
	}
	pending := slices.SortedStableFunc(slices.Values(c.nodes), func(a, b *node) int { return turns[a] - turns[b] })
	batchSize, hasEnded := max(1, int(batchShare*float64(len(c.nodes)))), false
	var restartBatch func()
	restartBatch = func() {
		if count := min(batchSize, len(pending)); !hasEnded && count > 0 {
			for _, n := range pending[:count] {
				n.upgradeSlowly()
			}
			pending = pending[count:]
			c.schedule(idleDelay, restartBatch)
		}
	}
	restartBatch()
	return func() { hasEnded = true }
}

// upgradeSlowly restarts the node into another build. Its start takes all the CPU time that its machine has left.
func (n *node) upgradeSlowly() {
	c := n.cluster
	setMachineLoad := func(slowdown, minBusyShare float64) {
		n.machine.slowdown = slowdown
		for _, other := range c.nodes {
			if other.machine == n.machine {
				other.degradation.minBusyShare = minBusyShare
			}
		}
	}
	if n.isRunning() {
		n.engine.BeginShutdown(n.readClock())
		n.step()
	}
	c.schedule(launchDelay, func() {
		if n.engine != nil {
			n.stop()
		}
		setMachineLoad(startSlowdown, 1)
	})
	c.schedule(restoreDelay, func() {
		for _, other := range c.nodes {
			delete(other.streamOpenAt, n)
		}
		n.buildNumber++
		n.start()
	})
	c.schedule(idleDelay, func() { setMachineLoad(1, 0) })
}
