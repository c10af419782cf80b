package engine

import "rowena.example/snownet/internal/protocol/step"

// SetProfiles replaces the profiles of all validators, the node's own included. The engine keeps the map and
// never modifies it. It may be called before Start.
func (e *Engine) SetProfiles(profiles step.Profiles) { e.peers.SetProfiles(profiles) }
