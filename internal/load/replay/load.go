package replay

import (
	"iter"
	"math"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
)

// load is a schedule of transfers.
type load interface {
	// listSteps yields the schedule in order of time. It computes each step only when asked, so a
	// step can depend on the answers observed so far.
	listSteps() iter.Seq2[step, error]
	// observeAnswer is called with each row's final answer.
	observeAnswer(row *results.Row)
	// getDuration returns the length of the schedule.
	getDuration() time.Duration
}

// step is one transfer, or the two sides of a double-spend, due at one instant.
type step struct {
	dueAt time.Duration
	rows  []plannedRow
	// isOverdraft is set if the rows have different nonces and the sender can pay for exactly one.
	isOverdraft bool
	// isRepeated marks the first steps of a resumed run, whose nonces the network has passed. They do not wait for dueAt.
	isRepeated bool
}

type plannedRow struct {
	index    uint64
	payment  chain.Payment
	labels   results.Labels
	expected results.Expectation
}

// getDueTime returns the time of the row at index in an evenly spaced schedule.
func getDueTime(index uint64, rate float64) time.Duration {
	return convertSeconds(float64(index) / rate)
}

// convertSeconds saturates far below the limit of time.Duration, so that timeouts can be added.
func convertSeconds(seconds float64) time.Duration {
	return time.Duration(math.Round(min(seconds*float64(time.Second), math.MaxInt64/2)))
}

// isConflictDue reports whether one more conflict group keeps groupCount/rowCount within share.
func isConflictDue(groupCount, rowCount uint64, share float64) bool {
	const roundingSlack = 1e-9
	return float64(groupCount+1) <= share*float64(rowCount)+roundingSlack
}
