package api

import "context"

// LookupBudget limits a Backend's look-ups, for its own clients and for peers, to a quarter of the process's time, so
// that clients which repeat old transfers do not delay consensus.
type LookupBudget struct{ turns *checkBudget }

// NewLookupBudget returns the budget of a process with threadCount threads.
func NewLookupBudget(threadCount int) LookupBudget {
	turns := newCheckBudget(threadCount)
	turns.cpuTime.SetLimit(turns.cpuTime.Limit() / 2)
	return LookupBudget{turns}
}

// RunLookup waits for the caller's turn and calls search. It fails only if ctx ends first.
func (b LookupBudget) RunLookup(ctx context.Context, search func()) error {
	return b.turns.runTurn(ctx, search)
}
