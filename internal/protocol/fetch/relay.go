package fetch

import (
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/relay"
	"rowena.example/snownet/internal/protocol/step"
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
	height uint64
	// plannedHops keeps a piece that arrives twice, as from both roots, from being passed on twice.
	plannedHops []plannedHop
	// passedLocally has the index of each piece that another validator of this machine has passed on.
	passedLocally []int
	// wholeReceivers were sent the block's own encoding. delta is its latest other one, from deltaBase.
	wholeReceivers []chain.ValidatorID
	deltaBase      chain.Hash
	delta          []byte
	// servedUntil is when the copies sent in answer to fetches will have fitted their rate.
	servedUntil time.Duration
	// isAcknowledged says that a delegate has acknowledged the block, so the silence of others is their own fault.
	isAcknowledged bool
}

type plannedHop struct {
	pieceIndex int
	relay.Hop
}

// delegation is a piece that was sent to a peer on whom others depend.
type delegation struct {
	relay.Hop
	piece            piece
	stamp            uint64
	sentAt, deadline time.Duration
	// isDuplicated says that the next validator already has the assignment too.
	isDuplicated bool
}

func (f *Fetcher) getCopies(p piece) *blockCopies {
	if f.copies[p.id] == nil {
		isFull := len(f.copies) == maxTrackedBlocks
		maps.DeleteFunc(f.copies, func(_ chain.Hash, other *blockCopies) bool {
			return isFull || other.height+trackedHeights < f.chain.GetRoot().Height
		})
		f.copies[p.id] = &blockCopies{height: p.header.Height}
	}
	return f.copies[p.id]
}

// ReceiveBlock acknowledges and relays a peer's block, and adds it to the tree unless it is a notice.
func (f *Fetcher) ReceiveBlock(from chain.ValidatorID, prefix message.BlockPrefix, block *chain.Block) {
	isNotice := block.Flags.Has(chain.FlagNotice)
	if from == block.Proposer && block.Successor == f.step.Self.ID && !isNotice {
		f.handover = block
		f.spreadHandover()
	}
	if f.relayPiece(from, prefix, newWholePiece(block)) && !isNotice {
		f.holdBlock(from, block)
	}
}

// relayPiece acknowledges p, and passes it on unless its sender is fenced.
func (f *Fetcher) relayPiece(from chain.ValidatorID, prefix message.BlockPrefix, p piece) (isTaken bool) {
	missing, assignment := f.findMissing(p.id), prefix.Assignment
	if missing != nil && missing.requestedFrom == from {
		f.noteFetched(from, p.header.Height)
		// The others on this machine lack it too, and leave the first request to their gateway.
		assignment.CoversMachine = assignment.CoversMachine || missing.isRelayed && f.step.Now >= f.catchingUpUntil && f.peers.GetTopology().IsGateway()
	}
	isFenced := from == p.header.Proposer && f.peers.RefusesBlocksFrom(from) && !p.header.Flags.Has(chain.FlagNotice) && missing == nil
	if !isFenced && f.isNewPiece(p) {
		arrival := step.Arrival{Height: p.header.Height, BlockID: p.id, Tree: f.getRoute(p).Tree, From: from, IsFetched: missing != nil && missing.requestedFrom == from}
		f.step.Output.Arrivals = append(f.step.Output.Arrivals, arrival)
	}
	if missing == nil || missing.requestedFrom != from {
		assignment.CoversMachine = f.noteRelayed(from, p) && assignment.CoversMachine
	}
	if !isFenced && assignment.HasWork() {
		f.sendHops(p, f.peers.GetTopology().PlanAssignment(f.getRoute(p), assignment))
	}
	if ack := (message.Ack{Stamp: prefix.Stamp}); ack.Stamp != 0 {
		if assignment.HasRange() && !f.CanRelay() || assignment.HasWork() && p.chunk != nil && f.damagesChunks() {
			ack.Refused = []uint16{0}
		}
		f.step.SendPacket(from, message.KindAck, ack.AppendEncoded)
	}
	return !isFenced
}

func (f *Fetcher) holdBlock(from chain.ValidatorID, block *chain.Block) {
	if missing := f.findMissing(block.ID); f.chain.HoldBlock(block, missing != nil) != nil {
		f.missing = slices.DeleteFunc(f.missing, func(other *missingBlock) bool { return other == missing })
		if f.chain.FindNode(block.Parent) == nil {
			f.noteMissing(block.Parent, chain.Hash{}, block.Height-1, from, true)
		}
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
	pieces, topology := f.splitBlock(block), f.peers.GetTopology()
	for _, p := range pieces {
		f.sendHops(p, topology.PlanProposal(f.getRoute(p)))
	}
	// The others on this machine come last, since they take the core as soon as they have the block.
	f.sendHops(newWholePiece(block), topology.PlanAssignment(relay.Route{}, relay.Assignment{CoversMachine: true}))
}

func (f *Fetcher) sendHops(p piece, hops []relay.Hop) {
	copies := f.getCopies(p)
	for index, hop := range hops {
		if planned := (plannedHop{p.getIndex(), hop}); !slices.Contains(copies.plannedHops, planned) {
			copies.plannedHops = append(copies.plannedHops, planned)
			// In a small site all may be leaves. They take turns to acknowledge, or CanRelay would have no evidence.
			f.sendHop(p, hop, uint64(index) == p.header.Height%uint64(len(hops)) && f.testsOwnStreams(hop))
		}
	}
}

// testsOwnStreams reports whether the failure of hop counts for CanRelay. The leaves of one delegate are
// consecutive machines, which often fail together.
func (f *Fetcher) testsOwnStreams(hop relay.Hop) bool {
	isSibling := f.peers.GetMachine(hop.To) == f.step.Profiles[f.step.Self.ID].Machine
	return hop.Assignment.HasRange() || !isSibling && f.peers.GetTopology().IsSiteSmall()
}

// sendHop gives the range of a machine that has lately failed to the next.
func (f *Fetcher) sendHop(p piece, hop relay.Hop, probesLeaf bool) {
	to, topology := f.peers.GetID(hop.To), f.peers.GetTopology()
	if hop.To == topology.Self {
		f.sendHops(p, topology.PlanAssignment(f.getRoute(p), hop.Assignment))
		return
	} else if !hop.Assignment.HasWork() && !probesLeaf {
		f.sendCopy(to, message.BlockPrefix{}, p)
		return
	}
	stamp := f.step.NewStamp()
	if hop.Assignment.HasRange() && topology.HasMachineFailed(hop.To) {
		if replacement, found := topology.Reassign(f.getRoute(p), hop); found {
			// A timely acknowledgement of its own copy ends the penalty. Only a small block is cheap enough for that.
			if f.sendHop(p, replacement, false); p.chunk == nil {
				f.sendCopy(to, message.BlockPrefix{Stamp: stamp}, p)
			}
			return
		}
	}
	if f.sendCopy(to, message.BlockPrefix{Assignment: hop.Assignment, Stamp: stamp}, p); hop.Assignment.HasRange() {
		f.peers.NoteDelegate(hop.To)
	}
	deadline := f.step.Now + f.peers.GetAckTimeout(f.peers.IsLocal(to)) + f.estimateTransmissionTime(p.getTreeBytes())
	extra, isDuplicated := f.findExtraRoot(p, hop)
	if f.unacked = append(f.unacked, delegation{hop, p, stamp, f.step.Now, deadline, isDuplicated}); isDuplicated {
		f.sendHop(p, extra, false)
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
	f.getCopies(sent.piece).isAcknowledged = true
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
		if !f.getCopies(failed.piece).isAcknowledged && f.testsOwnStreams(failed.Hop) {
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
	isCurrent := failed.piece.header.Height >= f.chain.GetRoot().Height && f.peers.HasQuorum()
	// A further copy would only make a loaded or degraded machine later.
	isLateLeaf := !failed.Assignment.HasRange() && (f.peers.GetLoad(failed.To) >= liveness.HighLoad || f.peers.IsDegraded(failed.To))
	if replacement, found := f.peers.GetTopology().Reassign(f.getRoute(failed.piece), failed.Hop); found && isCurrent && !isLateLeaf && !failed.isDuplicated {
		f.sendHop(failed.piece, replacement, false)
	}
}
