package peers

import (
	"cmp"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/step"
)

// maxBusyDivisor ends the avoidance once over a quarter of the members are busy. The few others could not relay for all.
const maxBusyDivisor = 4

// busyMembers are those that the relay's trees avoid.
type busyMembers struct {
	// Both are indexed by slot, and may be shorter than the roster.
	fullUntil []time.Duration
	isAvoided []bool
	// isSaturated is the result of IsSaturated.
	isSaturated bool
}

func (b *busyMembers) contains(slot roster.Slot) bool {
	return int(slot) < len(b.isAvoided) && b.isAvoided[slot]
}

// updateBusyMembers avoids a member for BusyTime after it last published liveness.FullLoad. Its load falls as soon
// as it relays nothing, and each change of a tree costs handshakes.
func (v *View) updateBusyMembers() {
	b, now, busyCount := &v.busy, v.step.Now, 0
	b.fullUntil = append(b.fullUntil, make([]time.Duration, len(v.live)-len(b.fullUntil))...)
	isAvoided := make([]bool, len(v.live))
	for slot := range roster.Slot(len(v.live)) {
		if v.live[slot] && v.GetLoad(slot) == liveness.FullLoad {
			b.fullUntil[slot] = now + v.step.Timing.BusyTime
		}
		if isAvoided[slot] = now < b.fullUntil[slot]; isAvoided[slot] {
			busyCount++
		}
	}
	b.isSaturated = v.GetLoadShare(liveness.HighLoad) > minSaturatedShare
	if busyCount == 0 || maxBusyDivisor*busyCount > len(v.population) {
		isAvoided = nil
	}
	if !slices.Equal(isAvoided, b.isAvoided) {
		b.isAvoided, v.isStale = isAvoided, true
	}
}

// hasHeavyRole reports whether the member in slot proposes, or collects for this site.
func (v *View) hasHeavyRole(slot roster.Slot) bool {
	return slices.Contains(v.roles.current.Proposers, slot) || slices.Contains(v.roles.current.Collectors, slot)
}

// ListOccupiedMachines returns the machines of this site that should get no further role: those that are busy, or
// have a root of the relay, a proposer or a collector.
func (v *View) ListOccupiedMachines() map[step.MachineID]bool {
	isOccupied := map[step.MachineID]bool{}
	for _, member := range v.topology.LocalSite {
		if member.IsBusy || v.isUnsuitable(member.Slot) || v.hasHeavyRole(member.Slot) {
			isOccupied[v.GetMachine(member.Slot)] = true
		}
	}
	for _, slot := range v.topology.ListLocalRoots() {
		isOccupied[v.GetMachine(slot)] = true
	}
	return isOccupied
}

// openChunkStreams keeps the streams of the trees that only large blocks use open, so that a sudden load waits for no handshake.
func (v *View) openChunkStreams() {
	v.streamsRefreshedAt = cmp.Or(v.streamsRefreshedAt, v.step.Now) // A starting node does not know the machines yet.
	if v.step.Now-v.streamsRefreshedAt < v.step.Timing.StreamRefreshInterval {
		return
	}
	v.streamsRefreshedAt = v.step.Now
	for _, slot := range slices.Concat(v.topology.ListRootPeers(), v.topology.ListChunkPeers()) {
		v.step.Output.Messages = append(v.step.Output.Messages, step.Message{To: v.GetID(slot)})
	}
}
