package peers

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/liveness"
)

// A validator with a slow disk or core answers at once, but locks late. Every answer states its sender's greatest lock,
// so the node compares itself with the median peer, and a network that is slow everywhere has no degraded member.
// journal/slow-validators.md has the measurements.
const (
	// The median is that of the last lockReportCount answers, which is about one round.
	lockReportCount = 9
	// maxLockMarks caps lockLag.marks. Past it, newer heights are not marked.
	maxLockMarks = 32
	// Lateness decays at lockLatenessDecay, so a node may be late for a fifth of the time. It is degraded from
	// degradedLateness on, until all of that has decayed. That takes at most maxLockLateness/lockLatenessDecay.
	lockLatenessDecay                 = 0.25
	degradedLateness, maxLockLateness = 100 * time.Millisecond, time.Second
	// A node starts to publish its lateness only while few members are suspected or degraded: under a share that rises with the lateness
	// from minAbsentShare to maxAbsentShare. A backlog would otherwise end sampling, and then pass maxDegradedShare, at which nobody is avoided.
	minAbsentShare, maxAbsentShare = 0.06, 0.22
)

// lockMark says when the median peer was first known to have locked height.
type lockMark struct {
	height uint64
	at     time.Duration
}

// lockLag measures by how much the node's durable locks trail those of its peers.
type lockLag struct {
	// heights is a ring of the greatest locks in the last answers, of which there have been reportCount.
	heights     [lockReportCount]uint64
	reportCount int
	// marks has the heights above the node's own greatest lock, lowest first.
	marks                      []lockMark
	lateness, updatedAt, fitAt time.Duration
	// isLate is the node's own verdict, and isPublished says that its heartbeats carry it.
	isLate, isPublished bool
	// waitsForDisk says that the last late lock waited longer for its sync than for its verification.
	waitsForDisk bool
}

// NotePeerLock records the greatest height at which the sender of an answer has durably locked.
func (v *View) NotePeerLock(height uint64) {
	l := &v.lockLag
	l.heights[l.reportCount%lockReportCount] = height
	l.reportCount++
	sorted, markedHeight := l.heights, v.chain.BuildReport(false).GreatestHeight
	if len(l.marks) > 0 {
		markedHeight = max(markedHeight, l.marks[len(l.marks)-1].height)
	}
	if slices.Sort(sorted[:]); sorted[lockReportCount/2] > markedHeight && len(l.marks) < maxLockMarks {
		l.marks = append(l.marks, lockMark{sorted[lockReportCount/2], v.step.Now})
	}
}

// updateLockLag accumulates the time for which the median peer has had a lock that waits here for the node's own disk or
// core. A block that arrives late is the fault of its relay, unless the node lacks the CPU to read it. A node that is catching
// up keeps its verdict. It reports whether the node has just begun to publish that it is late.
func (v *View) updateLockLag(isFit bool) (isNews bool) {
	l, now, ownHeight := &v.lockLag, v.step.Now, v.chain.BuildReport(false).GreatestHeight
	elapsed, tolerance := now-l.updatedAt, v.getLockTolerance()
	l.updatedAt, l.marks = now, slices.DeleteFunc(l.marks, func(mark lockMark) bool { return mark.height <= ownHeight })
	if isFit {
		l.fitAt = now
	}
	if l.fitAt == 0 || now-l.fitAt > liveness.MinTimeout || !v.IsMember(ownHeight+1) {
		return false
	}
	var lag, verifyDelay time.Duration
	if index := slices.IndexFunc(v.chain.ListUndecided(), (*consensus.Node).IsVerifying); index >= 0 {
		verifyDelay = now - v.chain.ListUndecided()[index].ArrivedAt
	}
	syncDelay := v.chain.GetSyncDelay(now)
	if len(l.marks) > 0 {
		if lag = now - l.marks[0].at; v.table.GetOwnLoad() < liveness.HighLoad {
			lag = min(lag, verifyDelay+syncDelay)
		}
	}
	if lag > tolerance {
		l.lateness, l.waitsForDisk = min(l.lateness+min(elapsed, lag-tolerance), maxLockLateness), syncDelay > verifyDelay
	} else {
		l.lateness = max(l.lateness-time.Duration(lockLatenessDecay*float64(elapsed)), 0)
	}
	l.isLate = l.lateness >= degradedLateness || l.isLate && l.lateness > 0
	absentCount := max(v.spans[0].Size-v.spans[0].LiveCount, v.flaggedCount)
	allowedShare := minAbsentShare + (maxAbsentShare-minAbsentShare)*float64(l.lateness)/float64(maxLockLateness)
	isNews = l.isLate && !l.isPublished && float64(absentCount) < allowedShare*float64(v.spans[0].Size)
	l.isPublished = isNews || l.isLate && l.isPublished
	return isNews
}

// getLockTolerance returns by how much a lock may trail the median peer's. The spread of the locks grows with the distances
// and with the size of a block.
func (v *View) getLockTolerance() time.Duration {
	return max(v.GetUsualRoundTrip(), v.GetBlockInterval()) + v.step.Timing.LateBlockMargin
}

// LocksLate reports whether the node's disk or core has lately made it lock much later than its peers.
func (v *View) LocksLate() bool { return v.lockLag.isLate }
