package fetch

import (
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/relay"
)

const (
	// The copies of a block are tracked until trackedHeights more are decided.
	trackedHeights = 3
	// A node whose last maxFailedHops delegations all went unacknowledged takes its own streams to be at fault.
	maxFailedHops = 3
	// maxTrackedBlocks caps Fetcher.copies. Past it, a block may be relayed twice.
	maxTrackedBlocks = 512
)

// blockCopies is what the node has sent of one block.
type blockCopies struct {
	height      uint64
	assignments []relay.Assignment
	// wholeReceivers were sent the block's own encoding. delta is its latest other one, from deltaBase.
	wholeReceivers []chain.ValidatorID
	deltaBase      chain.Hash
	delta          []byte
	// servedUntil is when the copies sent in answer to fetches will have fitted their rate.
	servedUntil time.Duration
	// isAcknowledged says that a delegate has acknowledged the block, so the silence of others is their own fault.
	isAcknowledged bool
}

// delegation is a block that was sent to a peer on whom others depend.
type delegation struct {
	relay.Hop
	block            *chain.Block
	stamp            uint64
	sentAt, deadline time.Duration
	// isDuplicated says that the next validator already has the assignment too.
	isDuplicated bool
}

func (f *Fetcher) getCopies(block *chain.Block) *blockCopies {
	if f.copies[block.ID] == nil {
		isFull := len(f.copies) == maxTrackedBlocks
		maps.DeleteFunc(f.copies, func(_ chain.Hash, other *blockCopies) bool {
			return isFull || other.height+trackedHeights < f.chain.GetRoot().Height
		})
		f.copies[block.ID] = &blockCopies{height: block.Height}
	}
	return f.copies[block.ID]
}

// ReceiveBlock acknowledges and relays a peer's block, and adds it to the tree unless it is a notice.
func (f *Fetcher) ReceiveBlock(from chain.ValidatorID, prefix message.BlockPrefix, block *chain.Block) {
	missing := f.findMissing(block.ID)
	if missing != nil && missing.requestedFrom == from {
		f.noteFetched(from, block.Height)
	}
	isFenced := from == block.Proposer && f.peers.IsFenced(from) && !block.Flags.Has(chain.FlagNotice) && missing == nil
	if from == block.Proposer && block.Successor == f.step.Self.ID && !block.Flags.Has(chain.FlagNotice) {
		f.handover = block
		f.spreadHandover()
	}
	if !isFenced {
		// Two copies enter each site, so the same assignment can arrive twice.
		if prefix.Assignment.HasWork() && !slices.Contains(f.getCopies(block).assignments, prefix.Assignment) {
			f.copies[block.ID].assignments = append(f.copies[block.ID].assignments, prefix.Assignment)
			f.sendHops(block, f.peers.GetTopology().PlanAssignment(prefix.Assignment))
		}
		if !block.Flags.Has(chain.FlagNotice) && f.chain.HoldBlock(block, missing != nil) != nil {
			f.missing = slices.DeleteFunc(f.missing, func(other *missingBlock) bool { return other == missing })
			if f.chain.FindNode(block.Parent) == nil {
				f.noteMissing(block.Parent, block.Height-1, from, true)
			}
		}
	}
	if ack := (message.Ack{Stamp: prefix.Stamp}); ack.Stamp != 0 {
		if prefix.Assignment.HasWork() && !f.CanRelay() {
			ack.Refused = []uint16{0}
		}
		f.step.SendPacket(from, message.KindAck, ack.AppendEncoded)
	}
}

// spreadHandover publishes the block that names this node, since the relay may have fenced its proposer.
// It waits for the parent, and gives up once the node has taken over without the block.
func (f *Fetcher) spreadHandover() {
	block := f.handover
	switch {
	case block == nil:
	case f.chain.GetTip().Height >= block.Height:
		f.handover = nil
	case f.chain.FindNode(block.Parent) != nil:
		f.handover = nil
		f.Publish(block)
		f.chain.HoldBlock(block, false)
		f.step.WakeAt(f.step.Now)
	}
}

// CanRelay reports whether the node's blocks reach its peers. If not, it still tries, but refuses each assignment.
func (f *Fetcher) CanRelay() bool { return len(f.failedStamps) < maxFailedHops }

// Publish starts the relay of the node's own block.
func (f *Fetcher) Publish(block *chain.Block) {
	f.sendHops(block, f.peers.GetTopology().PlanProposal())
}

func (f *Fetcher) sendHops(block *chain.Block, hops []relay.Hop) {
	isSiteSmall := len(f.peers.GetTopology().LocalSite) <= 2*relay.Fanout
	for index, hop := range hops {
		// In a small site all may be leaves. They take turns to acknowledge, or CanRelay would have no evidence.
		f.sendHop(block, hop, isSiteSmall && uint64(index) == block.Height%uint64(len(hops)))
	}
}

// sendHop gives a delegate that has lately failed only its own copy, and its assignment to the next.
func (f *Fetcher) sendHop(block *chain.Block, hop relay.Hop, probesLeaf bool) {
	to := f.peers.GetID(hop.To)
	if !hop.Assignment.HasWork() && !probesLeaf {
		f.sendCopy(to, message.BlockPrefix{}, block)
		return
	}
	stamp := f.step.NewStamp()
	if !f.peers.IsResponsive(to) {
		if replacement, found := f.peers.GetTopology().Reassign(hop); found {
			f.sendHop(block, replacement, false)
			f.sendCopy(to, message.BlockPrefix{Stamp: stamp}, block)
			return
		}
	}
	f.sendCopy(to, message.BlockPrefix{Assignment: hop.Assignment, Stamp: stamp}, block)
	deadline := f.step.Now + f.peers.GetAckTimeout(f.peers.IsLocal(to)) + f.estimateTransmissionTime(block)
	extra, isDuplicated := f.findExtraRoot(block, hop)
	if f.unacked = append(f.unacked, delegation{hop, block, stamp, f.step.Now, deadline, isDuplicated}); isDuplicated {
		f.sendHop(block, extra, false)
	}
}

// NoteAck ends the delegation that ack answers, if there is one. A refused one is reassigned at once.
func (f *Fetcher) NoteAck(ack message.Ack) {
	index := slices.IndexFunc(f.unacked, func(sent delegation) bool { return sent.stamp == ack.Stamp })
	if index >= 0 || slices.Contains(f.failedStamps, ack.Stamp) {
		f.failedStamps = nil
	}
	if index < 0 {
		return
	}
	sent := f.unacked[index]
	f.getCopies(sent.block).isAcknowledged = true
	f.noteRootDelay(sent, false)
	if f.unacked = slices.Delete(f.unacked, index, index+1); len(ack.Refused) > 0 {
		f.peers.Avoid(f.peers.GetID(sent.To))
		f.reassign(sent)
	}
}

// DropDelegations forgets the unacknowledged delegations, whose slots a new epoch has voided.
func (f *Fetcher) DropDelegations() { f.unacked = nil }

func (f *Fetcher) reassignUnacked() {
	for index := 0; index < len(f.unacked); {
		failed := f.unacked[index]
		if !f.step.AwaitDeadline(failed.deadline) {
			index++
			continue
		}
		f.unacked = slices.Delete(f.unacked, index, index+1)
		f.step.Counters.RelayTimeouts++
		if !f.getCopies(failed.block).isAcknowledged {
			f.failedStamps = append(f.failedStamps[max(0, len(f.failedStamps)-maxTrackedBlocks):], failed.stamp)
		}
		f.peers.NoteMissingAck(f.peers.GetID(failed.To))
		f.noteRootDelay(failed, true)
		f.reassign(failed)
	}
	if !f.peers.HasQuorum() {
		f.failedStamps = nil
	}
}

func (f *Fetcher) reassign(failed delegation) {
	// In a partition every delegate of a site fails in turn, so a block is given up once it is old.
	isCurrent := failed.block.Height >= f.chain.GetRoot().Height && f.peers.HasQuorum()
	if replacement, found := f.peers.GetTopology().Reassign(failed.Hop); found && isCurrent && !failed.isDuplicated {
		f.sendHop(failed.block, replacement, false)
	}
}
