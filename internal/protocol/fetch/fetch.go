// Package fetch owns the blocks that peers have named and this node lacks.
package fetch

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/relay"
	"rowena.example/snownet/internal/protocol/step"
)

// Fetcher is not safe for concurrent use.
type Fetcher struct {
	step  *step.Context
	chain *consensus.Chain
	peers *peers.View

	missing []*missingBlock
}

// New returns the part in its initial state.
func New(context *step.Context, blocks *consensus.Chain, view *peers.View) *Fetcher {
	return &Fetcher{step: context, chain: blocks, peers: view}
}

func (e *Fetcher) RelayBlock(block *chain.Block, hops []relay.Hop) {
	for _, hop := range hops {
		e.step.SendBlock(e.peers.GetID(hop.To), hop.Duty, block)
	}
}

const (
	// Grace is how long the relay may take to deliver a block that a peer has already named.
	Grace = 25 * time.Millisecond
	// A fetch is repeated after fetchRetryInterval, which doubles up to three times.
	fetchRetryInterval = 100 * time.Millisecond
	// missingLifetime is how long a block is fetched after the last peer named it.
	missingLifetime = time.Second
	// maxMissingBlocks caps the blocks being fetched. Past it, the highest is given up.
	maxMissingBlocks = 64
	// A block that is still missing after maxFetchWait no longer holds up a rival's proposal.
	maxFetchWait = 300 * time.Millisecond

	// A node serves an undecided block at 5 MB/s, after a burst of serveBurstTime. Otherwise its
	// first holders, whom every round may name, would be too busy to relay it.
	serveByteTime  = 200 * time.Nanosecond
	serveBurstTime = 20 * time.Millisecond
)

// missingBlock is a block that a peer has named and this node lacks.
type missingBlock struct {
	id     chain.Hash
	height uint64
	source chain.ValidatorID
	// sourceIsNear says that source is in this site and has not been asked yet.
	sourceIsNear                 bool
	firstNamedAt, namedAt, dueAt time.Duration
	requestCount                 int
}

func (e *Fetcher) findMissing(id chain.Hash) *missingBlock {
	for _, missing := range e.missing {
		if missing.id == id {
			return missing
		}
	}
	return nil
}

// NoteMissing records that source holds a block that this node lacks.
func (e *Fetcher) NoteMissing(id chain.Hash, height uint64, source chain.ValidatorID, grace time.Duration) {
	if height <= e.chain.GetRoot().Height || height > e.chain.GetHorizon() {
		return
	}
	missing := e.findMissing(id)
	if missing == nil {
		missing = &missingBlock{id: id, height: height, firstNamedAt: e.step.Now, dueAt: e.step.Now + grace}
		e.missing = append(e.missing, missing)
		slices.SortStableFunc(e.missing, func(a, b *missingBlock) int { return int(int64(a.height - b.height)) })
		e.missing = e.missing[:min(len(e.missing), maxMissingBlocks)]
	}
	missing.namedAt = e.step.Now
	if isNear := e.peers.IsInSite(source); isNear || !missing.sourceIsNear {
		missing.source, missing.sourceIsNear = source, isNear
	}
}

func (e *Fetcher) FetchMissingBlocks() {
	e.missing = slices.DeleteFunc(e.missing, func(missing *missingBlock) bool {
		return missing.height <= e.chain.GetRoot().Height || e.step.Now-missing.namedAt > missingLifetime
	})
	for _, missing := range e.missing {
		if !e.step.AwaitDeadline(missing.dueAt) {
			continue
		}
		e.step.SendPacket(missing.source, message.KindFetch, func(buffer []byte) []byte { return append(buffer, missing.id[:]...) })
		missing.dueAt, missing.sourceIsNear = e.step.Now+fetchRetryInterval<<min(missing.requestCount, 3), false
		missing.requestCount++
		e.step.Counters.FetchRequests++
		e.step.WakeAt(missing.dueAt)
	}
}

// ExpectsBlock reports whether a fetch is likely to bring a block at height soon.
func (e *Fetcher) ExpectsBlock(height uint64) bool {
	return slices.ContainsFunc(e.missing, func(missing *missingBlock) bool {
		return missing.height == height && e.step.Now-missing.firstNamedAt < maxFetchWait
	})
}

// ServeFetch sends a block, unless that exceeds its rate. The peer then asks another holder.
func (e *Fetcher) ServeFetch(from chain.ValidatorID, id chain.Hash) {
	block := e.chain.FindBlock(id)
	if block == nil {
		return
	}
	if node := e.chain.FindNode(id); node != nil && !node.ReserveCopy(e.step.Now, serveBurstTime, time.Duration(len(block.Bytes()))*serveByteTime) {
		return
	}
	e.step.SendBlock(from, relay.Duty{}, block)
}

// HoldBlock adds block to the tree if it has room, and returns its node or nil.
func (e *Fetcher) HoldBlock(block *chain.Block, result *execution.Result) *consensus.Node {
	if !e.chain.HasRoomFor(block, e.findMissing(block.ID) != nil) {
		return nil
	}
	e.missing = slices.DeleteFunc(e.missing, func(missing *missingBlock) bool { return missing.id == block.ID })
	return e.chain.HoldBlock(block, result)
}

// ReceiveBlock holds and relays a peer's block.
func (e *Fetcher) ReceiveBlock(from chain.ValidatorID, duty relay.Duty, block *chain.Block) {
	node := e.chain.FindNode(block.ID)
	if node == nil {
		if node = e.HoldBlock(block, nil); node != nil && e.chain.FindNode(block.Parent) == nil {
			e.NoteMissing(block.Parent, block.Height-1, from, Grace)
		}
	}
	// Two copies enter each site, so the same duty can arrive twice.
	if node == nil || node.AddDuty(duty) {
		e.RelayBlock(block, e.peers.GetTopology().PlanDuty(duty))
	}
}

func (e *Fetcher) CountMissing() int { return len(e.missing) }
