package peers

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/relay"
	"rowena.example/snownet/internal/protocol/step"
)

// relayMemory is how long a machine counts as a delegate after this node last gave it a range. It outlasts an idle interval.
const relayMemory = 2 * time.Second

// busyState is what the relay's trees know of one member's load.
type busyState struct {
	fullUntil, highUntil time.Duration
	isBusy, isLoaded     bool
}

// busyMembers are those that the relay's trees avoid.
type busyMembers struct {
	// states is indexed by slot, and may be shorter than the roster.
	states []busyState
	// delegateUntil has the machines to which this node has lately given a range.
	delegateUntil map[step.MachineID]time.Duration
	// hasChanged says that the topology predates states.
	hasChanged bool
	// isSaturated is the result of IsSaturated.
	isSaturated bool
}

func (b *busyMembers) getState(slot roster.Slot) busyState {
	if int(slot) < len(b.states) {
		return b.states[slot]
	}
	return busyState{}
}

// NoteDelegate records that this node has given the member in slot a range of the relay.
func (v *View) NoteDelegate(slot roster.Slot) {
	v.busy.delegateUntil[v.GetMachine(slot)] = v.step.Now + relayMemory
}

// updateBusyMembers avoids a member for BusyTime after it last published liveness.HighLoad. One that relays already is
// avoided only from liveness.FullLoad on, since that work is part of its load, and each change of a tree costs handshakes.
func (v *View) updateBusyMembers() {
	b, now := &v.busy, v.step.Now
	b.states = append(b.states, make([]busyState, len(v.live)-len(b.states))...)
	b.isSaturated = v.GetLoadShare(liveness.HighLoad) > minSaturatedShare
	maps.DeleteFunc(b.delegateUntil, func(_ step.MachineID, until time.Duration) bool { return until <= now })
	relays := slices.Collect(maps.Keys(b.delegateUntil))
	if v.GetLoadShare(liveness.HighLoad) > 0 {
		for _, slot := range v.topology.ListChunkRoots() {
			relays = append(relays, v.GetMachine(slot))
		}
	}
	for slot := range roster.Slot(len(v.live)) {
		state := &b.states[slot]
		if load := v.GetLoad(slot); v.live[slot] && load == liveness.FullLoad {
			state.fullUntil = now + v.step.Timing.BusyTime
		} else if v.live[slot] && load == liveness.HighLoad && !slices.Contains(relays, v.GetMachine(slot)) {
			state.highUntil = now + v.step.Timing.BusyTime
		}
		if isBusy, isLoaded := now < state.fullUntil, now < state.highUntil; isBusy != state.isBusy || isLoaded != state.isLoaded {
			state.isBusy, state.isLoaded, b.hasChanged = isBusy, isLoaded, true
		}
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
	slots := v.topology.ListRootPeers()
	// While chunks flow in every tree, the streams in use are open, and a delegate cannot predict the choices of its root.
	if tip := v.chain.GetTip(); tip.Block == nil || message.CountChunks(len(tip.Block.Bytes())) < relay.TreeCount {
		slots = append(slots, v.topology.ListChunkPeers()...)
	}
	for _, slot := range slots {
		v.step.Output.Messages = append(v.step.Output.Messages, step.Message{To: v.GetID(slot)})
	}
}
