package audit

import (
	"cmp"
	"time"

	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
)

// resumeTimeoutMs is how long a healed node may take to accept a block. It allows for a state sync.
const resumeTimeoutMs = 30_000

// stallEvidence is what was seen of one stall.
type stallEvidence struct {
	*stall
	// highestNode stated highestHeight, the highest on the stalled side, during the stall.
	highestNode   string
	highestHeight uint64
	// freshHeight is the lowest height of a transfer that was first sent after the stall began, or 0.
	freshHeight uint64
}

// partitionCheck checks P4. A stalled side may still accept the blocks that were proposed before
// the cut. There are at most Depth of those, and none holds a transfer that was sent after the cut.
type partitionCheck struct {
	findings *findings
	depth    uint64
	stalls   []*stallEvidence
	// linkFaultEnds has, by node, until when its last slow link or partial cut lasted.
	linkFaultEnds map[string]int64
}

func newPartitionCheck(timeline events.Timeline, stalls []*stall, depth uint64, findings *findings) *partitionCheck {
	check := &partitionCheck{findings: findings, depth: depth, linkFaultEnds: map[string]int64{}}
	timeline.ScanPhases(events.LongestFaults, func(current events.Phase) {
		for name, node := range current.Nodes {
			if len(node.LinkFaults) > 0 {
				check.linkFaultEnds[name] = current.EndUnixMs
			}
		}
	})
	for _, stall := range stalls {
		check.stalls = append(check.stalls, &stallEvidence{stall: stall})
	}
	for _, event := range timeline {
		if event.Action == events.Heal {
			for name, height := range event.Heights {
				check.recordHeight(name, event.BeginUnixMs, height)
			}
		}
	}
	return check
}

// recordHeight records that a node had accepted height at or before unixMs.
func (c *partitionCheck) recordHeight(node string, unixMs int64, height uint64) {
	for _, stall := range c.stalls {
		if unixMs >= stall.beginUnixMs && unixMs <= stall.endUnixMs && stall.nodes[node] && height >= stall.highestHeight {
			stall.highestNode, stall.highestHeight = node, height
		}
	}
}

func (c *partitionCheck) recordAnswer(answer answer) {
	if !answer.isFinal() || answer.AnsweredUnixMilli == 0 {
		return
	}
	c.recordHeight(answer.Node, answer.AnsweredUnixMilli+answer.getClockMargin(), answer.Height)
	if answer.Kind != results.KindFree || answer.Status != results.Accepted {
		return
	}
	for _, stall := range c.stalls {
		// A row at or below cutHeight repeats a transfer of an earlier replay.
		isNew := answer.isProbe || stall.hasCutHeight && answer.Height > stall.cutHeight
		if isNew && answer.SentUnixMilli >= stall.beginUnixMs {
			stall.freshHeight = min(cmp.Or(stall.freshHeight, answer.Height), answer.Height)
		}
	}
}

// checkStalls judges the evidence. views holds each node's last view. A stall that ended before
// loadBeginUnixMs needs no evidence, since none can be collected later.
func (c *partitionCheck) checkStalls(views map[string]nodeView, availability availability, loadBeginUnixMs int64) {
	checkedCount, resumedCount, missingCount := 0, 0, 0
	for _, stall := range c.stalls {
		location := finding.Location{Time: time.UnixMilli(stall.beginUnixMs), Node: stall.highestNode, Height: stall.highestHeight}
		if stall.highestNode == "" || !stall.hasCutHeight && stall.freshHeight == 0 {
			if stall.isPartition && stall.endUnixMs >= loadBeginUnixMs {
				missingCount++
				c.findings.recordMissingEvidence(checkStall, location,
					"a partition left a side of %d nodes without a quorum, and its heights are unknown: record heights in the partition and heal events, or use --follow", len(stall.nodes))
			}
			continue
		}
		checkedCount++
		switch {
		case stall.freshHeight != 0 && stall.highestHeight >= stall.freshHeight:
			c.findings.recordViolation(checkStall, location, "%s accepted height %d on a side of %d nodes without a quorum, and height %d holds a transfer sent after the cut",
				stall.highestNode, stall.highestHeight, len(stall.nodes), stall.freshHeight)
		case stall.hasCutHeight && stall.highestHeight > stall.cutHeight+c.depth:
			c.findings.recordViolation(checkStall, location, "%s accepted height %d on a side of %d nodes without a quorum, over %d blocks above height %d of the cut",
				stall.highestNode, stall.highestHeight, len(stall.nodes), c.depth, stall.cutHeight)
		case c.checkResumption(stall, views, availability):
			resumedCount++
		}
	}
	if checkedCount+missingCount == 0 {
		c.findings.recordDetail(partitioning, false, "no side without a quorum was observed")
	} else {
		c.findings.recordDetail(partitioning, true, "%d observed, %d of them seen to resume", checkedCount, resumedCount)
	}
}

// checkResumption reports whether every node of the stall that still answers has passed its height.
func (c *partitionCheck) checkResumption(stall *stallEvidence, views map[string]nodeView, availability availability) bool {
	advancedCount, behindCount := 0, 0
	for name := range stall.nodes {
		switch view := views[name]; {
		case !view.isAnswering():
		case view.height > stall.highestHeight:
			advancedCount++
		default:
			behindCount++
			recent := interval{view.statusUnixMs - resumeTimeoutMs, view.statusUnixMs}
			if max(c.getLastStallEnd(name), c.linkFaultEnds[name]) < recent.beginUnixMs && view.status.StartedAtUnixMs < recent.beginUnixMs && availability.coversInterval(recent) {
				c.findings.recordViolation(checkResumption, finding.Location{Node: name, Height: view.height}, "%s is still at height %d, %d s after its side regained a quorum",
					name, view.height, (view.statusUnixMs-stall.endUnixMs)/1000)
			}
		}
	}
	return advancedCount > 0 && behindCount == 0
}

// getLastStallEnd returns the end of the last stall that included node.
func (c *partitionCheck) getLastStallEnd(node string) (unixMs int64) {
	for _, stall := range c.stalls {
		if stall.nodes[node] {
			unixMs = max(unixMs, stall.endUnixMs)
		}
	}
	return unixMs
}
