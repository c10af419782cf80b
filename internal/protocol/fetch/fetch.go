// Package fetch gets blocks to every validator: it relays them down the tree that package relay plans,
// and fetches those that peers name and the tree did not bring.
package fetch

import (
	"cmp"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/step"
)

const (
	// A block from a new source takes handshakeRoundTrips: the request and its answer, TCP and TLS.
	handshakeRoundTrips = 3
	// For Timing.PacingTime after a long pause, a node fetches catchUpSpeed blocks in each block interval. The network
	// has gone on without it, and a faster catch-up would delay the validators that share its machine.
	catchUpSpeed = 5
	// maxMissingBlocks caps the blocks being fetched. Past it, the highest is given up.
	maxMissingBlocks = 64

	// A node serves an undecided block at 5 MB/s, after a burst of serveBurstTime. Otherwise its
	// first holders, whom every round may name, would be too busy to relay it.
	serveByteTime  = 200 * time.Nanosecond
	serveBurstTime = 20 * time.Millisecond
)

// missingBlock is a block that a peer has named and this node lacks.
type missingBlock struct {
	// parentID is zero if only a child has named the block.
	id, parentID chain.Hash
	height       uint64
	source       chain.ValidatorID
	// isSourceLocal says that source is in this site and has not been asked yet.
	isSourceLocal bool
	// isRelayed says that the relay should have brought the block.
	isRelayed                    bool
	firstNamedAt, namedAt, dueAt time.Duration
	requestCount                 int
	// requestedFrom is the peer that got the last request, which times out after timeout.
	requestedFrom chain.ValidatorID
	timeout       time.Duration
}

// Fetcher owns the missing blocks, and the copies that the node has sent.
type Fetcher struct {
	step  *step.Context
	chain *consensus.Chain
	peers *peers.View

	// missing is ordered by height.
	missing []*missingBlock
	// partials is ordered by age.
	partials []*partialBlock
	// copies has an entry for each undecided block that the node has relayed or served.
	copies map[chain.Hash]*blockCopies
	// unacked holds the delegations whose acknowledgement is due.
	unacked []delegation
	// supplier is the peer of this site that last answered a fetch, at suppliedAt. Its stream is open.
	supplier   chain.ValidatorID
	suppliedAt time.Duration
	// catchingUpUntil is Timing.CatchUpMemory after the node last missed more blocks than one height has.
	catchingUpUntil time.Duration
	// Until pacedUntil, a node that is catching up asks for no new block before nextRequestAt.
	pacedUntil, nextRequestAt time.Duration
	// The relay last brought a new piece of relayedHeight, at relayedAt.
	relayedHeight uint64
	relayedAt     time.Duration
	// handover names this node as the successor, and waits for its parent.
	handover *chain.Block
	// failedStamps are those of the latest delegations, which have all timed out. A late acknowledgement clears them too.
	failedStamps []uint64
	// damageReporter is the last peer to which a chunk of this node came damaged.
	damageReporter                       chain.ValidatorID
	damageReportedAt, damagesChunksUntil time.Duration
	// slowUntil has the time until which each slow root counts as such.
	slowUntil map[chain.ValidatorID]time.Duration
}

// New returns a Fetcher that misses nothing.
func New(context *step.Context, blocks *consensus.Chain, view *peers.View) *Fetcher {
	return &Fetcher{step: context, chain: blocks, peers: view, copies: map[chain.Hash]*blockCopies{}, slowUntil: map[chain.ValidatorID]time.Duration{}}
}

// HasMissingBlocks reports whether a block is being fetched.
func (f *Fetcher) HasMissingBlocks() bool { return len(f.missing) > 0 }

// ExpectsChild reports whether a fetch or further chunks are likely to bring a child of parent soon. The relay drops the
// remaining chunks of a fenced proposer, and the later blocks of its branch are no children of the backup's.
func (f *Fetcher) ExpectsChild(parent *consensus.Node) bool {
	minStartedAt := f.step.Now - f.getRelayGrace() - f.peers.GetAnswerTimeout()
	return slices.ContainsFunc(f.missing, func(missing *missingBlock) bool {
		return missing.height == parent.Height+1 && cmp.Or(missing.parentID, parent.ID) == parent.ID && missing.firstNamedAt > minStartedAt
	}) || slices.ContainsFunc(f.partials, func(partial *partialBlock) bool {
		return partial.parentID == parent.ID && partial.startedAt > minStartedAt && (partial.isComplete() || !f.isCutOff(partial))
	})
}

// isCutOff reports whether the proposer of partial was fenced so long ago that the chunks which had passed would be here.
func (f *Fetcher) isCutOff(partial *partialBlock) bool {
	demotion, _ := f.peers.FindDemotion(partial.proposer)
	return f.peers.RefusesBlocksFrom(partial.proposer) && f.step.AwaitDeadline(max(demotion.At, partial.updatedAt)+f.peers.GetUsualRoundTrip()+f.step.Timing.TimeoutMargin)
}

// getRelayGrace returns how long the relay may take. A fetch that overtakes a slow relay would double the bytes just
// when they are scarce. A gateway fetches first, for its whole machine, and the others allow as long again for that.
func (f *Fetcher) getRelayGrace() time.Duration {
	grace := f.step.Timing.MinRelayGrace + f.estimateBlockTime()
	if !f.peers.GetTopology().IsGateway() {
		grace *= 2
	}
	return grace
}

// estimateBlockTime takes a missing block to be as large as the tip.
func (f *Fetcher) estimateBlockTime() time.Duration {
	if tip := f.chain.GetTip(); tip.Block != nil {
		return f.estimateTransmissionTime(len(tip.Block.Bytes()))
	}
	return 0
}

// estimateTransmissionTime returns the time allowed for one height, if each proposer sends byteCount bytes.
func (f *Fetcher) estimateTransmissionTime(byteCount int) time.Duration {
	return time.Duration(f.step.Parameters.Proposers*byteCount) * f.step.Timing.GraceByteTime
}

func (f *Fetcher) findMissing(id chain.Hash) *missingBlock {
	if index := slices.IndexFunc(f.missing, func(missing *missingBlock) bool { return missing.id == id }); index >= 0 {
		return f.missing[index]
	}
	return nil
}

// NoteBranch fetches the blocks of a peer's answer that extend the root and that this node lacks.
// isRelayed says that the relay may still bring them.
func (f *Fetcher) NoteBranch(from chain.ValidatorID, branch *message.Branch, isRelayed bool) {
	rootID, isFenced := f.chain.GetRoot().ID, f.peers.RefusesBlocksFrom(from)
	extendsRoot, parentID := branch.Parent == rootID, branch.Parent
	for i := range branch.VoteStates {
		voteState := &branch.VoteStates[i]
		if voteState.Accepted && extendsRoot {
			f.dropLosers(branch.FromHeight+uint64(i), voteState.Preferred)
		}
		// A validator that finds its own lock invalid prefers nothing, and still holds the block.
		if id := cmp.Or(voteState.Preferred, voteState.Lock.Child); extendsRoot && !id.IsZero() && f.chain.FindNode(id) == nil && (!isFenced || voteState.Accepted) {
			f.noteMissing(id, parentID, branch.FromHeight+uint64(i), from, isRelayed && !voteState.Accepted)
		}
		// A branch that starts with an unlocked rival of this node's choice is needed only once that has won.
		if parent := f.chain.FindNode(parentID); parent != nil && !voteState.Accepted && !voteState.Lock.IsSet() && parent.PrefersOtherChild(voteState.Preferred) {
			return
		}
		extendsRoot, parentID = extendsRoot || voteState.Preferred == rootID, voteState.Preferred
	}
}

// dropLosers gives up the rivals of the block that a peer has accepted. Peers that have decided no longer hold them.
func (f *Fetcher) dropLosers(height uint64, winner chain.Hash) {
	f.missing = slices.DeleteFunc(f.missing, func(missing *missingBlock) bool { return missing.height == height && missing.id != winner })
}

func (f *Fetcher) noteMissing(id, parentID chain.Hash, height uint64, source chain.ValidatorID, isRelayed bool) {
	if height <= f.chain.GetRoot().Height || height > f.chain.GetHorizon() {
		return
	}
	now, missing := f.step.Now, f.findMissing(id)
	if missing == nil {
		if missing = (&missingBlock{id: id, height: height, isRelayed: isRelayed, firstNamedAt: now, dueAt: now}); isRelayed {
			missing.dueAt += f.getRelayGrace()
		}
		f.missing = append(f.missing, missing)
		slices.SortStableFunc(f.missing, func(a, b *missingBlock) int { return cmp.Compare(a.height, b.height) })
		f.missing = f.missing[:min(len(f.missing), maxMissingBlocks)]
	}
	missing.namedAt, missing.parentID = now, cmp.Or(parentID, missing.parentID)
	rank, currentRank := f.rankSource(source), f.rankSource(missing.source)
	isLocal, isOverdue := f.peers.IsLocal(source), missing.requestCount > 1 && missing.requestedFrom == missing.source
	if missing.source == 0 || isOverdue || rank < currentRank || rank == currentRank && (isLocal || !missing.isSourceLocal) {
		missing.source, missing.isSourceLocal = source, isLocal
	}
	if missing.requestCount > 0 && rank < f.rankSource(missing.requestedFrom) {
		missing.dueAt = now
	}
}

// sourceRank orders the peers that hold a block. A request never waits for a peer while one of a lower rank has named the block.
type sourceRank int

const (
	healthySource sourceRank = iota
	slowSource
	suspectedSource
)

func (f *Fetcher) rankSource(id chain.ValidatorID) sourceRank {
	if slot, isMember := f.peers.GetRoster().FindSlot(id); isMember && !f.peers.IsHeard(slot) {
		return suspectedSource
	} else if f.peers.IsSlow(id) {
		return slowSource
	}
	return healthySource
}

// Step sends the requests that are due, and reassigns the delegations that were not acknowledged.
func (f *Fetcher) Step() {
	f.spreadHandover()
	f.reassignUnacked()
	f.expirePartials()
	now, rootHeight := f.step.Now, f.chain.GetRoot().Height
	f.missing = slices.DeleteFunc(f.missing, func(missing *missingBlock) bool {
		return missing.height <= rootHeight || now-missing.namedAt > f.step.Timing.MissingLifetime
	})
	if f.isCatchingUp() {
		f.catchingUpUntil = now + f.step.Timing.CatchUpMemory
	}
	for _, missing := range f.missing {
		if partial := f.findPartial(missing.id); !f.step.AwaitDeadline(missing.dueAt) || partial != nil && partial.isComplete() {
			continue
		}
		if f.isQueuedInRelay(missing.height) {
			continue
		}
		if missing.requestCount == 0 && now < f.pacedUntil && f.isCatchingUp() {
			if !f.step.AwaitDeadline(f.nextRequestAt) {
				continue
			}
			f.nextRequestAt = now + f.peers.GetBlockInterval()/catchUpSpeed
		}
		f.requestBlock(missing)
	}
}

// NoteLongPause paces the catch-up that follows.
func (f *Fetcher) NoteLongPause() { f.pacedUntil = f.step.Now + f.step.Timing.PacingTime }

func (f *Fetcher) isCatchingUp() bool { return len(f.missing) > f.step.Parameters.Proposers }

// requestBlock asks a peer that named the block. A node that is catching up first asks its supplier,
// since every other source costs both sides a TLS handshake.
func (f *Fetcher) requestBlock(missing *missingBlock) {
	now, isFirst := f.step.Now, missing.requestCount == 0
	if isFirst && now < min(f.catchingUpUntil, f.suppliedAt+f.step.Timing.CatchUpMemory) && f.supplier != 0 && !f.peers.IsSlow(f.supplier) {
		missing.requestedFrom, missing.timeout = f.supplier, f.peers.GetAckTimeout(true)
	} else {
		missing.requestedFrom, missing.timeout = missing.source, f.peers.GetAckTimeout(missing.isSourceLocal && isFirst)<<min(missing.requestCount/2, 2)
		missing.isSourceLocal = false
	}
	if f.isCatchingUp() {
		missing.timeout *= handshakeRoundTrips // A second source would double the work.
	} else if f.step.Parameters.Proposers == 1 {
		missing.timeout += f.estimateBlockTime() / 2 // That time is for the relay's two hops within a site.
	}
	request := message.FetchRequest{BlockID: missing.id}
	if partial := f.findPartial(missing.id); partial != nil {
		request.HeldChunks = partial.held
	}
	f.step.SendPacket(missing.requestedFrom, message.KindFetch, request.AppendEncoded)
	missing.dueAt = now + missing.timeout
	missing.requestCount++
	f.step.Counters.FetchRequests++
	f.step.WakeAt(missing.dueAt)
}

// noteFetched restarts the timeouts of the requests that are queued behind a block that source has sent.
func (f *Fetcher) noteFetched(source chain.ValidatorID, height uint64) {
	if f.peers.IsLocal(source) {
		f.supplier, f.suppliedAt = source, f.step.Now
	}
	for _, missing := range f.missing {
		if missing.requestedFrom == source && missing.height > height {
			missing.dueAt = f.step.Now + missing.timeout
		}
	}
}

// ServeFetch sends what request lacks of a block, unless that exceeds its rate. The peer then asks another holder.
func (f *Fetcher) ServeFetch(from chain.ValidatorID, request message.FetchRequest) {
	if encoded := f.chain.FindCompactedBlock(request.BlockID); encoded != nil {
		f.step.SendDelta(from, message.BlockPrefix{}, nil, encoded)
		return
	}
	block := f.chain.FindBlock(request.BlockID)
	if block == nil {
		return
	}
	copies := &blockCopies{} // A decided block has no limit.
	if block.Height > f.chain.GetRoot().Height {
		copies = f.getCopies(newWholePiece(block))
	}
	if f.step.Now < copies.servedUntil {
		return
	}
	if f.damagesChunks() {
		request.HeldChunks = 0
	}
	byteCount := 0
	if request.HeldChunks == 0 {
		byteCount = len(block.Bytes())
		f.step.SendBlock(from, message.BlockPrefix{}, block)
	}
	for index := range message.CountChunks(len(block.Bytes())) {
		if request.HeldChunks != 0 && !request.HeldChunks.Contains(index) {
			chunk := message.NewChunk(block, index)
			byteCount += len(chunk.Data)
			f.step.SendChunk(from, message.BlockPrefix{}, block, chunk)
		}
	}
	copies.servedUntil = max(copies.servedUntil, f.step.Now-serveBurstTime) + time.Duration(byteCount)*serveByteTime
}
