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

// peerReleaseCache holds the last result of HasRelease4Peer.
type peerReleaseCache struct {
	mutex           sync.Mutex
	checkedAt       time.Time
	hasRelease4Peer bool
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
func (n *Node) HasRelease4Peer() bool {
	cache := &n.peerReleases
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if s := n.currentSession.Load(); s != nil && time.Since(cache.checkedAt) >= peerReleaseCacheTime {
		var staying []chain.Validator
		if members := n.getCurrentRoster(); members != nil {
			staying = members.ListMembers(math.MaxUint64 - 1)
		}
		cache.checkedAt, cache.hasRelease4Peer = time.Now(), slices.ContainsFunc(s.network.ListPeers(), func(peer p2p.Peer) bool {
			return peer.IsOfRelease4() && (time.Since(peer.LastHeard) < liveEndpointAge ||
				slices.ContainsFunc(staying, func(member chain.Validator) bool { return member.ID == peer.ID }))
		})
	}
	return cache.hasRelease4Peer
}
