package audit

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
)

// While releases disagree on a block, the nodes on the faulty one are not up. Nothing tells the audit
// which those are, so the availability during such a stall is uncertain.

const maxBlockTimeRequests = 3

// recordDisagreement reports the first node that is stalled at an invalid block of each height.
func (a *auditor) recordDisagreement(node *auditedNode, status client.Status) {
	if found := status.Disagreement; found != nil && !a.disputedHeights[found.Height] {
		a.disputedHeights[found.Height] = true
		a.findings.recordViolation(checkDivergence, node.getLocation(found.Height),
			"the releases disagree: %s is stalled at block %d of %s, which it finds invalid", node.Name, found.Height, found.Proposer)
	}
}

// recordForgeries reports each forgery unless the chain is known to have another block at its height. A minority on a
// faulty release issues verdicts on forgeries too, and the others reject those blocks.
func (a *auditor) recordForgeries(node *auditedNode, status client.Status) {
	for _, forgery := range status.Forgeries {
		if acceptedID, isKnown := a.reference.getBlockID(forgery.Height); !isKnown || acceptedID == forgery.BlockID {
			a.findings.recordViolation(checkForgery, node.getLocation(forgery.Height),
				"%s finds the signature of transfer %s in block %d invalid, although three machines found it valid", node.Name, forgery.TransferID, forgery.Height)
		}
	}
}

// listDisputedSpans returns, for each height at which the audit or a command saw a disagreement, a span
// that encloses the stall. It adds an assumed outage of every node for each.
func (a *auditor) listDisputedSpans(ctx context.Context, timeline events.Timeline, log *answerLog) (map[uint64]*interval, error) {
	acceptedUnixMs := map[uint64]int64{}
	for _, event := range timeline {
		for _, height := range event.Heights {
			if event.Action == events.Disagree {
				a.disputedHeights[height], acceptedUnixMs[height] = true, max(acceptedUnixMs[height], event.AcceptedUnixMs)
			}
		}
	}
	splitSince := a.findSplitHeights(timeline)
	for height := range splitSince {
		a.disputedHeights[height] = true
	}
	spans := map[uint64]*interval{}
	if len(a.disputedHeights) == 0 {
		return spans, nil
	}
	for height := range a.disputedHeights {
		spans[height] = &interval{max(0, max(acceptedUnixMs[height], a.readBlockTime(ctx, height-1))-blockClockMarginMs), math.MaxInt64}
		// At most Depth blocks are undecided. If that block is pruned, the oldest stored one is a later bound.
		if unixMs := a.readBlockTime(ctx, max(height+a.genesis.Parameters.Depth+1, a.findOldestHeight())); unixMs != 0 {
			spans[height].endUnixMs = unixMs + blockClockMarginMs
		}
	}
	err := log.scanAnswers(func(answer answer) {
		for height, span := range spans {
			if answer.isFinal() && answer.Height >= height && answer.AnsweredUnixMilli > span.beginUnixMs {
				span.endUnixMs = min(span.endUnixMs, answer.AnsweredUnixMilli)
			}
		}
	})
	for height, unixMs := range splitSince {
		spans[height].beginUnixMs = min(spans[height].beginUnixMs, unixMs)
	}
	for name := range timeline.GetLastStates() {
		for _, span := range spans {
			a.outages.appendValue(outage{name, span.beginUnixMs, max(span.beginUnixMs, span.endUnixMs), true})
		}
	}
	return spans, err
}

// findSplitHeights returns the heights of the blocks that over a fifth of the roster rejected, and over a fifth did not.
// Whichever side is faulty, under 80% was up. A node remembers only its last rejection of each proposer, so the
// result has the time from which there may have been earlier ones: the earliest of findFirstRejection among the dissenters.
func (a *auditor) findSplitHeights(timeline events.Timeline) map[uint64]int64 {
	firstTimes, rosterSize := map[client.InvalidProposal]map[string]int64{}, 0
	addProcess := func(name string, process events.Process) {
		for _, proposal := range process.InvalidProposals {
			unixMs := findFirstRejection(process, proposal)
			proposal.FirstTimeUnixMs = 0 // It differs between the dissenters of one block.
			if firstTimes[proposal] == nil {
				firstTimes[proposal] = map[string]int64{}
			}
			firstTimes[proposal][name] = min(cmp.Or(firstTimes[proposal][name], unixMs), unixMs)
		}
	}
	for _, event := range timeline {
		for name, process := range event.Processes {
			addProcess(name, process)
		}
	}
	for name, view := range a.getViews() {
		addProcess(name, events.NewProcess(view.status))
		rosterSize = max(rosterSize, view.status.RosterSize)
	}
	splitSince := map[uint64]int64{}
	for proposal, dissenters := range firstTimes {
		// The roster may have changed since the block, and timeline lacks the members that no command has started.
		if inventory.IsRosterSplit(len(dissenters), rosterSize) || inventory.IsRosterSplit(len(dissenters), countMembersAt(timeline, proposal.TimeUnixMs)) {
			unixMs := slices.Min(slices.Collect(maps.Values(dissenters)))
			splitSince[proposal.Height] = min(cmp.Or(splitSince[proposal.Height], unixMs), unixMs)
		}
	}
	return splitSince
}

// findFirstRejection returns a lower bound on the times of proposal and of the rejected blocks that process no longer lists.
func findFirstRejection(process events.Process, proposal client.InvalidProposal) int64 {
	unixMs := proposal.TimeUnixMs
	for _, listed := range process.InvalidProposals {
		if listed.FirstTimeUnixMs == 0 { // The event was logged by release 3.
			return process.StartedUnixMs
		} else if listed.FirstTimeUnixMs < listed.TimeUnixMs {
			unixMs = min(unixMs, listed.FirstTimeUnixMs)
		}
	}
	return unixMs - blockClockMarginMs
}

func countMembersAt(timeline events.Timeline, unixMs int64) (memberCount int) {
	earlier := slices.DeleteFunc(slices.Clone(timeline), func(event events.Event) bool { return event.BeginUnixMs > unixMs })
	for _, state := range earlier.GetLastStates() {
		if state.Member {
			memberCount++
		}
	}
	return memberCount
}

// findOldestHeight returns the lowest height that readBlockTime can request.
func (a *auditor) findOldestHeight() uint64 {
	height := uint64(math.MaxUint64)
	for _, node := range a.listNodes() {
		if view := node.getView(); view.isAnswering() && !node.forked && view.status.AcceptedBlockID != "" {
			height = min(height, view.status.HistoryFromHeight)
		}
	}
	return height
}

// readBlockTime returns when the accepted block at height was proposed, or 0 if no node tells.
func (a *auditor) readBlockTime(ctx context.Context, height uint64) (unixMs int64) {
	requestCount := 0
	for _, node := range a.listNodes() {
		if view := node.getView(); !view.isAnswering() || node.forked || height < max(1, view.status.HistoryFromHeight) || height > view.height {
			continue
		}
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		block, err := node.api.GetBlock(requestContext, height)
		cancel()
		if requestCount++; err == nil || requestCount == maxBlockTimeRequests {
			return block.TimeUnixMs
		}
	}
	return 0
}

// isDisputed reports whether span overlaps a stall between disagreeing releases.
func (c *latencyCheck) isDisputed(span interval) bool {
	for _, disputed := range c.disputedSpans {
		if disputed.beginUnixMs <= span.endUnixMs && span.beginUnixMs <= disputed.endUnixMs {
			return true
		}
	}
	return false
}
