package peers

import (
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/liveness"
)

// The timeouts follow the 67th percentile of the round trips to other sites. If those sites hold at most three
// fifths of the roster, a slow fifth can be a third of them, and would set the timeouts by which it is judged.
const (
	// minRoundTripLimit is a round trip that any site may have, however small it is.
	minRoundTripLimit = 200 * time.Millisecond
	// A peer's latest round trip counts for roundTripLifetime.
	roundTripLifetime = 4 * time.Second
)

type roundTripSample struct{ roundTrip, measuredAt time.Duration }

// roundTripLimit is twice the round trip within which four fifths of the validators answer, as of computedAt.
type roundTripLimit struct {
	samples           map[chain.ValidatorID]roundTripSample
	limit, computedAt time.Duration
}

// clampRoundTrip records a round trip to peer, and returns it or the limit, whichever is less.
func (l *roundTripLimit) clampRoundTrip(now time.Duration, peer chain.ValidatorID, roundTrip time.Duration) time.Duration {
	if l.samples == nil {
		l.samples = map[chain.ValidatorID]roundTripSample{}
	}
	if l.samples[peer] = (roundTripSample{roundTrip, now}); now-l.computedAt >= liveness.Interval {
		maps.DeleteFunc(l.samples, func(_ chain.ValidatorID, sample roundTripSample) bool {
			return now-sample.measuredAt > roundTripLifetime
		})
		roundTrips := []time.Duration{0} // This node's own.
		for _, sample := range l.samples {
			roundTrips = append(roundTrips, sample.roundTrip)
		}
		slices.Sort(roundTrips)
		l.limit, l.computedAt = 2*roundTrips[len(roundTrips)-1-len(roundTrips)/5], now
	}
	return min(roundTrip, max(l.limit, minRoundTripLimit))
}

// NotePeerRoundTrip is NoteRoundTrip for an answer of peer.
func (v *View) NotePeerRoundTrip(peer chain.ValidatorID, roundTrip time.Duration) {
	v.noteOwnLink(peer, roundTrip)
	size, limit := v.GetSpan().Size, &v.roundTripLimit
	if v.hasRemoteSites && 5*len(v.topology.LocalSite) >= 2*size {
		roundTrip = limit.clampRoundTrip(v.step.Now, peer, roundTrip)
	} else if size <= 2*v.step.Parameters.SampleSize {
		limit.clampRoundTrip(v.step.Now, peer, roundTrip)
	}
	// With the latest round trip of every peer, one round shows that a delay has ended.
	if len(limit.samples) >= size-1 && limit.computedAt == v.step.Now {
		v.all.limitEstimates(max(limit.limit, minRoundTripLimit))
	}
	v.NoteRoundTrip(roundTrip, v.IsLocal(peer))
}
