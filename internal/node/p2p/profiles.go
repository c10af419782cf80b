package p2p

import "rowena.example/snownet/internal/protocol/step"

// ListProfiles returns the profiles of this node and of all known peers, with a revision for the next call.
// It returns nil if none has changed since knownRevision, which is 0 at the first call.
func (n *Network) ListProfiles(knownRevision uint64) (profiles step.Profiles, revision uint64) {
	n.gossipMutex.Lock()
	defer n.gossipMutex.Unlock()
	book := n.gossip.book
	if book.profileRevision == knownRevision {
		return nil, knownRevision
	}
	profiles = make(step.Profiles, len(book.entries))
	for _, known := range book.entries {
		if known.record != nil {
			profile := known.record.Profile
			profile.IsArchive = known.record.Archive
			profiles[known.id] = profile
		}
	}
	return profiles, book.profileRevision
}
