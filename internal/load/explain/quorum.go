package explain

import (
	"cmp"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
)

// addUnloggedNodes returns timeline with a Ready event for each node whose creation it lacks, as
// after an attach or for a node that was started by hand.
func addUnloggedNodes(timeline events.Timeline, nodes []inventory.NodeStatus) (completed events.Timeline) {
	firstActions := map[string]events.Action{}
	for _, event := range slices.Backward(timeline) {
		for _, name := range event.Nodes {
			firstActions[name] = event.Action
		}
	}
	for _, node := range nodes {
		if first := firstActions[node.Name]; first == events.Create || first == events.Start || first == "" && !node.IsPresent() {
			continue
		}
		ready := events.Event{Action: events.Ready, Nodes: []string{node.Name}}
		if node.Unmanaged && node.Detail != nil {
			ready.BeginUnixMs, ready.EndUnixMs = node.Detail.StartedAtUnixMs, node.Detail.StartedAtUnixMs
		}
		completed = append(completed, ready)
	}
	return append(completed, timeline...)
}

// findLargestSide returns the side with the most running members, their number, and the roster's
// size. An evicted node counts only once it runs on that side.
func findLargestSide(nodes map[string]*events.NodeState, evicted map[string]bool) (side string, voterCount, rosterSize int) {
	counts := map[string]int{"": 0}
	for _, node := range nodes {
		if node.Member && isVoter(node, node.Side) {
			counts[node.Side]++
		}
	}
	side = slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b string) int { return counts[a] - counts[b] })
	for name, node := range nodes {
		if node.Member && (!evicted[name] || isVoter(node, side)) {
			rosterSize++
		}
	}
	return side, counts[side], rosterSize
}

func isVoter(node *events.NodeState, side string) bool {
	return node.Running && !node.Paused && node.Side == side
}

// measureQuorumLoss returns for how much of an interval no connected side of running members was a
// quorum. proposedUnixMs, unless 0, is the time of a block that was accepted by endUnixMs.
//
// Evictions are no events, so a member counts as evicted after the eviction timeout. An earlier
// eviction shows in a block that is proposed and accepted while the events imply no quorum. If they
// still imply none, it also shows in the roster that a serving quorum reports. Any other that would
// lower lossMs lies within searchSpan, and counts once loadEvictions has read it.
func (e *Explainer) measureQuorumLoss(beginUnixMs, proposedUnixMs, endUnixMs int64) (lossMs int64, searchSpan interval) {
	parameters := e.ledger.Genesis.Parameters
	absentMs, absentSince, evicted := map[string]int64{}, map[string]int64{}, map[string]bool{}
	// lastLossMs is the part of lossMs since the last quorum, which ended at lossBeginUnixMs.
	var lastLossMs, lossBeginUnixMs int64
	// refutedMs is the part of lastLossMs in which the voters were a quorum of the present roster.
	var refutedMs int64
	current := inventory.Inventory{Nodes: e.nodes, Theta: parameters.Theta}
	_, currentRosterSize := current.GetHead()
	isChanging, hasLaterEvent := false, false
	e.timeline.ScanPhases(events.LongestFaults, func(phase events.Phase) {
		if phase.BeginUnixMs > endUnixMs {
			isChanging, hasLaterEvent = isChanging || phase.Cause.BeginUnixMs <= endUnixMs, true
			return
		}
		phaseEndUnixMs := min(phase.EndUnixMs, endUnixMs)
		for name, sinceUnixMs := range absentSince {
			evicted[name] = evicted[name] || e.wasEvicted(name, interval{sinceUnixMs, phase.BeginUnixMs})
		}
		side, voterCount, rosterSize := findLargestSide(phase.Nodes, evicted)
		hasQuorum := rosterSize == 0 || current.IsQuorum(voterCount, rosterSize)
		for name, node := range phase.Nodes {
			if isVoter(node, side) {
				absentMs[name], evicted[name] = 0, false
				delete(absentSince, name)
				continue
			}
			if absentSince[name] = cmp.Or(absentSince[name], phase.BeginUnixMs); hasQuorum {
				absentMs[name] += phaseEndUnixMs - phase.BeginUnixMs
				evicted[name] = evicted[name] || absentMs[name] >= int64(parameters.EvictionTimeoutMs)
			}
		}
		if hasQuorum {
			lastLossMs, lossBeginUnixMs, refutedMs = 0, 0, 0
			return
		}
		if clear(absentMs); lossBeginUnixMs == 0 {
			lossBeginUnixMs = phase.Cause.EndUnixMs
		}
		overlapMs := max(0, phaseEndUnixMs-max(phase.BeginUnixMs, beginUnixMs))
		lossMs, lastLossMs = lossMs+overlapMs, lastLossMs+overlapMs
		if current.IsQuorum(voterCount, currentRosterSize) {
			refutedMs += overlapMs
		}
		for name, sinceUnixMs := range absentSince {
			if overlapMs > 0 && sinceUnixMs < phase.BeginUnixMs && phase.Nodes[name].Member && !evicted[name] {
				searchSpan = interval{min(cmp.Or(searchSpan.beginUnixMs, sinceUnixMs), sinceUnixMs), phase.BeginUnixMs}
			}
		}
	})
	if proposedUnixMs > lossBeginUnixMs && !isChanging {
		return lossMs - lastLossMs, searchSpan
	} else if !hasLaterEvent && current.HasServingQuorum() {
		return lossMs - refutedMs, searchSpan
	}
	return lossMs, searchSpan
}
