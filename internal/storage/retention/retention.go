package retention

import (
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/archiveset"
	"rowena.example/snownet/internal/platform/interval"
)

// TargetCopyCount members keep each block that no archive has. A node with a low disk leaves a block to
// MinCopyCount others.
const (
	TargetCopyCount = 3
	MinCopyCount    = 2
)

// Reply is a peer's answer in the current round, from the caller's epoch.
type Reply struct {
	Name     string
	Instance chain.InstanceID
	// IsMember says that the peer is in the roster, and IsLeaving that it is draining.
	IsMember, IsLeaving bool
	IsDiskLow           bool
	// IsPruning says that the peer's own round is relying on other members' copies.
	IsPruning bool
	// Synced is the proven heights that would survive a power loss, and Expired those beyond the peer's retention.
	Synced, Expired []interval.Range
}

// Input is what one node knows in one round.
type Input struct {
	Format    chain.FormatVersion
	Archives  *archiveset.Set
	Name      string
	IsDiskLow bool
	// Expired is the stored heights beyond the node's retention. An archive has none.
	Expired []interval.Range
	Replies []Reply
	// HasSilentMember says that a member was asked and did not reply.
	HasSilentMember bool
}

// Plan says which heights a node may delete, by their reason.
type Plan struct {
	// Released heights need no copy on this node: an archive has synced them, or the network has no
	// archives and has discarded them. They include heights that have not expired yet.
	Released []interval.Range
	// Copied heights have expired, and other members keep them.
	Copied []interval.Range
	// Discardable heights may be deleted only after the chain has accepted their chain.Discard.
	Discardable []interval.Range
}

// PlanPruning applies these rules, from chain.Format1 on. A draining peer is never a copy.
//
//   - A height is released once a member of the archive set has synced it.
//   - It is copied once TargetCopyCount members with room hold it, and precede this node in its ranking.
//     The first holders never find such members, so simultaneous rounds cannot delete every copy.
//   - For a node with a low disk, MinCopyCount members with room suffice. One that follows it in the
//     ranking counts only between its own rounds, and its next round does not count this node.
//   - If archives are disabled, a height is instead copied while it is within a member's retention, and
//     released once it is discarded.
func PlanPruning(input Input) Plan {
	switch {
	case input.Format < chain.Format1:
		return Plan{}
	case input.Archives.IsDisabled():
		return planWithoutArchives(input)
	}
	plan := Plan{Released: ListArchivedRanges(input.Archives, input.Replies)}
	for _, span := range SplitSpans(interval.Subtract(input.Expired, plan.Released)) {
		plan.Copied = append(plan.Copied, listCopiedRanges(input, span)...)
	}
	plan.Copied = interval.Merge(plan.Copied)
	return plan
}

// ListArchivedRanges returns the heights that the staying members of archives have synced.
func ListArchivedRanges(archives *archiveset.Set, replies []Reply) (archived []interval.Range) {
	for _, reply := range replies {
		if archives.Contains(reply.Instance) && !reply.IsLeaving {
			archived = interval.Merge(archived, reply.Synced)
		}
	}
	return archived
}

// listCopiedRanges returns the heights of span, which has one ranking, that enough other members keep.
func listCopiedRanges(input Input, span interval.Range) []interval.Range {
	requiredCount := TargetCopyCount
	if input.IsDiskLow {
		requiredCount = MinCopyCount
	}
	counter := NewCopyCounter(span, requiredCount)
	for _, reply := range input.Replies {
		keepsCopy := compareRanks(reply.Name, input.Name, span.First) < 0 || input.IsDiskLow && !reply.IsPruning
		if keepsCopy && reply.IsMember && !reply.IsLeaving && !reply.IsDiskLow {
			counter.AddCopy(reply.Synced)
		}
	}
	return counter[requiredCount]
}

func planWithoutArchives(input Input) Plan {
	plan := Plan{Released: input.Archives.ListDiscarded()}
	var retained []interval.Range
	for _, reply := range input.Replies {
		if reply.IsMember && !reply.IsLeaving {
			retained = interval.Merge(retained, interval.Subtract(reply.Synced, reply.Expired))
		}
	}
	expired := interval.Subtract(input.Expired, plan.Released)
	plan.Copied = interval.Intersect(expired, retained)
	if len(expired) > 0 && !input.HasSilentMember {
		// Older heights would have expired by now too. Their last holder may have lost its disk.
		expired = interval.Subtract([]interval.Range{{First: 1, Last: expired[len(expired)-1].Last}}, plan.Released)
	}
	plan.Discardable = interval.Subtract(expired, retained)
	return plan
}
