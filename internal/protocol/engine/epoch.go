package engine

import (
	"time"

	"rowena.example/snownet/internal/chain"
)

// GetEpoch returns the epoch that the engine writes into its packets. It never decreases.
func (e *Engine) GetEpoch() uint32 { return e.step.Epoch }

// RetractEpochClaim drops peer's claim of a later epoch, which the driver has proved false.
func (e *Engine) RetractEpochClaim(now time.Duration, peer chain.ValidatorID) {
	e.setTime(now)
	e.gates.RetractEpoch(peer, e.step.Now)
}

// RequireEpoch tells the engine that a recovery has begun epoch. Until its chain reaches that epoch, it
// does not vote, serves no reads, and ignores the packets of peers in its own.
func (e *Engine) RequireEpoch(epoch uint32) { e.gates.RequireEpoch(epoch) }
