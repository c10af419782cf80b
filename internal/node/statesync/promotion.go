package statesync

import (
	"context"
	"errors"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
)

// methodPromote is optional: a peer may lack it.
const methodPromote = "sync1.promote"

// ServePromotions calls promoteNode when every archive node is leaving and one has chosen this node as
// its successor. promoteNode must store the role before it returns nil.
func ServePromotions(network Network, checkServable func() error, promoteNode func(leaver chain.ValidatorID) error) {
	handleJSON(server{network: network, checkServable: checkServable}, methodPromote, func(leaver chain.ValidatorID, _ struct{}) (struct{}, error) {
		return struct{}{}, promoteNode(leaver)
	})
}

// promoteSuccessor makes one member an archive node, unless another may stay. It prefers this node's site.
func (r *pruneRound) promoteSuccessor(ctx context.Context) {
	if r.mayOtherArchiveStay() {
		return
	}
	// The summaries register a successor that the operator has promoted, and that gossip has not announced yet.
	entries, err := r.client.fetchMemberRanges(ctx, r.otherMembers, r.client.getMemberRangeCutoff())
	if err != nil {
		return
	}
	membersByIsLocal := map[bool][]chain.Validator{}
	for _, entry := range entries {
		if isLocal := entry.member.Site == r.self.Site; entry.isAnswered {
			membersByIsLocal[isLocal] = append(membersByIsLocal[isLocal], entry.member)
		}
	}
	for _, candidate := range listIDs(slices.Concat(rankHolders(membersByIsLocal[true], 0), rankHolders(membersByIsLocal[false], 0))) {
		offers := r.askPeers(ctx, []chain.ValidatorID{candidate})
		if r.mayOtherArchiveStay() || ctx.Err() != nil {
			return
		}
		if len(offers) > 0 && offers[0].AcceptsCopies {
			_, err := callJSON[struct{}](ctx, r.client, candidate, methodPromote, struct{}{})
			if _, isRefused := errors.AsType[*p2p.RemoteError](err); !isRefused {
				// Its summary registers it, also if the reply was lost.
				_, _ = r.client.takeSurvey(ctx, []chain.ValidatorID{candidate})
				return
			}
		}
	}
}

// mayOtherArchiveStay reports whether another archive node is registered, and has not told this round that it is leaving.
func (r *pruneRound) mayOtherArchiveStay() bool {
	return slices.ContainsFunc(r.client.archives.ListNames(), func(name string) bool { return name != r.self.Name && !slices.Contains(r.leavingNames, name) })
}
