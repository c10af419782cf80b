package fetch

import (
	"maps"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/relay"
)

// A slow root still acknowledges, and stretches the timeout for its acknowledgements, but delays its whole site.
// So its sender gives a further validator the same assignment. The delegates of both relay the block only once.
const (
	// maxExtraRoots caps the further validators for one root, since every root is slow under overload.
	maxExtraRoots = 2
)

// noteRootDelay records whether the receiver of sent, which is acknowledged now or has timed out, is a slow root.
func (f *Fetcher) noteRootDelay(sent delegation, hasTimedOut bool) {
	now := f.step.Now
	if sent.Assignment.CoversSite() && (hasTimedOut || now-sent.sentAt > f.peers.GetUsualRoundTrip()+f.step.Timing.SlowRootMargin+f.estimateTransmissionTime(sent.piece.getTreeBytes())) {
		maps.DeleteFunc(f.slowUntil, func(_ chain.ValidatorID, until time.Duration) bool { return until <= now })
		f.slowUntil[f.peers.GetID(sent.To)] = now + f.step.Timing.SlowRootMemory
	}
}

// findExtraRoot returns a hop that duplicates the one to a root, if that is slow. A notice and the first
// block of a takeover always get one, since their sender has not measured the roots.
func (f *Fetcher) findExtraRoot(p piece, hop relay.Hop) (extra relay.Hop, found bool) {
	block := p.header
	isTakeover := block.Flags.Has(chain.FlagNotice) || block.Successor != 0 && !block.Flags.Has(chain.FlagOwned)
	isNeeded := f.step.Now < f.slowUntil[f.peers.GetID(hop.To)] || isTakeover && hop.FailureCount == 0
	if !isNeeded || !hop.Assignment.CoversSite() || hop.FailureCount >= maxExtraRoots {
		return relay.Hop{}, false
	}
	return f.peers.GetTopology().Reassign(f.getRoute(p), hop)
}
