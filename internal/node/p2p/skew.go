package p2p

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
)

const (
	// maxSkewSamples caps the peers compared. The oldest sample is dropped.
	maxSkewSamples   = 14
	skewSampleExpiry = time.Minute
	// maxSkewRoundTrip bounds the error of a sample to half a second.
	maxSkewRoundTrip = time.Second
)

// skewSample pairs a peer's wall clock with this node's monotonic clock, so that a step of the
// local wall clock shows at once.
type skewSample struct {
	peer      chain.ValidatorID
	takenAt   time.Duration
	wallClock time.Time
}

// skewEstimator holds the latest sample of each of a few peers.
type skewEstimator struct{ samples []skewSample }

func (e *skewEstimator) addSample(now time.Duration, peer chain.ValidatorID, roundTrip time.Duration, peerWallClock time.Time) {
	if roundTrip < 0 || roundTrip > maxSkewRoundTrip {
		return
	}
	e.samples = slices.DeleteFunc(e.samples, func(s skewSample) bool { return s.peer == peer })
	if len(e.samples) == maxSkewSamples {
		e.samples = slices.Delete(e.samples, 0, 1)
	}
	e.samples = append(e.samples, skewSample{peer, now - roundTrip/2, peerWallClock})
}

func (e *skewEstimator) hasSample(now time.Duration, peer chain.ValidatorID) bool {
	return slices.ContainsFunc(e.samples, func(s skewSample) bool { return s.peer == peer && now-s.takenAt < skewSampleExpiry })
}

// getSkew returns how far wallClock is ahead of the median clock. The node's own clock is among
// those compared, so that one wrong clock of three does not implicate the other two.
func (e *skewEstimator) getSkew(now time.Duration, wallClock time.Time) time.Duration {
	offsets := []time.Duration{0}
	for _, sample := range e.samples {
		if age := now - sample.takenAt; age < skewSampleExpiry {
			offsets = append(offsets, wallClock.Sub(sample.wallClock.Add(age)))
		}
	}
	slices.Sort(offsets)
	return offsets[(len(offsets)-1)/2]/2 + offsets[len(offsets)/2]/2
}
