package sim

import (
	"maps"
	"time"

	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/step"
)

// profileBook stands for the gossip of profiles. Only serial code modifies it.
type profileBook struct {
	profiles step.Profiles
	revision int
	// isShared says that an engine may hold profiles, which must then be copied before a change.
	isShared bool
}

func (n *node) getProfile() step.Profile {
	return step.Profile{Machine: n.machine.id, Build: n.getKey().GetBuild()}
}

// publishProfile makes the node's profile reach each peer at its next supervision.
func (n *node) publishProfile() {
	book := &n.cluster.profileBook
	if book.profiles[n.disk.id] == n.getProfile() {
		return
	}
	if book.profiles == nil {
		book.profiles = step.Profiles{}
	} else if book.isShared {
		book.profiles = maps.Clone(book.profiles)
	}
	book.profiles[n.disk.id] = n.getProfile()
	book.revision++
}

// adoptProfiles passes the published profiles to the engine, if they have changed.
func (n *node) adoptProfiles() {
	if book := &n.cluster.profileBook; n.profileRevision != book.revision {
		n.profileRevision = book.revision
		n.engine.SetProfiles(book.profiles)
	}
}

// loadSample is a machine's idleTime at some time.
type loadSample struct{ at, idleTime time.Duration }

// sampleLoad tells the engine how busy its machine is, every engine.LoadInterval.
func (n *node) sampleLoad() {
	m, previous := n.machine, n.loadSample
	current := loadSample{m.getTime(), m.idleTime + m.getTime() - m.busyUntil}
	if previous.at != 0 && current.at-previous.at < engine.LoadInterval {
		return
	}
	if n.loadSample = current; previous.at != 0 {
		n.engine.AddLoadSample(n.readClock(), max(1-float64(current.idleTime-previous.idleTime)/float64(current.at-previous.at), n.degradation.minBusyShare))
	}
}
