package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

const (
	// promisedLatency is P3's limit, and stoppedDivisor makes its 20%.
	promisedLatency = 2 * time.Second
	stoppedDivisor  = 5
	// recoveryTimeout is how long a healed network may take before the run counts as stalled.
	recoveryTimeout = 60 * time.Second
	// rosterChangeTimeout exceeds the time of Depth blocks of a race.
	rosterChangeTimeout = 10 * time.Second
	// lostQuorumTime is how long a run goes on after its keys have cost it the quorum.
	lostQuorumTime    = 10 * time.Second
	longestDiskFreeze = 2 * time.Second
	chaosLoad         = 40
)

// chaos is one run under random faults.
type chaos struct {
	*Cluster
	SeedOptions
	endAt time.Duration
	// lastKeyLossAt is when a disk was last wiped or replaced by an old copy.
	lastKeyLossAt     time.Duration
	lastJoinOrLeaveAt time.Duration
	// forgotten has an entry for each undetected restore.
	forgotten []forgottenRange
	// faults is what run draws from.
	faults []func()
}

// runChaos draws from every fault of the fault model.
func runChaos(cluster *Cluster, options SeedOptions) { newChaos(cluster, options).run() }

func newChaos(cluster *Cluster, options SeedOptions) *chaos {
	c := &chaos{Cluster: cluster, SeedOptions: options}
	c.faults = []func(){
		c.partition, c.partition, c.flapPartition, c.degradeNetwork, c.heal, c.crashNodes, c.crashNodes, c.pauseTargets,
		c.freezeDisks, c.slowDownMachines, c.rollBackDisks, c.rollOutFaultyRelease, c.cutLinks,
	}
	if c.RosterChanges {
		c.faults = append(c.faults, c.addNode, c.addNode, c.drainNode, c.drainNode, c.loseDisks)
	}
	return c
}

// run injects random faults under load, then heals, after which every node must serve and every
// transfer get its answer, then checks P3's limit with a fifth of the validators stopped.
func (c *chaos) run() {
	if c.endAt = c.drawDuration(2*time.Second, 5*time.Second); c.RosterChanges {
		c.endAt *= 2
	}
	c.endAt += c.now
	c.setLoad(chaosLoad)
	c.repeat(forgeryInterval, c.sendForgery)
	c.checker.onRosterChanged = func(changes []chain.RosterChange) {
		if slices.ContainsFunc(changes, func(change chain.RosterChange) bool { return change.Kind == chain.Join || change.Kind == chain.Leave }) {
			c.lastJoinOrLeaveAt = c.now
		}
		c.schedule(0, c.keepFaultyMinority)
	}
	for c.runFor(c.drawDuration(0, time.Second)); c.now < c.endAt && c.checker.violation == nil; c.runFor(c.drawDuration(0, 600*time.Millisecond)) {
		c.faults[c.random.IntN(len(c.faults))]()
	}
	c.endFaults()
	healedAt := c.now
	c.awaitQueuedRosterChanges()
	c.runUntil(max(healedAt+recoveryTimeout-c.now, rosterChangeTimeout), func() error {
		if c.needsRecover() && c.now-healedAt > lostQuorumTime {
			return nil
		}
		return cmp.Or(c.findUnrecovered(healedAt), c.findOverdueEviction())
	})
	if c.needsRecover() {
		return
	}

	// P3 is promised with 80% of the roster up, at every depth and with racing proposers too.
	loadedAt, isPromised := c.now, c.countStoppable() >= 0
	c.runFor(500 * time.Millisecond)
	c.pauseNodes(c.countStoppable())
	c.runFor(500 * time.Millisecond)
	c.finishLoad(recoveryTimeout)
	if isPromised {
		c.checkPromisedLatency(loadedAt)
	}
}

// awaitQueuedRosterChanges runs while the roster's rate limit, which admits as little as one join or
// leave in Depth blocks, works off the requests. It returns once none has been accepted for
// rosterChangeTimeout, or once all nodes have recovered.
func (c *chaos) awaitQueuedRosterChanges() {
	healedAt, maxChangeCount := c.now, 3*len(c.nodes) // A node may join, rejoin and leave.
	c.runUntil(time.Duration(maxChangeCount+1)*rosterChangeTimeout, func() error {
		if c.now-max(c.lastJoinOrLeaveAt, healedAt) >= rosterChangeTimeout {
			return nil
		}
		return c.findUnrecovered(healedAt)
	})
}

// configureChaos shrinks the intervals, so that a run of seconds meets snapshots, evictions and a full
// chain. Infinitely fast machines meet other interleavings than real ones.
func configureChaos(config *clusterConfig, random *rand.Rand, options SeedOptions) {
	parameters := &config.parameters
	parameters.Depth = []uint64{6, 12, parameters.Depth, parameters.Depth}[random.IntN(4)]
	parameters.SnapshotInterval = parameters.SnapshotDelay() + 1
	if options.RosterChanges {
		parameters.EvictionTimeoutMs = 3000
	}
	config.hardware = Hardware{
		ValidatorsPerMachine: 1 + random.IntN(2), CostScale: []float64{0, 0.25, 1}[random.IntN(3)],
		ReceiveInterval: []time.Duration{1, 5, 10, 10}[random.IntN(4)] * time.Millisecond,
	}
}

// needsRecover reports whether lost keys have cost the next height its quorum, so that the chain
// must stall until an operator recovers it. canLose avoids that, except for roster changes that
// were undecided at a wipe, or were proposed before any proposer could know of it. If a later change
// removed the quorum, the engine caused the stall and the result is false.
func (c *chaos) needsRecover() bool {
	heightAtLoss := len(c.checker.accepted)
	for heightAtLoss > 0 && c.checker.blocks[c.checker.accepted[heightAtLoss-1].ID].proposedAt > c.lastKeyLossAt+maxDetectionTime {
		heightAtLoss--
	}
	return c.lacksQuorumOfKeys(c.checker.getRoster()) && c.lacksQuorumOfKeys(c.checker.rosters[heightAtLoss])
}

// lacksQuorumOfKeys reports whether too few keys of table's members at the next height still exist.
// The spare's key counts if a member's node stays under another key.
func (c *Cluster) lacksQuorumOfKeys(table *roster.Roster) bool {
	height := c.checker.acknowledgedHeight + 1
	members, keptCount := table.ListMembers(height), 0
	voters := members
	if spare, found := table.FindSpare(height); found && slices.ContainsFunc(members, c.hasReplacement) {
		voters = append(slices.Clip(members), table.GetMember(spare).Validator)
	}
	for _, voter := range voters {
		if n := c.nodesByID[voter.ID]; n != nil && (!n.hasLeft || slices.Contains(members, voter)) {
			keptCount++
		}
	}
	return keptCount < c.checker.getQuorumSize(len(members))
}

func (c *Cluster) hasReplacement(member chain.Validator) bool {
	return slices.ContainsFunc(c.nodes, func(n *node) bool { return n.name == member.Name && n.disk.id != member.ID && !n.mustDrain })
}

// countStoppable returns how many more members may stop with 80% of the roster still up. A member
// whose key is lost or whose node has left counts as stopped until it is evicted.
func (c *Cluster) countStoppable() int {
	members := c.checker.getRoster().ListMembers(c.checker.acknowledgedHeight + 1)
	count := len(members) / stoppedDivisor
	for _, member := range members {
		if n := c.nodesByID[member.ID]; n == nil || !n.isRunning() {
			count--
		}
	}
	return count
}

// findOverdueEviction returns an error while over a fifth of the roster is stopped and an eviction
// can still lower that share, so that P3 goes unchecked only in a roster at its minimum size.
func (c *Cluster) findOverdueEviction() error {
	size := c.checker.getRoster().GetSize(c.checker.acknowledgedHeight + 1)
	if c.countStoppable() < 0 && size > roster.MinSizeAfterEviction {
		return fmt.Errorf("over a fifth of the %d members are stopped and not evicted", size)
	}
	return nil
}

func (c *Cluster) checkPromisedLatency(since time.Duration) {
	for _, r := range c.clients.listRequests(since, c.now+1) {
		if r.rival == nil && !r.isNearKeyChange && r.latency > promisedLatency {
			c.checker.fail("P3: a conflict-free transfer, sent at %s, took %s with 80%% of the validators up\n%s", r.sentAt.Round(time.Millisecond), r.latency.Round(time.Millisecond), c.describeRequest(r))
			return
		}
	}
}

// undoLater schedules the end of a fault. endFaults ends those that are still in force.
func (c *chaos) undoLater(undo func()) {
	longest := []time.Duration{100 * time.Millisecond, time.Second, c.endAt}[c.random.IntN(3)]
	if delay := c.drawDuration(0, longest); c.now+delay < c.endAt {
		c.schedule(delay, undo)
	}
}

// drawTargets picks one node, a minority, or any number up to all.
func (c *chaos) drawTargets(faultName string) []*node {
	limit := []int{1, 1 + len(c.nodes)/3, len(c.nodes)}[c.random.IntN(3)]
	targets := c.drawNodes(1+c.random.IntN(limit), func(n *node) bool { return n.engine != nil })
	c.noteFault(faultName, targets...)
	return targets
}

func (c *chaos) partition() {
	c.drawPartition()
	c.undoLater(c.heal)
}

// drawPartition splits the nodes by site or at random, sometimes in one direction only.
func (c *Cluster) drawPartition() {
	bySite, sideCount, share := c.drawChance(0.3), 2+c.random.IntN(2), c.random.Float64()
	c.network.oneWay = c.drawChance(0.3)
	for _, n := range c.nodes {
		if n.side = 0; bySite {
			n.side = n.site % sideCount
		} else if c.drawChance(share) {
			n.side = 1 + c.random.IntN(sideCount-1)
		}
	}
	c.noteFault(fmt.Sprintf("partition, one-way %t, off side 0:", c.network.oneWay), slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.side == 0 })...)
}

func (c *chaos) flapPartition() {
	if c.partition(); c.drawChance(0.8) {
		c.undoLater(c.flapPartition)
	}
}

func (c *chaos) degradeNetwork() {
	c.network.loss, c.network.duplication = 0.3*c.random.Float64(), 0.2*c.random.Float64()
	c.network.jitter = c.drawDuration(0, 100*time.Millisecond)
	c.noteFault(fmt.Sprintf("network conditions %+v", c.network))
	c.undoLater(func() { c.network = conditions{} })
}

func (c *chaos) crashNodes() {
	for _, n := range c.drawTargets("crash") {
		n.crash()
		c.undoLater(n.start)
	}
}

func (c *chaos) pauseTargets() {
	for _, n := range c.drawTargets("pause") {
		n.paused = true
		c.undoLater(n.resume)
	}
}

func (c *chaos) slowDownMachines() {
	for _, n := range c.drawTargets("slow down") {
		n.machine.slowdown = 1 + 30*c.random.Float64()
		c.undoLater(func() { n.machine.slowdown = 1 })
	}
}

func (c *chaos) cutLinks() {
	for _, n := range c.drawTargets("cut some links of") {
		c.cutFromPeers(n, func(*node) bool { return c.drawChance(0.5) })
		c.undoLater(func() { n.degradation = degradation{} })
	}
}

func (c *chaos) addNode() {
	n := c.createNode()
	c.noteFault("add", n)
	n.side = c.nodes[c.random.IntN(len(c.nodes))].side
	n.start()
}

func (c *chaos) drainNode() {
	for _, n := range c.drawNodes(1, func(n *node) bool { return n.isRunning() && c.canLose(n) }) {
		n.drain()
	}
}

// endFaults heals everything. With a fixed roster, half of the runs then stop a fifth of the
// validators for good, whatever they have locked.
func (c *chaos) endFaults() {
	c.noteFault("end of the faults")
	c.heal()
	for _, n := range c.nodes {
		n.endDegradation()
	}
	if !c.RosterChanges && c.drawChance(0.5) {
		// Peers have yet to hear of a restored node, and may then expose it, which costs its key.
		restored := c.drawNodes(len(c.nodes), func(n *node) bool { return c.checker.forgetful[n.disk.id] })
		c.pauseNodes(c.countStoppable() - len(restored))
	}
}

// findUnrecovered describes what has not yet come back after the faults, if anything.
func (c *Cluster) findUnrecovered(healedAt time.Duration) error {
	for _, n := range c.nodes {
		if !n.paused && !n.hasLeft && (!n.isServing() || !n.status.Voting) {
			return fmt.Errorf("%s is %s at height %d (%s), voting: %t", n.name, n.status.Health, n.status.DurableHeight, n.status.Reason, n.status.Voting)
		}
	}
	members := c.checker.getRoster()
	for slot := range roster.Slot(members.SlotCount()) {
		if member := members.GetMember(slot); member.Until != roster.NoEnd && member.Until > c.checker.acknowledgedHeight {
			return fmt.Errorf("the departure of %s at height %d has not taken effect", member.Name, member.Until)
		}
	}
	return c.findOpenRequest(healedAt + 1)
}
