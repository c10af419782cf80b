package engine

import (
	"time"

	"rowena.example/snownet/internal/protocol/step"
)

// SetProfiles replaces the profiles of all validators, the node's own included. The engine keeps the map and
// never modifies it. It may be called before Start.
func (e *Engine) SetProfiles(profiles step.Profiles) { e.peers.SetProfiles(profiles) }

// LoadInterval is the time between two calls of AddLoadSample.
const LoadInterval = 500 * time.Millisecond

// AddLoadSample takes the share, from 0 to 1, of the time since the last call in which the node's processors were not idle.
func (e *Engine) AddLoadSample(now time.Duration, busyShare float64) {
	e.setTime(now)
	e.peers.SetOwnLoad(e.loadMeter.AddSample(busyShare))
}
