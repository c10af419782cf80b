package node

import (
	"math"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/node/p2p"
)

// peerReleaseCacheTime keeps each page of a statement from copying the address book.
const peerReleaseCacheTime = time.Second

// peerReleases is what the address book shows. If both fields are false, the roster is unknown, or a long silent member ran release 4.
type peerReleases struct{ hasRelease4Peer, isRosterUpgraded bool }

// peerReleaseCache holds the last result of getPeerReleases.
type peerReleaseCache struct {
	mutex     sync.Mutex
	checkedAt time.Time
	// hasRoster says that the node knew the roster at checkedAt.
	hasRoster bool
	peerReleases
}

// ListEpochStarts implements api.CursorBackend.
func (n *Node) ListEpochStarts() ([]ancestry.EpochStart, error) {
	accumulator := n.storage.History.GetAccumulator()
	if accumulator == nil {
		return nil, errNotCaughtUp
	}
	return accumulator.ListEpochStarts(), nil
}

// HasRelease4Peer implements api.CursorBackend.
func (n *Node) HasRelease4Peer() bool { return n.getPeerReleases().hasRelease4Peer }

// MayHaveRelease4Peer implements api.CursorBackend.
func (n *Node) MayHaveRelease4Peer() bool {
	releases := n.getPeerReleases()
	return releases.hasRelease4Peer || !releases.isRosterUpgraded
}

func (n *Node) getPeerReleases() peerReleases {
	cache := &n.peerReleases
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	s, members := n.currentSession.Load(), n.getCurrentRoster()
	if s == nil || time.Since(cache.checkedAt) < peerReleaseCacheTime && cache.hasRoster == (members != nil) {
		return cache.peerReleases
	}
	var staying []chain.Validator
	if members != nil {
		staying = members.ListMembers(math.MaxUint64 - 1)
	}
	cache.checkedAt, cache.hasRoster = time.Now(), members != nil
	cache.isRosterUpgraded = members != nil && areMembersUpgraded(staying, s.network.ListKnownPeers())
	cache.hasRelease4Peer = slices.ContainsFunc(s.network.ListPeers(), func(peer p2p.Peer) bool {
		return peer.IsOfRelease4() && (time.Since(peer.LastHeard) < liveEndpointAge ||
			slices.ContainsFunc(staying, func(member chain.Validator) bool { return member.ID == peer.ID }))
	})
	return cache.peerReleases
}

// areMembersUpgraded reports whether peers show release 4 for none of members. A member without a record counts as upgraded, since
// package p2p stores and passes on a record of release 4 at once. It compares names, since the record of a node's new key
// replaces that of its old one before the roster does.
func areMembersUpgraded(members []chain.Validator, peers []p2p.Peer) bool {
	isOfRelease4 := make(map[string]bool, len(peers))
	for _, peer := range peers {
		isOfRelease4[peer.Name] = peer.IsOfRelease4()
	}
	return !slices.ContainsFunc(members, func(member chain.Validator) bool { return isOfRelease4[member.Name] })
}
