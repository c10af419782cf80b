package statesync

import (
	"context"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/retention"
)

// HandOverStep is the result of one attempt to leave this node's blocks to others.
type HandOverStep struct {
	// Pending is the heights that have too few other copies.
	Pending []interval.Range
	// IsQuarantineNeeded says that Pending has heights which only the quarantine may hold.
	IsQuarantineNeeded bool
	// Discardable is those that no member holds or accepts, if archives are disabled.
	Discardable []interval.Range
	// IsArchive is the role for which the copies were checked. NeedsSuccessor then says that no other archive
	// which stays has answered.
	IsArchive, NeedsSuccessor bool
	// Height is the accepted height before the first peer was asked. A change that relies on the replies
	// takes it as its RequestHeight.
	Height uint64
}

// IsComplete reports whether the node's blocks are no longer needed.
func (s HandOverStep) IsComplete() bool { return len(s.Pending) == 0 && !s.NeedsSuccessor }

// HandOver checks the other copies of this node's blocks up to lastHeight. Those of an archive need another
// archive, which backfills by itself. For any other node, it asks members to copy them. It may run
// concurrently with RunRound. The heights in quarantined count as stored, unless they are discarded.
//
// Peers must see Coverage.IsLeaving before a drain calls it, so that two leaving nodes cannot count on each other.
func (p *Pruner) HandOver(ctx context.Context, lastHeight uint64, quarantined ...interval.Range) (HandOverStep, error) {
	r, err := p.newRound(false)
	step := HandOverStep{Height: r.view.Height, IsArchive: r.own.IsArchive}
	if err != nil {
		return step, err
	}
	r.own.IsLeaving = true
	// A withheld or quarantined block may turn out to be the only copy of its height.
	withheld := interval.Subtract(interval.Merge(p.client.history.ListWithheldRanges(), quarantined), r.view.Archives.ListDiscarded())
	stored := interval.Intersect(interval.Merge(r.own.Ranges, withheld), []interval.Range{{First: 1, Last: lastHeight}})
	if r.view.Archives.IsDisabled() && !r.own.IsArchive {
		stored = interval.Subtract(stored, r.view.Archives.ListDiscarded())
	}
	step.Pending = interval.Subtract(stored, r.askArchives(ctx, stored))
	step.IsQuarantineNeeded = len(interval.Intersect(step.Pending, quarantined)) > 0
	if r.own.IsArchive {
		step.NeedsSuccessor = !slices.ContainsFunc(r.listReplies(), func(reply retention.Reply) bool {
			return r.view.Archives.Contains(reply.Instance) && !reply.IsLeaving
		})
	} else {
		requested, unheld := r.replicateRanges(ctx, step.Pending)
		if step.Pending = interval.Merge(requested, unheld); r.view.Archives.IsDisabled() {
			step.Discardable = interval.Subtract(unheld, requested)
		}
	}
	return step, nil
}

// FindSuccessor returns the member that is to replace this archive node, unless no member accepts the role.
func (p *Pruner) FindSuccessor(ctx context.Context) (successor chain.Archive, isFound bool) {
	r, err := p.newRound(false)
	if err != nil {
		return successor, false
	}
	membersByIsLocal := map[bool][]chain.Validator{}
	for _, member := range retention.RankHolders(r.otherMembers, 0) {
		if isLocal := member.Site == r.self.Site; len(membersByIsLocal[isLocal]) < maxCandidateCount {
			membersByIsLocal[isLocal] = append(membersByIsLocal[isLocal], member)
		}
	}
	members := slices.Concat(membersByIsLocal[true], membersByIsLocal[false])
	r.askPeers(ctx, listIDs(members))
	var candidates []retention.Candidate
	instances := map[string]chain.InstanceID{}
	for _, member := range members {
		if offer := r.replies[member.ID]; offer != nil && !offer.IsLeaving && !offer.RefusesArchiveRole && (offer.AcceptsCopies || offer.IsArchive) {
			candidates = append(candidates, retention.Candidate{Name: member.Name, Site: member.Site, IsArchive: offer.IsArchive, Availability: retention.Available})
			instances[member.Name] = offer.Instance
		}
	}
	names := retention.ChooseSuccessors(candidates, []string{r.self.Site}, 1)
	if len(names) == 0 {
		return successor, false
	}
	return chain.Archive{Instance: instances[names[0]], Name: names[0]}, true
}
