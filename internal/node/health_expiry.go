package node

import (
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/readiness"
)

// When a paused process resumes, its requests may run before its supervisor. So a verdict that allows
// reads expires by itself, as the engine's evidence of being current does.

func (r *healthReport) isExpired() bool {
	return r.servesReads && r.bootClock.Read()-r.checkedAt > readiness.PauseThreshold
}

func (r *healthReport) applyExpiry() {
	if !r.isExpired() {
		return
	}
	if r.servesReads = false; r.health != engine.Draining {
		r.health, r.reason = engine.CatchingUp, "confirming its height after a pause"
	}
}

// RefreshState implements api.Backend.
func (n *Node) RefreshState() { n.health.getReport() }
