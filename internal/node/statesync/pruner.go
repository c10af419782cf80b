package statesync

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/store"
)

const (
	// targetCopyCount nodes keep each block that no archive node has. A node with a low disk leaves a
	// block to minCopyCount others.
	targetCopyCount = 3
	minCopyCount    = 2
	// maxCandidateCount bounds the members that are asked about one span of heights.
	maxCandidateCount = 32
	// maxRoundCalls is the number of peers after which a round examines no older span.
	maxRoundCalls = 256
	// roundDelayPerMember limits the rounds of all nodes together, and so the calls to one, to 20 a second.
	roundDelayPerMember = 50 * time.Millisecond
)

// PrunerState is what peers need to know of a node's Pruner.
type PrunerState struct {
	// RequiresCopies is false on a node without a Pruner, which deletes whatever exceeds its retention.
	RequiresCopies bool `json:"requires_copies,omitempty"`
	// IsDiskLow says that the node has no room for history beyond its retention.
	IsDiskLow bool `json:"is_disk_low,omitempty"`
	// HasExcess says that two consecutive rounds found expired blocks that the node may not prune.
	HasExcess bool `json:"has_excess,omitempty"`
	// IsPruning says that the node is about to prune blocks because nodes other than archives hold them.
	IsPruning bool `json:"is_pruning,omitempty"`
}

// Pruner decides which expired blocks a node deletes. In a network without archive nodes, it is all of
// them. Otherwise each needs one of these proofs:
//
//   - An archive node that stays has synced it.
//   - targetCopyCount members with room hold it, and precede this node in rankHolders. The first holders
//     in that order never find such members, so simultaneous rounds cannot delete every copy.
//   - This node's disk is low, and minCopyCount members with room hold it. One that follows this node
//     counts only between its own rounds, and its next round does not count this node.
//
// A round also asks members to copy the blocks that have too few holders. Only one call of RunRound may run at a time.
type Pruner struct {
	client  *Client
	storage *store.Store
	state   atomic.Pointer[PrunerState]
	// isOutOfSpace is the result of IsOutOfSpace.
	isOutOfSpace atomic.Bool
	// archived is the last round's result of findArchivedRanges, and lastArchived the last one that was not empty.
	archived, lastArchived atomic.Pointer[[]interval.Range]
	// hasHeardPeer says that the registry includes a peer's records, so that an empty one is evidence.
	hasHeardPeer bool
	hadExcess    bool
	// previousRanges were stored in the last round. Peers may not have received later blocks yet.
	previousRanges []interval.Range
}

// NewPruner returns the Pruner of storage, which was opened with RequiresCopies.
func NewPruner(client *Client, storage *store.Store) *Pruner {
	p := &Pruner{client: client, storage: storage}
	p.state.Store(new(PrunerState))
	p.archived.Store(new([]interval.Range))
	p.lastArchived.Store(new([]interval.Range))
	return p
}

// GetState returns the state for this node's Coverage.
func (p *Pruner) GetState() PrunerState {
	state := *p.state.Load()
	state.RequiresCopies = true
	return state
}

// IsOutOfSpace reports whether too few members have room for the blocks that no archive node has.
func (p *Pruner) IsOutOfSpace() bool { return p.isOutOfSpace.Load() }

// ListArchivedRanges returns the heights that archive nodes last reported to this node, unless it is one itself.
func (p *Pruner) ListArchivedRanges() []interval.Range {
	// AllHeights stands for a network without archive nodes.
	if archived := *p.lastArchived.Load(); !slices.Contains(archived, interval.All) && !p.storage.History.IsArchive() {
		return archived
	}
	return nil
}

// DrawRoundDelay returns a random delay for the next round, which grows with the roster.
func (p *Pruner) DrawRoundDelay() time.Duration {
	return rand.N(2 * roundDelayPerMember * time.Duration(1+len(p.client.archives.listStayingMembers())))
}

// pruneRound is the state of one call of RunRound.
type pruneRound struct {
	*Pruner
	self      chain.Validator
	own       summary
	isDiskLow bool
	// otherMembers are the staying members but self.
	otherMembers []chain.Validator
	isOnlyMember bool
	// replies has an entry for each peer that was asked: nil if it is silent, leaving or in another epoch.
	replies map[chain.ValidatorID]*summary
	// leavingNames are the peers that have replied with IsLeaving.
	leavingNames []string
}

func (p *Pruner) newRound(isDiskLow bool) (*pruneRound, error) {
	own, err := buildSummary(p.storage, Coverage{})
	r := &pruneRound{Pruner: p, self: p.client.network.GetSelf().Validator, own: own, isDiskLow: isDiskLow, replies: map[chain.ValidatorID]*summary{}}
	members := p.client.archives.listStayingMembers()
	r.otherMembers = slices.DeleteFunc(slices.Clone(members), func(member chain.Validator) bool { return member.Name == r.self.Name })
	r.isOnlyMember = len(members) > 0 && len(r.otherMembers) == 0
	return r, err
}

// RunRound exchanges archive records with peers, prunes what their replies allow, and replaces lost copies.
func (p *Pruner) RunRound(ctx context.Context, isDiskLow bool) error {
	history := p.storage.History
	r, err := p.newRound(isDiskLow)
	if err != nil {
		return err
	}
	sample := p.client.drawSample(0)
	if len(r.askPeers(ctx, sample[:min(len(sample), 1)])) > 0 || r.isOnlyMember {
		p.hasHeardPeer = true
	}
	archived := r.findArchivedRanges(ctx)
	previouslyArchived := *p.archived.Swap(&archived)
	if len(archived) > 0 {
		p.lastArchived.Store(&archived)
	}
	excess := interval.Subtract(history.ListExpiredRanges(), archived)

	// Peers must see this state before any reply that counts as a copy is requested.
	p.state.Store(&PrunerState{IsDiskLow: isDiskLow, HasExcess: p.GetState().HasExcess, IsPruning: len(excess) > 0})
	hasFullPeer := r.hasFullPeer()
	for peer, offer := range r.replies {
		if offer != nil {
			delete(r.replies, peer)
		}
	}
	err = history.Prune(archived, r.findCopiedRanges(ctx, excess))
	hasExcess := len(interval.Subtract(history.ListExpiredRanges(), archived)) > 0
	state := PrunerState{IsDiskLow: isDiskLow, HasExcess: hasExcess && p.hadExcess}
	p.state.Store(&state)
	p.hadExcess = hasExcess

	isFull := state.HasExcess && isDiskLow
	needsCheck := state.HasExcess || hasFullPeer || p.IsOutOfSpace()
	p.isOutOfSpace.Store(needsCheck && !r.findMembersWithRoom(ctx) && (isFull || r.hasFullPeer()))

	// The holders of a block may all have a retention that it does not exceed.
	if isArchiveSilent := !r.own.IsArchive && len(archived)+len(previouslyArchived) == 0; isArchiveSilent || state.HasExcess {
		excess = interval.Subtract(history.ListExpiredRanges(), archived)
		r.replicateRanges(ctx, interval.Merge(excess, interval.Subtract(intersectRanges(history.ListRanges(), p.previousRanges), *p.lastArchived.Load())))
	}
	p.previousRanges = r.own.Ranges
	return err
}

// askPeers returns the usable summaries of peers. It calls those that the round has not asked yet.
func (r *pruneRound) askPeers(ctx context.Context, peers []chain.ValidatorID) (offers []summary) {
	unasked := slices.DeleteFunc(slices.Clone(peers), func(peer chain.ValidatorID) bool { _, isAsked := r.replies[peer]; return isAsked })
	surveyed, _ := r.client.takeSurvey(ctx, unasked) // A silent peer proves nothing.
	for _, peer := range unasked {
		r.replies[peer] = nil
		if offer, isAnswered := surveyed.summaries[peer]; isAnswered && offer.Epoch == r.own.Epoch && !offer.IsLeaving {
			r.replies[peer] = &offer
		} else if offer.IsLeaving {
			r.leavingNames = append(r.leavingNames, offer.Name)
		}
	}
	for _, peer := range peers {
		if offer := r.replies[peer]; offer != nil {
			offers = append(offers, *offer)
		}
	}
	return offers
}

// askHolders is askPeers without the peers that would delete the last copy of a block.
func (r *pruneRound) askHolders(ctx context.Context, peers []chain.ValidatorID) []summary {
	return slices.DeleteFunc(r.askPeers(ctx, peers), func(offer summary) bool { return !offer.RequiresCopies && !offer.IsArchive })
}

// findArchivedRanges returns the heights that need no other copy.
func (r *pruneRound) findArchivedRanges(ctx context.Context) []interval.Range {
	if r.own.IsArchive {
		return nil
	}
	archived := r.askArchives(ctx, r.storage.History.ListExpiredRanges())
	if r.hasHeardPeer && len(r.client.archives.ListNames()) == 0 {
		// A later archive node must not wait for the nodes that have drained. head is read first, since a later block may evict a node.
		archives := r.client.archives
		if head := archives.getHead(); len(archives.ListEvictedNames()) == 0 {
			archives.settleEvictions(head)
		}
		return []interval.Range{interval.All}
	}
	return archived
}

// askArchives returns the synced heights of one archive node after another, until they cover required.
func (r *pruneRound) askArchives(ctx context.Context, required []interval.Range) (archived []interval.Range) {
	for _, peer := range r.client.shufflePeers() {
		if !peer.Archive || !slices.Contains(r.client.archives.ListNames(), peer.Name) && !slices.Contains(r.otherMembers, peer.Validator) {
			continue
		}
		if offers := r.askPeers(ctx, []chain.ValidatorID{peer.ID}); len(offers) > 0 && offers[0].IsArchive {
			archived = interval.Merge(archived, offers[0].listSyncedRanges())
			if len(interval.Subtract(required, archived)) == 0 {
				break
			}
		}
	}
	return archived
}

// findCopiedRanges returns the heights of excess that enough other members keep.
func (r *pruneRound) findCopiedRanges(ctx context.Context, excess []interval.Range) (copied []interval.Range) {
	for _, span := range slices.Backward(splitSpans(excess)) {
		if len(r.replies) < maxRoundCalls && ctx.Err() == nil {
			copied = append(copied, r.findCopiesInSpan(ctx, span)...)
		}
	}
	return copied
}

// findCopiesInSpan is findCopiedRanges for heights with one ranking.
func (r *pruneRound) findCopiesInSpan(ctx context.Context, span interval.Range) []interval.Range {
	ranked := rankHolders(append(slices.Clone(r.otherMembers), r.self), span.First)
	ownRank := slices.Index(ranked, r.self)
	preceding := ranked[:ownRank]
	candidates, requiredCount := preceding, targetCopyCount
	if r.isDiskLow {
		candidates, requiredCount = slices.Concat(preceding, ranked[ownRank+1:]), minCopyCount
	}
	if len(candidates) < requiredCount {
		return nil
	}
	counter := newCopyCounter(span, requiredCount)
	for batch := range slices.Chunk(listIDs(candidates[:min(len(candidates), maxCandidateCount)]), targetCopyCount) {
		for _, offer := range r.askHolders(ctx, batch) {
			if offer.IsDiskLow || offer.IsPruning && !slices.ContainsFunc(preceding, func(member chain.Validator) bool { return member.Name == offer.Name }) {
				continue
			}
			counter.addCopy(offer.listSyncedRanges())
		}
		if len(counter.listHeightsBelow(requiredCount)) == 0 {
			break
		}
	}
	return counter[requiredCount]
}

// findMembersWithRoom reports whether minCopyCount members can keep the newest blocks, or all that
// answer if they are fewer.
func (r *pruneRound) findMembersWithRoom(ctx context.Context) bool {
	countsByIsDiskLow := map[bool]int{r.isDiskLow: 1}
	ranked := rankHolders(r.otherMembers, r.own.Height)
	for batch := range slices.Chunk(listIDs(ranked[:min(len(ranked), maxCandidateCount)]), targetCopyCount) {
		if countsByIsDiskLow[false] >= minCopyCount {
			break
		}
		for _, offer := range r.askHolders(ctx, batch) {
			countsByIsDiskLow[offer.IsDiskLow]++
		}
	}
	return countsByIsDiskLow[false] >= minCopyCount || countsByIsDiskLow[true] == 0
}

// hasFullPeer reports whether a peer that has replied keeps blocks for which it has no room.
func (r *pruneRound) hasFullPeer() bool {
	for _, offer := range r.replies {
		if offer != nil && offer.HasExcess && offer.IsDiskLow {
			return true
		}
	}
	return false
}
