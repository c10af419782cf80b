package replay

import (
	"cmp"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
)

// maxBufferedRows bounds the rows that wait for an earlier one before they are written. Past it,
// the oldest is skipped, and is written out of order when it ends.
const maxBufferedRows = 250_000

// trackedRow is a row from its planning until it is written.
type trackedRow struct {
	results.Row
	jobID uint64
	dueAt time.Duration
	group *rowGroup
	// ownGroup is the memory of the group that begins with this row.
	ownGroup rowGroup
	// link leads to the generator that is responsible for the row.
	link *link
	// wasReassigned means that an earlier generator may have sent the row as well.
	wasReassigned bool
	// knownHeight is the greatest height in any answer when the row was planned. A decision at or
	// below it was caused by an earlier submission.
	knownHeight uint64
	hasEnded    bool
	isSkipped   bool
}

// getSendTime returns the row's scheduled time, after any hold.
func (r *trackedRow) getSendTime() time.Duration { return r.dueAt + r.Held }

// hasNewNonce reports whether this run gave a trace's row an unused nonce. Such a row is new even
// if its height is low, as it is after a recovery has dropped blocks.
func (t *tracker) hasNewNonce(row *trackedRow) bool {
	return !t.isResumed && row.Expected.NonceSource == results.NonceFromReplay && row.Expected.Outcome != results.ExpectUsedNonce
}

// rowGroup is the rows in flight that share a nonce, or the two sides of an overdraft. It is a
// conflict group, and has an id, once it holds two different payments.
type rowGroup struct {
	id              uint64
	kind            results.Kind
	first           *trackedRow
	unansweredCount int
	// rivals holds the payments other than first's.
	rivals map[chain.Payment]bool
	// winner is the first answered row that used the nonce, or that was accepted in an overdraft.
	winner *trackedRow
	// namedWinnerID is the winner according to a rejected member.
	namedWinnerID string
	// latency is the greatest of the members', or unmeasured.
	latency                      time.Duration
	hasPending, hasUnknownResult bool
}

// tracker classifies the rows in flight, checks their answers, and writes them in schedule order.
type tracker struct {
	genesisHash chain.Hash
	// isGenerated is set if the load guarantees the outcome of each kind of row.
	isGenerated bool
	timeZero    time.Time
	// startHeight is the accepted height before the run, and answeredHeight the greatest since.
	startHeight, answeredHeight uint64
	// firstStartHeight is the height of the replayStart, which differs from startHeight if isResumed.
	firstStartHeight uint64
	// unwrittenPosition names the chain of firstStartHeight, until a line has it.
	unwrittenPosition client.Position
	isResumed         bool
	// reference is the manifest's.
	reference     uint64
	observeAnswer func(*results.Row)
	// scheduledRowCount is 0 for a generated load, whose lines record the number of rows planned so far.
	scheduledRowCount uint64
	// withheldRowCount is the number of last planned rows that stay unwritten. It is 1 while a generated load
	// runs, so that the file of a killed one has fewer lines than its scheduled_rows at any rate.
	withheldRowCount int
	// gate is nil unless the replay is ordered and its generators run.
	gate *dependencyGate
	// writer is nil without a results file. After writeErr, nothing more is written.
	writer   *results.BackgroundWriter
	writeErr error
	*statistics

	nextJobID, groupCount uint64
	unanswered            rowTable
	// nonceGroups stays empty for a generated load, in which only the rows of one step share a nonce.
	nonceGroups map[chain.NonceKey]*rowGroup
	buffered    []*trackedRow
	// undecided has the payments that a generator had sent, without an answer, when it closed.
	undecided []chain.Payment

	// suspicions, by sender, and foreignWinners, which took nonces of the load, serve interference.go.
	suspicions     map[suspicionKey]*suspicion
	foreignWinners map[chain.Payment]bool
}

func newTracker(genesisHash chain.Hash, source load, startHeight uint64, writer *results.BackgroundWriter) *tracker {
	_, isGenerated := source.(*generatedLoad)
	return &tracker{
		genesisHash: genesisHash, isGenerated: isGenerated, observeAnswer: source.observeAnswer, writer: writer,
		firstStartHeight: startHeight, startHeight: startHeight, answeredHeight: startHeight, statistics: newStatistics(),
		nonceGroups: map[chain.NonceKey]*rowGroup{},
		suspicions:  map[suspicionKey]*suspicion{}, foreignWinners: map[chain.Payment]bool{},
	}
}

// addStep registers the rows of next, and passes each to send.
func (t *tracker) addStep(next step, send func(*trackedRow)) {
	var group *rowGroup
	for _, planned := range next.rows {
		row := &trackedRow{
			Row:   results.Row{Index: planned.index, Payment: planned.payment, Status: results.Pending, Kind: results.KindFree, Labels: planned.labels, Expected: planned.expected},
			jobID: t.nextJobID, dueAt: next.dueAt, knownHeight: t.answeredHeight,
		}
		kind := results.KindOverdraft
		if !next.isOverdraft {
			kind = results.KindNonceConflict
		}
		if !next.isOverdraft && !t.isGenerated {
			group = t.nonceGroups[row.NonceKey()]
		}
		if group == nil {
			group, row.ownGroup = &row.ownGroup, rowGroup{first: row, latency: unmeasured}
			if !t.isGenerated {
				t.nonceGroups[row.NonceKey()] = group
			}
		} else {
			t.classifyRow(row, group, kind)
		}
		row.group = group
		group.unansweredCount++
		t.unanswered.addRow(row)
		t.buffered = append(t.buffered, row)
		t.recordPlanned(row.dueAt)
		send(row)
		t.nextJobID++
	}
}

// classifyRow makes row a retry, or a member of a conflict of the given kind.
func (t *tracker) classifyRow(row *trackedRow, group *rowGroup, kind results.Kind) {
	if row.Payment == group.first.Payment || group.rivals[row.Payment] {
		row.Kind = results.KindRetry
		return
	}
	if group.id == 0 {
		t.groupCount++
		group.id, group.kind, group.rivals = t.groupCount, kind, map[chain.Payment]bool{}
		if !group.first.hasEnded {
			group.first.Kind, group.first.Group = kind, group.id
		}
	}
	row.Kind, row.Group, group.rivals[row.Payment] = kind, group.id, true
}

// endJobs applies the outcomes of one exchange.
func (t *tracker) endJobs(delivered delivery) {
	for _, result := range delivered.outcomes {
		row := t.unanswered.findRow(result.JobID)
		if row == nil {
			continue // Another generator has reported on this reassigned row.
		}
		// The recorded interval contains the true one, whatever the generator's clock offset is.
		row.SentUnixMilli = t.timeZero.Add(result.SentAt).UnixMilli()
		if row.wasReassigned {
			row.SentUnixMilli = t.timeZero.Add(row.getSendTime()).UnixMilli()
		}
		if row.AttemptCount, row.FirstNode = result.AttemptCount, result.FirstNode; row.FirstNode != "" {
			row.ResentUnixMilli = t.timeZero.Add(result.ResentAt).UnixMilli()
		}
		t.recordSendLag(result.SentAt - row.getSendTime())
		if result.Result.Status != "" {
			row.AnsweredUnixMilli = t.timeZero.Add(result.AnsweredAt + delivered.maxClockOffset).UnixMilli()
			t.applyAnswer(row, result)
		} else if result.Refusal != "" {
			t.recordViolation(row, "%s refused it: %s", result.Node, result.Refusal)
		} else if result.Result.Reason == client.CodeKeyReplaced {
			row.Reason, row.AbandonedUnixMilli = client.CodeKeyReplaced, t.timeZero.Add(result.AnsweredAt).UnixMilli()
			t.summary.replacedKeyCount++
		} else {
			t.undecided, row.AbandonedUnixMilli = append(t.undecided, row.Payment), t.timeZero.Add(result.AnsweredAt).UnixMilli()
		}
		if t.endRow(row); t.gate != nil {
			t.gate.endRow(row)
		}
	}
	t.writeEndedRows()
}

// endUnanswered ends every remaining row as pending.
func (t *tracker) endUnanswered() {
	for _, row := range t.unanswered.listRows() {
		row.AbandonedUnixMilli = time.Now().UnixMilli()
		t.endRow(row)
	}
	t.writeEndedRows()
}

func (t *tracker) applyAnswer(row *trackedRow, result outcome) {
	answer := result.Result
	row.Status, row.Height, row.Reason, row.WinnerID = results.Status(answer.Status), answer.Height, answer.Reason, answer.WinnerID
	row.ID, row.Node, row.Latency = answer.ID, result.Node, result.AnsweredAt-row.getSendTime()
	t.answeredHeight = max(t.answeredHeight, answer.Height)
	t.lastAnswerAt = max(t.lastAnswerAt, result.AnsweredAt)
	if !t.isGenerated && row.Kind == results.KindFree {
		row.Kind = t.inferKind(row)
	}
	t.checkAnswer(row)
	t.observeAnswer(&row.Row)
}

// inferKind classifies a trace's row that met no rival in flight. Only its answer can show that
// it lacked funds, or that its nonce was used by a row that had already been answered.
func (t *tracker) inferKind(row *trackedRow) results.Kind {
	switch {
	case row.Reason == client.ReasonNonceConflict || row.Reason == client.ReasonNonceExpired:
		return results.KindNonceConflict
	case row.Height <= row.knownHeight && !t.hasNewNonce(row):
		return results.KindRetry
	case row.Reason == client.ReasonInsufficientFunds:
		return results.KindOverdraft
	}
	return results.KindFree
}

func (t *tracker) endRow(row *trackedRow) {
	t.unanswered.removeRow(row.jobID)
	row.hasEnded = true
	wasDecided := row.Status == results.Pruned || (row.Height > 0 && row.Height <= t.startHeight && !t.hasNewNonce(row))
	t.recordRow(row, wasDecided)
	if t.isResumed && row.Status == results.Pruned && row.Expected.Outcome == results.ExpectAccepted {
		t.summary.Unverified++
	}

	if expected := row.Expected.Outcome; expected == results.ExpectAccepted && row.Reason == client.ReasonInsufficientFunds ||
		expected == results.ExpectInsufficientFunds && row.Status == results.Accepted {
		t.summary.unexpectedCount++
	}

	group := row.group
	row.group = nil
	if row.Group != 0 && !wasDecided {
		group.latency = max(group.latency, row.Latency)
		group.hasPending = group.hasPending || row.Status == results.Pending
	}
	group.hasUnknownResult = group.hasUnknownResult || row.Status == results.Pending || row.Status == results.Pruned
	if group.unansweredCount--; group.unansweredCount == 0 {
		delete(t.nonceGroups, group.first.NonceKey())
		t.checkGroup(group)
		if t.hasLostNonce(group) {
			t.summary.LostNonces++
			if winner, _, err := chain.ParseID(group.first.WinnerID, t.genesisHash); err == nil && getTerms(winner) == getTerms(group.first.Payment) {
				t.summary.equalWinnerCount++
			}
		}
		if group.latency != unmeasured {
			t.conflictLatencies.record(group.latency, group.hasPending)
		}
	}
	if row.isSkipped {
		t.writeRow(row)
	}
}

func (t *tracker) writeEndedRows() {
	for len(t.buffered) > t.withheldRowCount && (t.buffered[0].hasEnded || len(t.buffered) > maxBufferedRows) {
		row := t.buffered[0]
		t.buffered[0], t.buffered = nil, t.buffered[1:]
		if row.isSkipped = !row.hasEnded; row.hasEnded {
			t.writeRow(row)
		}
	}
}

func (t *tracker) writeRow(row *trackedRow) {
	if t.writer == nil || t.writeErr != nil {
		return
	}
	if row.ID == "" {
		row.ID = row.FormatID(t.genesisHash)
	}
	row.StartHeight, row.ScheduledRowCount = t.firstStartHeight, cmp.Or(t.scheduledRowCount, t.nextJobID)
	row.StartPosition, t.unwrittenPosition = t.unwrittenPosition, client.Position{}
	t.writeErr = t.writer.Write(&row.Row)
}

func (t *tracker) flushRows() {
	if t.writer != nil {
		t.writeErr = cmp.Or(t.writeErr, t.writer.Flush())
	}
}
