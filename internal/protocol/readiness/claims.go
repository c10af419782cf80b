package readiness

import (
	"cmp"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
)

const (
	// maxClaims caps a claimList. Past it, the claim with the lowest value is dropped.
	maxClaims = 64
	// RecheckInterval is the age from which the sender of a claim is queried again.
	RecheckInterval = 500 * time.Millisecond
)

// claim is a peer's statement that this node is behind: a height, an epoch or a vote sequence. The peer
// may run a faulty release, so its next answer can retract the claim.
type claim struct {
	from       chain.ValidatorID
	value      uint64
	receivedAt time.Duration
}

// claimList has at most one claim for each peer, lowest value first.
type claimList []claim

// replace stores next in the place of its sender's earlier claim. A value of 0 only retracts that claim.
// Answers are reordered, so a lower value counts only if askedAt follows the earlier claim.
func (l *claimList) replace(next claim, askedAt time.Duration) {
	if index := slices.IndexFunc(*l, func(other claim) bool { return other.from == next.from }); index >= 0 {
		if previous := (*l)[index]; next.value < previous.value && askedAt < previous.receivedAt {
			return
		}
		*l = slices.Delete(*l, index, index+1)
	}
	if next.value == 0 {
		return
	}
	index, _ := slices.BinarySearchFunc(*l, next.value, func(other claim, value uint64) int { return cmp.Compare(other.value, value) })
	*l = slices.Insert(*l, index, next)
	*l = slices.Delete(*l, 0, max(0, len(*l)-maxClaims))
}

// dropUpTo removes the claims whose value is at most limit.
func (l *claimList) dropUpTo(limit uint64) {
	*l = slices.DeleteFunc(*l, func(listed claim) bool { return listed.value <= limit })
}

// getHighest returns the claim with the highest value, or the zero claim.
func (l claimList) getHighest() claim {
	if len(l) == 0 {
		return claim{}
	}
	return l[len(l)-1]
}

// DrawClaimant returns a random peer whose claim holds the node back and is older than RecheckInterval.
// Rounds may never draw that peer, since it need not be in this node's roster.
func (g *Gates) DrawClaimant() (id chain.ValidatorID, found bool) {
	var candidates []chain.ValidatorID
	addCandidates := func(claims claimList, harmlessValue uint64) {
		for _, listed := range claims {
			if listed.value > harmlessValue && g.step.Now-listed.receivedAt >= RecheckInterval {
				candidates = append(candidates, listed.from)
			}
		}
	}
	addCandidates(g.heightClaims, g.chain.GetTip().Height)
	addCandidates(g.epochClaims, 0)
	addCandidates(g.disk.sequenceClaims, 0)
	if len(candidates) == 0 || g.IsFit() {
		return 0, false
	}
	return candidates[g.step.Random.IntN(len(candidates))], true
}

// getPeerName returns the node name of id, or the key itself for a peer outside the roster.
func (g *Gates) getPeerName(id chain.ValidatorID) string {
	if slot, found := g.peers.GetRoster().FindSlot(id); found {
		return g.peers.GetRoster().GetMember(slot).Name
	}
	return "validator " + id.String()
}
