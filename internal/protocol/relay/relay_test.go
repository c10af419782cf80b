package relay

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain/roster"
)

func TestEveryLiveMemberIsReachedAtBoundedCost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodeCount, siteCount := rapid.IntRange(1, 2000).Draw(t, "nodes"), rapid.IntRange(1, 3).Draw(t, "sites")
		random, suspectShare := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), rapid.Float64Range(0, 0.5).Draw(t, "suspects")
		proposer, sites := roster.Slot(random.IntN(nodeCount)), make([][]Member, siteCount)
		getSite := func(slot roster.Slot) int { return int(slot) % siteCount }
		for slot := range roster.Slot(nodeCount) {
			sites[getSite(slot)] = append(sites[getSite(slot)], Member{slot, slot == proposer || random.Float64() >= suspectShare})
		}
		buildTopology := func(self roster.Slot) *Topology {
			return &Topology{self, sites[getSite(self)], slices.Delete(slices.Clone(sites), getSite(self), getSite(self)+1)}
		}

		assignments, copyCounts, crossingCount := map[roster.Slot][]Assignment{proposer: {}}, map[roster.Slot]int{}, 0
		var follow func(from roster.Slot, hops []Hop)
		follow = func(from roster.Slot, hops []Hop) {
			if copyCounts[from] += len(hops); copyCounts[from] > Fanout+siteCount+2*rootCount {
				t.Fatalf("slot %d sends %d copies", from, copyCounts[from])
			}
			for _, hop := range hops {
				if getSite(hop.To) != getSite(from) {
					crossingCount++
				}
				if !slices.Contains(assignments[hop.To], hop.Assignment) {
					assignments[hop.To] = append(assignments[hop.To], hop.Assignment)
					follow(hop.To, buildTopology(hop.To).PlanAssignment(hop.Assignment))
				}
			}
		}
		follow(proposer, buildTopology(proposer).PlanProposal())

		for _, member := range slices.Concat(sites...) {
			if _, isReached := assignments[member.Slot]; isReached != member.Live {
				t.Fatalf("slot %d: reached %t, live %t", member.Slot, isReached, member.Live)
			}
		}
		if limit := rootCount * (siteCount - 1); crossingCount > limit {
			t.Fatalf("%d copies crossed sites, expected at most %d", crossingCount, limit)
		}
	})
}
