package engine

// RequireEpoch tells the engine that a recovery has begun epoch. Until its chain reaches that epoch, it
// does not vote, serves no reads, and ignores the packets of peers in its own.
func (e *Engine) RequireEpoch(epoch uint32) { e.gates.RequireEpoch(epoch) }
