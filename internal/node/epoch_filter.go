package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/message"
)

// Every epochCheckInterval, up to maxEpochChecks peers whose packets state a later epoch are asked to confirm it.
const epochCheckInterval, maxEpochChecks = 2 * superviseInterval, 8

// epochClaim is a later epoch in the datagrams of one process.
type epochClaim struct {
	senderVersion uint64
	epoch         uint32
	isRefuted     bool
}

// epochFilter drops the packets that state a later epoch which their own sender has denied, or has derived from a
// block of this node's chain. A correct process does neither, so no survivor of a recovery is ignored. The zero value is ready for use.
type epochFilter struct {
	// ownEpoch is the greatest epoch of the session's engines. epochHead is the block from which they had it, and changes first.
	ownEpoch  atomic.Uint32
	epochHead atomic.Pointer[statesync.Head]

	mutex  sync.Mutex
	claims map[chain.ValidatorID]epochClaim
}

// readPacketEpoch returns the epoch in the header of the datagram payload.
func readPacketEpoch(payload []byte) uint32 {
	reader := wire.NewReader(payload)
	_, epoch := message.ReadHeader(&reader)
	return epoch
}

// raiseOwnEpoch is called by each step of the engine, before its packets are sent. head is its accepted block.
func (f *epochFilter) raiseOwnEpoch(epoch uint32, head statesync.Head) {
	if epoch > f.ownEpoch.Load() {
		f.epochHead.Store(new(head))
		f.ownEpoch.Store(epoch)
	}
}

// admitDatagram records datagram's claim of a later epoch, and returns false if that is refuted.
func (f *epochFilter) admitDatagram(datagram p2p.Datagram) bool {
	peer, claim := datagram.Peer, epochClaim{senderVersion: datagram.SenderVersion, epoch: readPacketEpoch(datagram.Payload)}
	if claim.epoch <= f.ownEpoch.Load() {
		return true
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if known := f.claims[peer]; known.senderVersion == claim.senderVersion && known.epoch == claim.epoch {
		return !known.isRefuted
	}
	if f.claims == nil {
		f.claims = map[chain.ValidatorID]epochClaim{}
	}
	f.claims[peer] = claim
	return true
}

// selectOpenClaims returns up to maxEpochChecks unrefuted claims, and deletes those of at most ownEpoch.
func (f *epochFilter) selectOpenClaims(ownEpoch uint32) map[chain.ValidatorID]epochClaim {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	selected := map[chain.ValidatorID]epochClaim{}
	for peer, claim := range f.claims {
		if claim.epoch <= ownEpoch {
			delete(f.claims, peer)
		} else if !claim.isRefuted && len(selected) < maxEpochChecks {
			selected[peer] = claim
		}
	}
	return selected
}

// refuteClaim marks claim as refuted if it is still peer's latest, and the same process denies it in reply, or
// hasOwnHead says that reply.Head is proven to be of at most ownEpoch. reply must have been requested after the claim arrived.
func (f *epochFilter) refuteClaim(peer chain.ValidatorID, claim epochClaim, reply statesync.ProcessEpoch, ownEpoch uint32, hasOwnHead bool) (isRefuted bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.claims[peer] != claim || reply.RecordVersion != claim.senderVersion || reply.GreatestEpoch > ownEpoch && !hasOwnHead {
		return false
	}
	claim.isRefuted = true
	f.claims[peer] = claim
	return true
}

// getProcessEpoch includes the recorded epoch, so that a node which knows of a recovery never denies it.
func (s *session) getProcessEpoch() statesync.ProcessEpoch {
	reply := statesync.ProcessEpoch{RecordVersion: s.network.GetRecordVersion(), GreatestEpoch: max(s.epochFilter.ownEpoch.Load(), s.node.epochs.GetRecord().Epoch)}
	if head := s.epochFilter.epochHead.Load(); head != nil {
		reply.Head = *head
	}
	return reply
}

// isInOwnChain reports whether head is a proven ancestor of the node's head, and that is of at most ownEpoch. A block's
// ID fixes its epoch, so the epoch in head does not count.
func (s *session) isInOwnChain(head statesync.Head, ownEpoch uint32) bool {
	stored := s.node.storage.History
	isAncestor := !head.BlockID.IsZero() && stored.FindAncestorID(head.Height) == head.BlockID
	return isAncestor && stored.GetAccumulator().GetHead().Epoch <= ownEpoch
}

// verifyEpochClaims asks the senders of later epochs to confirm them. Without a reply, a claim stays in force.
func (s *session) verifyEpochClaims(ctx context.Context) error {
	for s.network.Sleep(ctx, epochCheckInterval) {
		ownEpoch := s.epochFilter.ownEpoch.Load()
		claims, d := s.epochFilter.selectOpenClaims(ownEpoch), s.node.currentDriver.Load()
		if len(claims) == 0 || d == nil {
			continue
		}
		for peer, reply := range s.syncClient.FetchProcessEpochs(ctx, slices.Collect(maps.Keys(claims))) {
			hasOwnHead := s.isInOwnChain(reply.Head, ownEpoch)
			d.runner.step(func(e *engine.Engine, now time.Duration) {
				if s.epochFilter.refuteClaim(peer, claims[peer], reply, ownEpoch, hasOwnHead) {
					e.RetractEpochClaim(now, peer)
				}
			})
		}
	}
	return nil
}
