package replay

import (
	"cmp"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
)

// planRows hands the steps that are due within lookahead to the generators, in turn.
func (r *run) planRows() {
	horizon := r.getElapsed() + lookahead
	r.reassignRows(nil)
	steps := r.takeSteps(horizon)
	var payments []chain.Payment
	for _, next := range steps {
		for _, row := range next.rows {
			payments = append(payments, row.payment)
		}
	}
	gate := r.tracker.gate
	if len(payments) == 0 || gate == nil && r.abortOnError(r.addPending(payments)) {
		return
	}
	for _, next := range steps {
		if gate != nil {
			r.tracker.addStep(next, gate.addRow)
		} else {
			r.tracker.addStep(next, r.takeTarget().assignRow)
		}
	}
}

// takeTarget returns the responsive generators in turn.
func (r *run) takeTarget() *link {
	r.linkIndex++
	return r.targets[r.linkIndex%len(r.targets)]
}

// sendGatedRow sends a row that the gate has released. One that was held beyond its scheduled time is due now.
func (r *run) sendGatedRow(row *trackedRow) {
	if r.abortOnError(r.addPending([]chain.Payment{row.Payment})) {
		return
	}
	if row.jobID < r.tracker.nextJobID { // The row is not being planned, so it has waited for an answer.
		row.Held = max(0, r.getElapsed()-row.dueAt).Truncate(time.Microsecond)
	}
	r.lastSendAt = max(r.lastSendAt, row.getSendTime())
	r.takeTarget().assignRow(row)
}

// takeSteps returns the next steps that are due by horizon, as far as getUnansweredLimit allows.
func (r *run) takeSteps(horizon time.Duration) (steps []step) {
	unansweredCount := r.tracker.unanswered.count
	for len(steps) < maxStepsPerPlan && r.peekStep() && (r.nextStep.isRepeated || r.nextStep.dueAt <= horizon) {
		next := *r.nextStep
		if unansweredCount >= r.getUnansweredLimit() {
			r.wasBlocked = r.wasBlocked || !next.isRepeated
			break
		}
		if next.isRepeated {
			dueAt := max(0, horizon-lookahead+localStartDelay)
			r.scheduleShift, next.dueAt = r.scheduleShift+dueAt-next.dueAt, dueAt
		}
		steps, unansweredCount, r.nextStep = append(steps, next), unansweredCount+len(next.rows), nil
	}
	return steps
}

func (r *run) isRepeating() bool { return r.nextStep != nil && r.nextStep.isRepeated }

func (r *run) getUnansweredLimit() int {
	if r.isRepeating() {
		return min(maxUnansweredRepeats, r.options.MaxUnanswered)
	}
	return r.options.MaxUnanswered
}

// abortOnError ends the schedule unless err is nil, and reports whether it did.
func (r *run) abortOnError(err error) bool {
	if err != nil {
		r.loadErr = cmp.Or(r.loadErr, err)
		r.cutScheduleShort()
	}
	return err != nil
}

// reassignRows sets r.targets, and moves to them the unanswered rows of all other generators and of
// lostLink, which may be nil. Sending a transfer twice is harmless, and the first answer counts.
func (r *run) reassignRows(lostLink *link) {
	r.targets = slices.DeleteFunc(slices.Clone(r.links), func(candidate *link) bool { return !candidate.isResponsive() })
	if len(r.targets) == 0 {
		r.targets = r.links
	}
	for _, silent := range r.links {
		if !silent.hasAssignedRows || silent != lostLink && slices.Contains(r.targets, silent) {
			continue
		}
		silent.hasAssignedRows = false
		silent.clearJobs()
		for _, row := range r.tracker.unanswered.listRows() {
			if row.link == silent {
				row.wasReassigned = true
				r.targets[r.reassignedCount%len(r.targets)].assignRow(row)
				r.reassignedCount++
			}
		}
	}
}

// peekStep sets r.nextStep, or returns false at the end of the schedule.
func (r *run) peekStep() bool {
	if r.nextStep == nil && !r.hasScheduleEnded {
		if next, err, exists := r.pullStep(); exists && err == nil {
			next.dueAt += r.scheduleShift
			r.nextStep = &next
		} else {
			r.loadErr = err
			r.endSchedule()
		}
	}
	return !r.hasScheduleEnded
}

func (r *run) endSchedule() {
	r.hasScheduleEnded, r.scheduleEnd = true, r.getElapsed()
}

func (r *run) cutScheduleShort() {
	if !r.hasScheduleEnded {
		r.wasCutShort = true
		r.endSchedule()
	}
}
