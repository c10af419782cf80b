package poll

import (
	"time"

	"rowena.example/snownet/internal/protocol/step"
)

const (
	// budgetDepth is how much of its query rate a node may save up.
	budgetDepth = 500 * time.Millisecond
	// minRoundCost is the fewest queries that a round is charged, which paces very small networks.
	minRoundCost = 4
)

// budget is a token bucket that keeps the queries under the query rate, whatever happens.
type budget struct {
	step *step.Context
	// emptyAt is when the bucket would have been empty, had it been filling ever since.
	emptyAt time.Duration
}

// getCost rounds up, so that the rate is never exceeded.
func (b *budget) getCost(queryCount int) time.Duration {
	rate := time.Duration(b.step.Parameters.QueryRate)
	return (time.Duration(max(queryCount, minRoundCost))*time.Second + rate - 1) / rate
}

func (b *budget) getAffordableAt(queryCount int) time.Duration {
	return b.emptyAt + min(b.getCost(queryCount), budgetDepth)
}

// has reports whether queryCount queries may be sent now.
func (b *budget) has(queryCount int) bool { return b.step.Now >= b.getAffordableAt(queryCount) }

// await is has, but also asks for a step once the queries may be sent.
func (b *budget) await(queryCount int) bool {
	return b.step.AwaitDeadline(b.getAffordableAt(queryCount))
}

func (b *budget) spend(queryCount int) {
	b.emptyAt = max(b.emptyAt, b.step.Now-budgetDepth) + b.getCost(queryCount)
}
