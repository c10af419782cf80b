package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain/roster"
)

var wholeRoute = Route{Origin: siteEnd}

func newLiveTopology(memberCount int) *Topology {
	topology := &Topology{Self: roster.Slot(memberCount)}
	for slot := range roster.Slot(memberCount) {
		topology.LocalSite = append(topology.LocalSite, Member{Slot: slot, Live: true})
	}
	return topology
}

func TestRootsAndTheirReplacementsAreNotInOneFifthOfTheSlots(t *testing.T) {
	for memberCount := 5; memberCount <= 700; memberCount++ {
		topology := newLiveTopology(memberCount)
		roots := topology.PlanProposal(wholeRoute)
		replacement, _ := topology.Reassign(wholeRoute, roots[0])
		require.GreaterOrEqual(t, 5*int(min(roots[1].To, replacement.To)-roots[0].To), memberCount)
	}
}

func TestReassignTriesEveryMemberOnce(t *testing.T) {
	for memberCount := rootCount; memberCount <= 100; memberCount++ {
		topology, tried := newLiveTopology(memberCount), map[roster.Slot]bool{}
		for hop, found := topology.Reassign(wholeRoute, topology.PlanProposal(wholeRoute)[0]); found; hop, found = topology.Reassign(wholeRoute, hop) {
			require.False(t, tried[hop.To])
			tried[hop.To] = true
		}
		require.Len(t, tried, memberCount-rootCount)
	}
}

func TestFailedGatewayIsReplacedOnceOnItsMachine(t *testing.T) {
	topology := newLiveTopology(8)
	for index := range topology.LocalSite {
		topology.LocalSite[index].Machine = uint64(1 + index/4)
	}
	replacement, found := topology.Reassign(wholeRoute, Hop{To: 4, Assignment: Assignment{CoversMachine: true}})
	require.True(t, found)
	require.Equal(t, Hop{To: 5, Assignment: Assignment{CoversMachine: true}, FailureCount: 1}, replacement)
	_, found = topology.Reassign(wholeRoute, replacement)
	require.False(t, found)
}

func TestProposerReplacesTheOnlyRootItself(t *testing.T) {
	topology, route := newLiveTopology(2), Route{IsChunk: true}
	topology.Self = 0
	replacement, found := topology.Reassign(route, topology.PlanProposal(route)[0])
	require.True(t, found)
	require.Equal(t, topology.Self, replacement.To)
}

// Each machine that has not been degraded is busy, and relays for several trees.
func TestDegradedMachineGetsBlocksAndNoRange(t *testing.T) {
	isDegraded := func(slot roster.Slot) bool { return slot%5 == 0 }
	for memberCount := 10; memberCount <= 170; memberCount++ {
		sites := newTestNetwork(memberCount, 1, 1, func(slot roster.Slot) (isLive, isBusy bool) { return !isDegraded(slot), true })
		for index := range sites[0] {
			sites[0][index].IsDegraded = !sites[0][index].Live
		}
		for tree := range TreeCount {
			route := Route{Tree: tree, IsChunk: true, Origin: 1}
			result := sites.spreadPiece(route)
			require.Len(t, result.isReached, memberCount)
			for sender, hops := range result.sentHops {
				require.False(t, isDegraded(sender), "slot %d of %d relays in tree %d", sender, memberCount, tree)
				if topology := (&Topology{Self: sender, LocalSite: sites[0]}); hops[0].Assignment.CoversSite() {
					for hop, found := topology.Reassign(route, hops[0]); found && hop.To != sender; hop, found = topology.Reassign(route, hop) {
						require.False(t, isDegraded(hop.To), "slot %d of %d replaces the root of tree %d", hop.To, memberCount, tree)
					}
				}
			}
		}
	}
}

// A handshake between two sites outlasts the timeout of an acknowledgement, so it would make the replacement look failed too.
func TestReplacementsOfARootHaveOpenStreamsBetweenTheSites(t *testing.T) {
	const siteSize, replacementCount = 50, 3
	sites := make([][]Member, 2)
	for slot := range roster.Slot(2 * siteSize) {
		sites[slot%2] = append(sites[slot%2], Member{Slot: slot, Live: true})
	}
	newTopology := func(self roster.Slot) *Topology {
		return &Topology{Self: self, LocalSite: sites[self%2], RemoteSites: [][]Member{sites[1-self%2]}}
	}
	proposer := newTopology(2 * (siteSize - 1))
	for tree := range TreeCount {
		route := Route{Tree: tree, IsChunk: true, Origin: proposer.Self}
		localHop := proposer.PlanProposal(route)[0]
		for range replacementCount {
			localHop, _ = proposer.Reassign(route, localHop)
			require.Contains(t, proposer.ListProposalPeers(), localHop.To)
			root := newTopology(localHop.To)
			remoteHop := root.PlanAssignment(route, localHop.Assignment)[0]
			for range replacementCount {
				require.Contains(t, root.ListRootPeers(), remoteHop.To)
				remoteHop, _ = root.Reassign(route, remoteHop)
			}
		}
	}
}
