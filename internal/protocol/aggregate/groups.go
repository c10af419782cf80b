package aggregate

import (
	"math"
	"slices"

	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/relay"
)

const (
	// A group has about groupSizeFactor·√N members, which balances its aggregator's packets against a root's.
	groupSizeFactor, minGroupSize = 1.2, 4
	// minRootCount roots count independently, and every site has one.
	minRootCount = 3
)

// findGroup returns the members of the node's group, which is a range of its site's slots. It does not
// depend on who is suspected, so the members agree on it. It is empty if the node is not in the roster.
func findGroup(topology *relay.Topology) []relay.Member {
	site, rosterSize := topology.LocalSite, len(topology.LocalSite)
	for _, remote := range topology.RemoteSites {
		rosterSize += len(remote)
	}
	index := slices.IndexFunc(site, func(member relay.Member) bool { return member.Slot == topology.Self })
	if index < 0 {
		return nil
	}
	groupCount := int(math.Ceil(float64(len(site)) / max(minGroupSize, groupSizeFactor*math.Sqrt(float64(rosterSize)))))
	groupSize := (len(site) + groupCount - 1) / groupCount
	first := index - index%groupSize
	return site[first:min(first+groupSize, len(site))]
}

// listRoots returns the roots of the count with this seed, those of the node's own site first.
func listRoots(topology *relay.Topology, seed uint32) (roots []roster.Slot) {
	siteCount := 1 + len(topology.RemoteSites)
	for _, site := range slices.Concat([][]relay.Member{topology.LocalSite}, topology.RemoteSites) {
		roots = append(roots, listLive(site, seed, (minRootCount+siteCount-1)/siteCount)...)
	}
	return roots
}

// listLive returns up to count live members, in cyclic order from the one that seed selects.
func listLive(members []relay.Member, seed uint32, count int) (slots []roster.Slot) {
	for offset := 0; offset < len(members) && len(slots) < count; offset++ {
		if member := members[(int(seed>>1)+offset)%len(members)]; member.Live {
			slots = append(slots, member.Slot)
		}
	}
	return slots
}
