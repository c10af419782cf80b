package audit

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
)

// nodeStart is one start that a command recorded, or that polling saw.
type nodeStart struct {
	unixMs int64
	// acknowledgedHeight is the highest height in any read or answer that was received before unixMs.
	acknowledgedHeight uint64
}

// freshnessCheck checks P5: every read covers what any node acknowledged before the reading node's
// process started. Call recordAcknowledgement for all evidence, and then checkReads.
type freshnessCheck struct {
	findings *findings
	// starts is in order of time, and so is each node's list.
	starts       []*nodeStart
	startsByNode map[string][]*nodeStart
}

func newFreshnessCheck(timeline events.Timeline, views map[string]nodeView, findings *findings) *freshnessCheck {
	check := &freshnessCheck{findings: findings, startsByNode: map[string][]*nodeStart{}}
	timeline = slices.DeleteFunc(slices.Clone(timeline), func(event events.Event) bool { return event.Action != events.Start || event.Checkpoint })
	for name, view := range views {
		for _, unixMs := range view.startTimes {
			timeline = append(timeline, events.Event{BeginUnixMs: unixMs, Nodes: []string{name}})
		}
	}
	slices.SortStableFunc(timeline, func(x, y events.Event) int { return cmp.Compare(x.BeginUnixMs, y.BeginUnixMs) })
	for _, event := range timeline {
		start := &nodeStart{unixMs: event.BeginUnixMs}
		check.starts = append(check.starts, start)
		for _, name := range event.Nodes {
			check.startsByNode[name] = append(check.startsByNode[name], start)
		}
	}
	return check
}

// recordSilence records a request that failed with err, unless that is the node's own answer.
func (v *nodeView) recordSilence(sentUnixMs int64, err error) {
	if _, isAnswer := errors.AsType[*client.Error](err); !isAnswer {
		v.silence = interval{max(v.statusUnixMs, v.readUnixMs), sentUnixMs - 1}
	}
}

// recordStart runs before a status is stored, and adds to startTimes if it is a new process's. The
// node's clock may be wrong, so startedUnixMs counts only within the node's silence.
func (v *nodeView) recordStart(startedUnixMs int64) {
	silence := cmp.Or(v.silence, interval{beginUnixMs: max(v.statusUnixMs, v.readUnixMs)})
	if v.silence = (interval{}); startedUnixMs != v.status.StartedAtUnixMs && silence != (interval{}) {
		v.startTimes = append(slices.Clip(v.startTimes), max(silence.beginUnixMs, min(startedUnixMs, silence.endUnixMs)))
	}
}

// countStartsUntil returns the number of starts at or before unixMs.
func countStartsUntil(starts []*nodeStart, unixMs int64) int {
	return sort.Search(len(starts), func(index int) bool { return starts[index].unixMs > unixMs })
}

// recordAcknowledgement records that a client was told of height at unixMs.
func (c *freshnessCheck) recordAcknowledgement(unixMs int64, height uint64) {
	for _, start := range c.starts[countStartsUntil(c.starts, unixMs):] {
		if start.acknowledgedHeight >= height {
			return // So are the heights of all later starts.
		}
		start.acknowledgedHeight = height
	}
}

// checkReads checks every read, and returns their number. followUnixMs is when polling began, or 0
// without it: only polling sees a node's first read after a start.
func (c *freshnessCheck) checkReads(observations *spool[observation], followUnixMs int64) (readCount uint64, err error) {
	followedCount, lastStarts := 0, map[string]*nodeStart{}
	err = observations.scanValues(func(read observation) {
		if !read.IsRead {
			return
		}
		readCount++
		starts := c.startsByNode[read.Node]
		count := countStartsUntil(starts, read.SentUnixMs-1)
		if count == 0 || lastStarts[read.Node] == starts[count-1] {
			return // Later reads of one process are checked not to go back.
		}
		start := starts[count-1]
		if lastStarts[read.Node] = start; start.unixMs >= followUnixMs {
			followedCount++
		}
		if read.Height < start.acknowledgedHeight {
			c.findings.recordViolation(checkFirstRead, finding.Location{Time: time.UnixMilli(read.AnsweredUnixMs), Node: read.Node, Height: read.Height},
				"%s served a read at height %d, %d ms after its start, but height %d was acknowledged before that start",
				read.Node, read.Height, read.SentUnixMs-start.unixMs, start.acknowledgedHeight)
		}
	})
	if followUnixMs == 0 {
		c.findings.recordDetail(freshness, false, "only --follow sees the first reads after a start")
	} else {
		c.findings.recordDetail(freshness, readCount > 0, "%d reads, %d of them the first after a start", readCount, followedCount)
	}
	return readCount, err
}
