package sim

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/internal/protocol/step"
)

// machine is one core. Its runnable processes take turns, and work delays whatever follows it.
type machine struct {
	*shard
	id step.MachineID
	// costScale multiplies unitCosts, and slowdown is a fault on top of that.
	costScale, slowdown float64
	// commitTime is a fault: each commit of any of the machine's validators occupies its disk for that long, until diskFreeAt.
	commitTime, diskFreeAt time.Duration
	// hypervisor is nil unless Hardware.HasHypervisor.
	hypervisor *hypervisor
	// busyUntil is when the core finishes the work that it has been charged for.
	busyUntil time.Duration
	// idleTime is the time before busyUntil in which the core had no work.
	idleTime time.Duration
	runQueue []*node
	// isDispatching says that runTurns is running or scheduled.
	isDispatching bool
	// isContended says that other processes are waiting during the current turn.
	isContended bool
	usage       usage
}

// usage is what one or more machines have done so far.
type usage struct {
	unitCounts [costKindCount]uint64
	busyTimes  [costKindCount]time.Duration
	pollTime   time.Duration

	sentMessageCount, sentByteCount, droppedDatagramCount uint64
}

func (c *Cluster) createMachine() *machine {
	m := &machine{shard: c.shard, id: step.MachineID(len(c.machines) + 1), slowdown: 1}
	m.costScale = c.hardware.CostScale * math.Pow(speedSpread, c.random.Float64()-0.5)
	if c.hardware.HasHypervisor {
		m.hypervisor = &hypervisor{random: rand.New(rand.NewPCG(c.seed, uint64(m.id)))}
	}
	if len(c.machineShards) > 0 {
		m.shard = c.machineShards[len(c.machines)%len(c.machineShards)]
	}
	c.machines = append(c.machines, m)
	return m
}

// getTime returns the time at which the work charged so far is done, and so its results take effect.
func (m *machine) getTime() time.Duration { return max(m.now, m.busyUntil) }

// chargeCost occupies the core with unitCount units of work.
func (m *machine) chargeCost(kind costKind, unitCount int) {
	m.usage.unitCounts[kind] += uint64(unitCount)
	if m.costScale == 0 || unitCount == 0 {
		return
	}
	if m.now > m.busyUntil {
		m.idleTime += m.now - m.busyUntil
		m.usage.pollTime += min(m.now-m.busyUntil, time.Duration(float64(idlePollTime)*m.costScale))
	}
	scale := m.costScale * m.slowdown
	if m.isContended {
		scale *= contentionFactor
	}
	duration := time.Duration(float64(unitCosts[kind].duration) * float64(unitCount) * scale)
	m.usage.busyTimes[kind] += duration
	m.busyUntil = m.getTime() + time.Duration(float64(duration)/(1-backgroundShare))
	if m.hypervisor != nil {
		m.busyUntil += m.hypervisor.drawStolenTime(m.now, duration)
	}
}

// wakeProcess queues n for a turn, unless it is queued already or paused.
func (m *machine) wakeProcess(n *node) {
	if n.isQueued || n.paused {
		return
	}
	n.isQueued, m.runQueue = true, append(m.runQueue, n)
	isIdle := m.busyUntil <= m.now
	m.chargeCost(wakeUpCost, 1)
	switch {
	case m.isDispatching:
	case isIdle:
		m.runTurns()
	default:
		m.scheduleTurn()
	}
}

func (m *machine) scheduleTurn() {
	m.isDispatching = true
	m.schedule(m.busyUntil-m.now, m.runTurns)
}

// runTurns gives the first queued process its turn, and the others theirs once the core is free.
func (m *machine) runTurns() {
	for m.isDispatching = true; len(m.runQueue) > 0; {
		n := m.runQueue[0]
		m.runQueue = slices.Delete(m.runQueue, 0, 1)
		m.isContended = len(m.runQueue) > 0
		if n.isQueued = n.runTurn(); n.isQueued {
			m.runQueue = append(m.runQueue, n)
		}
		if len(m.runQueue) > 0 && m.busyUntil > m.now {
			m.scheduleTurn()
			return
		}
	}
	m.isDispatching = false
}

// addUsage adds sign, which is 1 or -1, times other to u.
func (u *usage) addUsage(other *usage, sign int) {
	for kind := range costKindCount {
		u.unitCounts[kind] += uint64(sign) * other.unitCounts[kind]
		u.busyTimes[kind] += time.Duration(sign) * other.busyTimes[kind]
	}
	u.pollTime += time.Duration(sign) * other.pollTime
	u.sentMessageCount += uint64(sign) * other.sentMessageCount
	u.sentByteCount += uint64(sign) * other.sentByteCount
	u.droppedDatagramCount += uint64(sign) * other.droppedDatagramCount
}

// getBusyPercent returns how busy a machine with this usage over elapsed appears from outside.
func (u *usage) getBusyPercent(elapsed time.Duration) float64 {
	busyTime := u.pollTime
	for _, duration := range u.busyTimes {
		busyTime += duration
	}
	return 100 * min(1, backgroundShare+busyTime.Seconds()/elapsed.Seconds())
}
