package explain

import (
	"fmt"
	"strings"

	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
)

// maxListedEvents bounds Explanation.Events. The latest are kept.
const maxListedEvents = 20

// aftermathMs is how long after its fault has ended a node may still delay a transfer, as when it
// takes back the proposer's role before it has caught up.
const aftermathMs = 1000

// minStallMs exceeds the interval between the blocks of a healthy chain under load, also in a race.
const minStallMs = 250

// faultSet is what the event log says about one interval.
type faultSet struct {
	// events are those in the interval, and the earlier ones whose faults last into it.
	events []Event
	// byNode describes each faulty node's first fault in the interval, such as "paused".
	byNode map[string]string
	// quorumLossMs is the time for which no connected side of running members was a quorum.
	quorumLossMs int64
}

// describeFault returns "" for a node that runs and is on the side of the quorum.
func describeFault(node *events.NodeState, largestSide string) string {
	switch {
	case node.Paused:
		return "paused"
	case !node.Running:
		return "stopped"
	case !node.Ready:
		return "starting"
	case node.Side != largestSide:
		return "cut off"
	case len(node.LinkFaults) > 0:
		return "on a degraded link"
	}
	return ""
}

func (e *Explainer) findFaults(beginUnixMs, endUnixMs int64) faultSet {
	faults := faultSet{byNode: map[string]string{}}
	// lastEventIndexes has each node's latest event among visited.
	var visited []Event
	lastEventIndexes, isListed := map[string]int{}, map[int]bool{}
	e.timeline.ScanPhases(events.LongestFaults, func(phase events.Phase) {
		if phase.BeginUnixMs > endUnixMs {
			return
		}
		cause := phase.Cause
		for _, name := range cause.Nodes {
			lastEventIndexes[name] = len(visited)
		}
		isListed[len(visited)] = phase.BeginUnixMs > beginUnixMs-aftermathMs && len(cause.Nodes) > 0
		visited = append(visited, Event{phase.BeginUnixMs, cause.Action, cause.Nodes, cause.Command})
		if phase.EndUnixMs <= beginUnixMs-aftermathMs {
			return
		}
		side, _, _ := findLargestSide(phase.Nodes, nil)
		for name, node := range phase.Nodes {
			fault := describeFault(node, side)
			if fault == "" || !node.Member {
				continue
			} else if phase.EndUnixMs <= beginUnixMs {
				fault += " until just before"
			}
			if earlier := faults.byNode[name]; earlier == "" || strings.HasPrefix(earlier, fault) {
				faults.byNode[name] = fault
			}
			isListed[lastEventIndexes[name]] = true
		}
	})
	for index, event := range visited {
		if isListed[index] {
			faults.events = append(faults.events, event)
		}
	}
	faults.events = faults.events[max(0, len(faults.events)-maxListedEvents):]
	return faults
}

// findCause names a fault only if it explains the longest stage. blocks end with the transfer's own.
func findCause(x *Explanation, blocks []Block, faults faultSet) Cause {
	longest := Stage{}
	for _, stage := range x.Stages {
		if stage.Name != StageHeld && stage.DurationMs >= longest.DurationMs {
			longest = stage
		}
	}
	proposer, gapMs := findFaultyProposer(blocks, faults)
	switch entryFault := faults.byNode[x.FirstNode]; {
	case longest.Name == StageSend:
		return Cause{CauseClient, "", fmt.Sprintf("the client sent it %.0f ms late", longest.DurationMs)}
	case faults.quorumLossMs > 0 && float64(faults.quorumLossMs) >= longest.DurationMs/2:
		return Cause{CauseNoQuorum, "", fmt.Sprintf("no quorum of validators was running and connected for %d ms", faults.quorumLossMs)}
	case proposer != "" && gapMs >= minStallMs && float64(gapMs) >= longest.DurationMs/2:
		return Cause{CauseProposer, proposer, fmt.Sprintf("the proposer %s was %s, and the chain had no new block for %d ms", proposer, faults.byNode[proposer], gapMs)}
	case x.FirstNode != x.Node && entryFault != "":
		return Cause{CauseEntryNode, x.FirstNode, fmt.Sprintf("its entry node %s was %s, so the client sent it again", x.FirstNode, entryFault)}
	case x.Status == results.Pending:
		return Cause{CauseUnknown, "", "it has no answer, and no recorded fault explains that"}
	case longest.Name == "":
		return Cause{CauseUnknown, "", "no recorded fault explains a delay"}
	}
	return Cause{CauseUnknown, "", fmt.Sprintf("no recorded fault explains a delay; the longest stage was %q", stageDescriptions[longest.Name])}
}

// findFaultyProposer returns the faulty proposer before or after whose block the chain paused longest, and that pause.
func findFaultyProposer(blocks []Block, faults faultSet) (name string, gapMs int64) {
	for index := 1; index < len(blocks); index++ {
		for _, block := range blocks[index-1 : index+1] {
			if gap := blocks[index].TimeUnixMs - blocks[index-1].TimeUnixMs; faults.byNode[block.Proposer] != "" && blocks[index-1].TimeUnixMs != 0 && gap > gapMs {
				name, gapMs = block.Proposer, gap
			}
		}
	}
	return name, gapMs
}
