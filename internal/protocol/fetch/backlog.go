package fetch

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/liveness"
)

// A machine without spare CPU acknowledges late and reads its streams late. Neither may bring it a piece twice.

// noteRelayed records a piece that the node did not ask for. It returns false if another validator of this machine
// has passed that piece on, as one does that a sender has meanwhile replaced.
func (f *Fetcher) noteRelayed(from chain.ValidatorID, p piece) (isNewToMachine bool) {
	if f.isNewPiece(p) {
		f.relayedHeight, f.relayedAt = p.header.Height, f.step.Now
	}
	machine := f.step.Profiles[f.step.Self.ID].Machine
	if copies := f.copies[p.id]; copies != nil && slices.Contains(copies.passedLocally, p.getIndex()) {
		return false
	} else if machine != 0 && f.step.Profiles[from].Machine == machine {
		copies = f.getCopies(p)
		copies.passedLocally = append(copies.passedLocally, p.getIndex())
	}
	return true
}

// isQueuedInRelay reports whether the node is loaded, and the relay is still bringing it blocks below height. That of
// height then waits in the same streams.
func (f *Fetcher) isQueuedInRelay(height uint64) bool {
	self, slot := f.peers.GetSelf()
	return self != nil && f.peers.GetLoad(slot) >= liveness.HighLoad && f.relayedHeight != 0 && f.relayedHeight < height &&
		!f.step.AwaitDeadline(f.relayedAt+f.getRelayGrace())
}
