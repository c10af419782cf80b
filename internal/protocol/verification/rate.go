package verification

import (
	"time"

	"rowena.example/snownet/internal/protocol/step"
)

const (
	// A rate is over the budget once it has run ahead of it by burstTime, and until it has not for holdTime.
	burstTime, holdTime = 300 * time.Millisecond, 2 * time.Second
	// maxDebtTime bounds how far a rate runs ahead, so that a peak is forgotten soon.
	maxDebtTime = 2 * burstTime
)

// rateMeter compares a rate of transfers with the signature budget.
type rateMeter struct {
	// paidAt is when the budget will have covered all transfers so far.
	paidAt, overUntil time.Duration
	// isOver changes only in addTransfers, so it outlasts a stall, which a backlog follows.
	isOver bool
}

// getAllowance returns how many transfers may be added now without the rate being over the budget.
func (m *rateMeter) getAllowance(context *step.Context) int {
	return int(max(burstTime-max(m.paidAt-context.Now, 0), 0).Seconds() * float64(context.Parameters.SignatureBudget))
}

func (m *rateMeter) addTransfers(context *step.Context, count float64) {
	now, cost := context.Now, time.Duration(count*float64(time.Second)/float64(context.Parameters.SignatureBudget))
	if m.paidAt = min(max(m.paidAt, now)+cost, now+maxDebtTime); m.paidAt > now+burstTime {
		m.overUntil = now + holdTime
	}
	m.isOver = now < m.overUntil
}
