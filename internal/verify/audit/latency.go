package audit

import (
	"cmp"
	"fmt"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/results"
)

const latencyLimit = 2 * time.Second

// LatencyCoverage divides the answers by what P3 could say about them.
type LatencyCoverage struct {
	// CheckedCount conflict-free transfers were in time, or are violations.
	CheckedCount uint64 `json:"checked_count"`
	SlowestMs    int64  `json:"slowest_ms"`
	// ConflictCount is the same for the members of conflict groups, and for retries.
	ConflictCount     uint64 `json:"conflict_count"`
	SlowestConflictMs int64  `json:"slowest_conflict_ms"`
	// ExemptCount answers of either kind were late or pending because of a fault, and
	// UnexplainedCount for no known reason.
	ExemptCount      uint64 `json:"exempt_count"`
	UnexplainedCount uint64 `json:"unexplained_count"`
}

// latencyCheck checks P3, and that conflict groups are answered.
type latencyCheck struct {
	findings     *findings
	log          *answerLog
	availability availabilityBounds
	// disputedSpans is the result of listDisputedSpans.
	disputedSpans map[uint64]*interval

	coverage LatencyCoverage
	// backlog's answers count as exempt until recordSummary has judged them.
	backlog backlog
	// The late or pending answers that are neither violations nor exempt, by cause.
	untimed, abandoned, disputed, uncertain, overdue, lateConflicts answerTally
}

// getWait returns the span from a timed answer's scheduled time until the client stopped waiting.
func (c *latencyCheck) getWait(answer answer) interval {
	switch {
	case answer.Status == results.Pending && answer.isProbe:
		return interval{answer.SentUnixMilli, answer.SentUnixMilli + answer.Latency.Milliseconds()}
	case answer.Status == results.Pending:
		return interval{answer.SentUnixMilli, cmp.Or(answer.AbandonedUnixMilli, c.log.lastUnixMs)}
	case answer.AnsweredUnixMilli != 0:
		return interval{answer.AnsweredUnixMilli - answer.Latency.Milliseconds(), answer.AnsweredUnixMilli}
	}
	return interval{answer.SentUnixMilli, answer.SentUnixMilli + answer.Latency.Milliseconds()}
}

func (c *latencyCheck) checkAnswer(answer answer) {
	if answer.Kind == results.KindFree && answer.Reason == client.ReasonNonceExpired {
		c.findings.recordViolation(checkExpiredNonce, answer.getLocation(), "%s has no conflict, and %s rejected it with %s", answer.formatLabel(), answer.Node, answer.Reason)
	}
	isPending := answer.Status == results.Pending
	if !isPending && answer.Latency <= latencyLimit {
		c.countAnswer(answer)
		return
	}
	if answer.SentUnixMilli == 0 && answer.AnsweredUnixMilli == 0 {
		c.checkUntimedAnswer(answer)
		return
	}
	wait := c.getWait(answer)
	longestWait := wait
	if isPending && !answer.isProbe && answer.AbandonedUnixMilli == 0 {
		longestWait.endUnixMs = max(wait.endUnixMs, c.log.modifiedUnixMs)
	}
	switch limit := (interval{wait.beginUnixMs, wait.beginUnixMs + latencyLimit.Milliseconds()}); {
	case c.availability.explainsDelay(limit) && !isPending:
		c.backlog.addAnswer(c.availability.certain, answer, wait)
		c.coverage.ExemptCount++
	case c.availability.explainsDelay(limit) && c.availability.certain.exceedsBacklogTime(longestWait):
		c.overdue.addAnswer(answer)
	case c.availability.explainsDelay(limit):
		c.coverage.ExemptCount++
	case c.isDisputed(limit):
		c.disputed.addAnswer(answer)
	case !c.availability.certain.coversInterval(limit):
		c.uncertain.addAnswer(answer)
	case isPending && wait.endUnixMs < limit.endUnixMs:
		c.abandoned.addAnswer(answer)
	default:
		c.recordLateAnswer(answer, c.availability.certain.exceedsBacklogTime(wait))
	}
}

// checkUntimedAnswer judges a late or pending row that has no send time.
func (c *latencyCheck) checkUntimedAnswer(answer answer) {
	switch {
	case c.log.hasTimes:
		c.abandoned.addAnswer(answer) // It was never sent.
	case c.availability.certain.isUninterrupted():
		c.recordLateAnswer(answer, answer.Latency.Milliseconds() > resumeTimeoutMs)
	default:
		c.untimed.addAnswer(answer)
	}
}

// recordLateAnswer records a late or pending answer for which the network was certainly available.
// P3 sets no limit for a conflict, so that is a violation only if it isOverdue.
func (c *latencyCheck) recordLateAnswer(answer answer, isOverdue bool) {
	c.countAnswer(answer)
	description := fmt.Sprintf("took %d ms, to height %d at %s", answer.Latency.Milliseconds(), answer.Height, answer.Node)
	if answer.Status == results.Pending {
		description = "stayed pending"
	}
	switch {
	case c.log.isConflictFree(answer):
		c.findings.recordViolation(checkLatencyLimit, answer.getLocation(), "%s %s", answer.formatLabel(), description)
	case isOverdue:
		c.findings.recordViolation(checkConflictLatency, answer.getLocation(), "%s is a conflict or a retry, and %s; expected an answer within %d s",
			answer.formatLabel(), description, resumeTimeoutMs/1000)
	default:
		c.lateConflicts.addAnswer(answer)
	}
}

func (c *latencyCheck) countAnswer(answer answer) {
	count, slowestMs := &c.coverage.ConflictCount, &c.coverage.SlowestConflictMs
	if c.log.isConflictFree(answer) {
		count, slowestMs = &c.coverage.CheckedCount, &c.coverage.SlowestMs
	}
	if answer.Status != results.Pruned {
		*count, *slowestMs = *count+1, max(*slowestMs, answer.Latency.Milliseconds())
	}
}

func (c *latencyCheck) recordSummary() LatencyCoverage {
	overdue := c.backlog.tallyOverdue(c.availability.certain)
	c.coverage.ExemptCount -= overdue.count
	c.overdue.addTally(overdue)
	recordTally := func(tally answerTally, check check, format string, arguments ...any) {
		c.coverage.UnexplainedCount += tally.count
		tally.recordMissingEvidence(c.findings, check, fmt.Sprintf(format, arguments...))
	}
	recordTally(c.untimed, checkLatencyLimit, "transfers were late or pending, and without sent_unix_ms it is unknown whether %d%% of the nodes were up", minUpPercent)
	recordTally(c.abandoned, checkLatencyLimit, "transfers are pending, and the client did not send them or did not wait for %s", latencyLimit)
	recordTally(c.disputed, checkLatencyLimit, "transfers were late or pending while releases disagreed on a block, and nodes on a faulty release do not count as up")
	recordTally(c.uncertain, checkLatencyLimit, "transfers were late or pending while it is unknown whether %d%% of the roster was up; --follow times crashes and starts", minUpPercent)
	recordTally(c.overdue, checkLatencyLimit, "transfers were sent during a fault, and still had no answer over %d s after it had ended", resumeTimeoutMs/1000)
	recordTally(c.lateConflicts, checkConflictLatency, "conflicting or repeated transfers had no answer within %s, and no fault explains that", latencyLimit)
	coverage := c.coverage
	detail := fmt.Sprintf("%d transfers, the slowest in %d ms", coverage.CheckedCount, coverage.SlowestMs)
	if coverage.CheckedCount == 0 {
		detail = fmt.Sprintf("no conflict-free transfer was recorded while %d%% of the nodes were known to be up and connected", minUpPercent)
	}
	if coverage.ConflictCount > 0 {
		detail += fmt.Sprintf("; %d with a conflict, the slowest in %d ms", coverage.ConflictCount, coverage.SlowestConflictMs)
	}
	if coverage.ExemptCount > 0 {
		detail += fmt.Sprintf("; %d others were late with under %d%% of the nodes up and connected", coverage.ExemptCount, minUpPercent)
	}
	c.findings.recordDetail(latency, coverage.CheckedCount > 0, "%s", detail)
	return coverage
}
