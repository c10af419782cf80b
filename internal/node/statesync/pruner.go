package statesync

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/retention"
	"rowena.example/snownet/internal/storage/store"
)

const (
	// maxCandidateCount bounds the members that are asked about one span of heights.
	maxCandidateCount = 32
	// maxRoundCalls is the number of peers after which a round examines no older span.
	maxRoundCalls = 256
	// roundDelayPerMember limits the rounds of all nodes together, and so the calls to one, to 20 a second.
	roundDelayPerMember = 50 * time.Millisecond
)

// PrunerState is what peers need to know of a node's Pruner.
type PrunerState struct {
	// IsDiskLow says that the node has no room for history beyond its retention.
	IsDiskLow bool `json:"is_disk_low,omitempty"`
	// HasExcess says that two consecutive rounds found expired blocks that the node may not prune.
	HasExcess bool `json:"has_excess,omitempty"`
	// IsPruning says that the node is about to prune blocks because nodes other than archives hold them.
	IsPruning bool `json:"is_pruning,omitempty"`
}

// Pruner collects the replies that retention.PlanPruning needs, and carries out its plan. A round also asks
// members to copy the blocks that have too few holders. Only one call of RunRound may run at a time.
type Pruner struct {
	client  *Client
	storage *store.Store
	state   atomic.Pointer[PrunerState]
	// isOutOfSpace is the result of IsOutOfSpace.
	isOutOfSpace atomic.Bool
	// discardRanges asks the chain to discard heights, as of requestHeight, and waits briefly for the result.
	discardRanges func(ctx context.Context, requestHeight uint64, heights []interval.Range)
	// archived is the last round's retention.Plan.Released, and lastArchived the last one that was not empty.
	archived, lastArchived atomic.Pointer[[]interval.Range]
	hadExcess              bool
	// previousRanges were stored in the last round. Peers may not have received later blocks yet.
	previousRanges []interval.Range
}

// NewPruner returns the Pruner of storage, which was opened with RequiresCopies.
func NewPruner(client *Client, storage *store.Store, discardRanges func(context.Context, uint64, []interval.Range)) *Pruner {
	p := &Pruner{client: client, storage: storage, discardRanges: discardRanges}
	p.state.Store(new(PrunerState))
	p.archived.Store(new([]interval.Range))
	p.lastArchived.Store(new([]interval.Range))
	return p
}

// GetState returns the state for this node's Coverage.
func (p *Pruner) GetState() PrunerState { return *p.state.Load() }

// IsOutOfSpace reports whether too few members have room for the blocks that no archive node has.
func (p *Pruner) IsOutOfSpace() bool { return p.isOutOfSpace.Load() }

// ListArchivedRanges returns the heights that archive nodes last reported to this node, unless it is one itself.
func (p *Pruner) ListArchivedRanges() []interval.Range {
	if p.client.GetChainView().Archives.IsDisabled() || p.storage.History.IsArchive() {
		return nil
	}
	return *p.lastArchived.Load()
}

// DrawRoundDelay returns a random delay for the next round, which grows with the roster.
func (p *Pruner) DrawRoundDelay() time.Duration {
	return rand.N(2 * roundDelayPerMember * time.Duration(1+len(p.client.GetChainView().listOtherMembers(""))))
}

// pruneRound is the state of one call of RunRound or HandOver.
type pruneRound struct {
	*Pruner
	view      ChainView
	self      chain.Validator
	own       summary
	isDiskLow bool
	// otherMembers are the staying members but self.
	otherMembers []chain.Validator
	// replies has an entry for each peer that was asked: nil if it is silent or not proven to be on this chain.
	replies map[chain.ValidatorID]*summary
}

func (p *Pruner) newRound(isDiskLow bool) (*pruneRound, error) {
	own, err := buildSummary(p.storage, Coverage{})
	r := &pruneRound{
		Pruner: p, view: p.client.GetChainView(), self: p.client.network.GetSelf().Validator, own: own, isDiskLow: isDiskLow,
		replies: map[chain.ValidatorID]*summary{},
	}
	r.otherMembers = r.view.listOtherMembers(r.self.Name)
	return r, err
}

// RunRound prunes what the peers' replies allow, and replaces lost copies.
func (p *Pruner) RunRound(ctx context.Context, isDiskLow bool) error {
	r, err := p.newRound(isDiskLow)
	if err != nil {
		return err
	}
	if r.view.Archives.IsDisabled() {
		return r.pruneWithoutArchives(ctx)
	}
	return r.pruneWithArchives(ctx)
}

func (r *pruneRound) pruneWithoutArchives(ctx context.Context) error {
	if expired := interval.Subtract(r.own.Expired, r.view.Archives.ListDiscarded()); len(expired) > 0 {
		r.askUntilCopied(ctx, retention.RankHolders(r.otherMembers, expired[len(expired)-1].Last), holderBatchSize, expired)
	}
	plan := r.planPruning(r.own.Expired)
	if len(plan.Discardable) > 0 {
		r.discardRanges(ctx, r.view.Height, plan.Discardable)
		if r.view = r.client.GetChainView(); !r.view.Archives.IsDisabled() {
			return nil
		}
		plan = r.planPruning(r.own.Expired)
	}
	r.archived.Store(&plan.Released)
	r.lastArchived.Store(new([]interval.Range))
	r.state.Store(&PrunerState{IsDiskLow: r.isDiskLow})
	r.isOutOfSpace.Store(false)
	return r.storage.History.Prune(plan.Released, plan.Copied)
}

func (r *pruneRound) pruneWithArchives(ctx context.Context) error {
	history := r.storage.History
	sample := r.client.drawSample(0)
	r.askPeers(ctx, sample[:min(len(sample), 1)]) // This finds full peers.
	if !r.own.IsArchive {
		r.askArchives(ctx, r.own.Expired)
	}
	archived := r.planPruning(nil).Released
	previouslyArchived := *r.archived.Swap(&archived)
	if len(archived) > 0 {
		r.lastArchived.Store(&archived)
	}
	excess := interval.Subtract(history.ListExpiredRanges(), archived)

	// Peers must see this state before any reply that counts as a copy is requested.
	r.state.Store(&PrunerState{IsDiskLow: r.isDiskLow, HasExcess: r.GetState().HasExcess, IsPruning: len(excess) > 0})
	hasFullPeer := r.hasFullPeer()
	maps.DeleteFunc(r.replies, func(_ chain.ValidatorID, offer *summary) bool { return offer != nil })
	r.askRankedHolders(ctx, excess)
	err := history.Prune(archived, r.planPruning(excess).Copied)
	excess = interval.Subtract(history.ListExpiredRanges(), archived)
	state := PrunerState{IsDiskLow: r.isDiskLow, HasExcess: len(excess) > 0 && r.hadExcess}
	r.state.Store(&state)
	r.hadExcess = len(excess) > 0

	isFull := state.HasExcess && r.isDiskLow
	needsCheck := state.HasExcess || hasFullPeer || r.IsOutOfSpace()
	r.isOutOfSpace.Store(needsCheck && !r.findMembersWithRoom(ctx) && (isFull || r.hasFullPeer()))

	// The holders of a block may all have a retention that it does not exceed.
	if isArchiveSilent := !r.own.IsArchive && len(archived)+len(previouslyArchived) == 0; isArchiveSilent || state.HasExcess {
		r.replicateRanges(ctx, interval.Merge(excess, interval.Subtract(interval.Intersect(history.ListRanges(), r.previousRanges), *r.lastArchived.Load())))
	}
	r.previousRanges = r.own.Ranges
	return err
}

// planPruning returns the plan for expired, from the replies so far.
func (r *pruneRound) planPruning(expired []interval.Range) retention.Plan {
	replies := r.listReplies()
	return retention.PlanPruning(retention.Input{
		Format: r.view.Format, Archives: r.view.Archives, Name: r.self.Name, IsDiskLow: r.isDiskLow, Expired: expired,
		Replies: replies, HasSilentMember: len(replies) < len(r.replies),
	})
}

func (r *pruneRound) listReplies() (replies []retention.Reply) {
	for peer, offer := range r.replies {
		if offer != nil {
			replies = append(replies, retention.Reply{
				Name: offer.Name, Instance: offer.Instance, IsMember: r.view.isStayingMember(peer), IsLeaving: offer.IsLeaving,
				IsDiskLow: offer.IsDiskLow, IsPruning: offer.IsPruning, Synced: offer.listSyncedRanges(), Expired: offer.Expired,
			})
		}
	}
	return replies
}

// askPeers returns the summaries of those of peers that answer and stay. It calls those that the round has not asked yet.
func (r *pruneRound) askPeers(ctx context.Context, peers []chain.ValidatorID) (offers []summary) {
	unasked := slices.DeleteFunc(slices.Clone(peers), func(peer chain.ValidatorID) bool { _, isAsked := r.replies[peer]; return isAsked })
	surveyed, _ := r.client.takeSurvey(ctx, unasked) // A silent peer proves nothing.
	for _, peer := range unasked {
		r.replies[peer] = nil
		if offer, isAnswered := surveyed.summaries[peer]; isAnswered {
			r.replies[peer] = &offer
		}
	}
	for _, peer := range peers {
		if offer := r.replies[peer]; offer != nil && !offer.IsLeaving {
			offers = append(offers, *offer)
		}
	}
	return offers
}

// askArchives returns the synced heights of one other archive after another, until they cover required.
func (r *pruneRound) askArchives(ctx context.Context, required []interval.Range) (archived []interval.Range) {
	for _, peer := range r.client.shufflePeers() {
		if peer.Name == r.self.Name || !r.view.Archives.ContainsName(peer.Name) {
			continue
		}
		r.askPeers(ctx, []chain.ValidatorID{peer.ID})
		if archived = retention.ListArchivedRanges(r.view.Archives, r.listReplies()); len(archived) > 0 && len(interval.Subtract(required, archived)) == 0 {
			break
		}
	}
	return archived
}

// askRankedHolders asks the members whose copies of excess can count, newest span first.
func (r *pruneRound) askRankedHolders(ctx context.Context, excess []interval.Range) {
	for _, span := range slices.Backward(retention.SplitSpans(excess)) {
		if len(r.replies) >= maxRoundCalls || ctx.Err() != nil {
			return
		}
		ranked := retention.RankHolders(append(slices.Clone(r.otherMembers), r.self), span.First)
		if ownRank := slices.Index(ranked, r.self); r.isDiskLow {
			r.askUntilCopied(ctx, slices.Delete(ranked, ownRank, ownRank+1), retention.TargetCopyCount, []interval.Range{span})
		} else if ownRank >= retention.TargetCopyCount {
			r.askUntilCopied(ctx, ranked[:ownRank], retention.TargetCopyCount, []interval.Range{span})
		}
	}
}

// askUntilCopied asks the first maxCandidateCount of candidates, batchSize at a time, until the plan has all of expired as copied.
func (r *pruneRound) askUntilCopied(ctx context.Context, candidates []chain.Validator, batchSize int, expired []interval.Range) {
	for batch := range slices.Chunk(listIDs(candidates[:min(len(candidates), maxCandidateCount)]), batchSize) {
		if r.askPeers(ctx, batch); len(interval.Subtract(expired, r.planPruning(expired).Copied)) == 0 {
			return
		}
	}
}

// findMembersWithRoom reports whether retention.MinCopyCount members can keep the newest blocks, or all that
// answer if they are fewer.
func (r *pruneRound) findMembersWithRoom(ctx context.Context) bool {
	countsByIsDiskLow := map[bool]int{r.isDiskLow: 1}
	ranked := retention.RankHolders(r.otherMembers, r.own.Height)
	for batch := range slices.Chunk(listIDs(ranked[:min(len(ranked), maxCandidateCount)]), retention.TargetCopyCount) {
		if countsByIsDiskLow[false] >= retention.MinCopyCount {
			break
		}
		for _, offer := range r.askPeers(ctx, batch) {
			countsByIsDiskLow[offer.IsDiskLow]++
		}
	}
	return countsByIsDiskLow[false] >= retention.MinCopyCount || countsByIsDiskLow[true] == 0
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
