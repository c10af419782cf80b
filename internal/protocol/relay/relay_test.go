package relay

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain/roster"
)

// testNetwork has consecutive slots in different sites, and consecutive machines' slots interleaved.
type testNetwork [][]Member

func newTestNetwork(nodeCount, siteCount, nodesPerMachine int, describeSlot func(roster.Slot) (isLive, isBusy bool)) testNetwork {
	sites, machineCount := make(testNetwork, siteCount), siteCount*max(1, nodeCount/nodesPerMachine/siteCount)
	for slot := range nodeCount {
		member := Member{Slot: roster.Slot(slot), Machine: uint64(1 + slot%machineCount)}
		member.Live, member.IsBusy = describeSlot(member.Slot)
		sites[slot%siteCount] = append(sites[slot%siteCount], member)
	}
	return sites
}

func (n testNetwork) getMember(slot roster.Slot) Member { return n[int(slot)%len(n)][int(slot)/len(n)] }

// traffic counts the copies between machines.
type traffic struct {
	sentCounts, receivedCounts map[uint64]int
	crossingCount              int
	isReached                  map[roster.Slot]bool
	sentHops                   map[roster.Slot][]Hop
}

// spreadPiece follows the plans of all nodes, of which none sends one hop twice.
func (n testNetwork) spreadPiece(route Route) traffic {
	result := traffic{map[uint64]int{}, map[uint64]int{}, 0, map[roster.Slot]bool{route.Origin: true}, map[roster.Slot][]Hop{}}
	topologies, sentHops := map[roster.Slot]*Topology{}, result.sentHops
	getTopology := func(self roster.Slot) *Topology {
		if site := int(self) % len(n); topologies[self] == nil {
			topologies[self] = &Topology{Self: self, LocalSite: n[site], RemoteSites: slices.Delete(slices.Clone(n), site, site+1)}
		}
		return topologies[self]
	}
	var followHops func(from roster.Slot, hops []Hop)
	followHops = func(from roster.Slot, hops []Hop) {
		for _, hop := range hops {
			if slices.Contains(sentHops[from], hop) {
				continue
			}
			sentHops[from], result.isReached[hop.To] = append(sentHops[from], hop), true
			if source, target := n.getMember(from).Machine, n.getMember(hop.To).Machine; source != target {
				result.sentCounts[source]++
				result.receivedCounts[target]++
			}
			if int(hop.To)%len(n) != int(from)%len(n) {
				result.crossingCount++
			}
			followHops(hop.To, getTopology(hop.To).PlanAssignment(route, hop.Assignment))
		}
	}
	followHops(route.Origin, getTopology(route.Origin).PlanProposal(route))
	followHops(route.Origin, getTopology(route.Origin).PlanAssignment(route, Assignment{CoversMachine: true}))
	return result
}

func TestEveryLiveMemberIsReachedAtBoundedCost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodeCount, siteCount := rapid.IntRange(1, 2000).Draw(t, "nodes"), rapid.IntRange(1, 3).Draw(t, "sites")
		random, suspectShare := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), rapid.Float64Range(0, 0.5).Draw(t, "suspects")
		route := Route{IsChunk: rapid.Bool().Draw(t, "isChunk"), Origin: roster.Slot(random.IntN(nodeCount))}
		if route.IsChunk {
			route.Tree = random.IntN(TreeCount)
		}
		network := newTestNetwork(nodeCount, siteCount, rapid.IntRange(1, 4).Draw(t, "nodesPerMachine"), func(slot roster.Slot) (bool, bool) {
			return slot == route.Origin || random.Float64() >= suspectShare, random.IntN(20) == 0
		})
		result := network.spreadPiece(route)
		for _, member := range slices.Concat(network...) {
			require.Equal(t, member.Live, result.isReached[member.Slot], "slot %d", member.Slot)
			require.LessOrEqual(t, result.sentCounts[member.Machine], route.getMaxFanout()+siteCount+2*rootCount)
		}
		require.LessOrEqual(t, result.crossingCount, rootCount*(siteCount-1))
	})
}

func TestLargeBlockEntersMostMachinesOnceAndNoneSendsItMoreThanTwice(t *testing.T) {
	for _, nodeCount := range []int{24, 96, 600, 2000} {
		network := newTestNetwork(nodeCount, 3, 4, func(roster.Slot) (bool, bool) { return true, false })
		sentCounts, chunkCount := map[uint64]int{}, 0
		for tree := range TreeCount {
			for machine, count := range network.spreadPiece(Route{tree, true, 7}).sentCounts {
				sentCounts[machine] += count
				chunkCount += count
			}
		}
		for machine, count := range sentCounts {
			require.LessOrEqual(t, count, 2*TreeCount, "machine %d of %d validators", machine, nodeCount)
		}
		require.Less(t, float64(chunkCount)/TreeCount, 1.2*float64(nodeCount/4))
	}
}

func TestBusyMachinesRelayForNoOther(t *testing.T) {
	network := newTestNetwork(1980, 3, 4, func(slot roster.Slot) (bool, bool) { return true, slot%495%7 == 0 })
	for tree := range TreeCount {
		for machine := range network.spreadPiece(Route{tree, true, 1}).sentCounts {
			require.NotZero(t, (machine-1)%7, "machine %d sends", machine)
		}
	}
}

func TestMachinesWithSpareCPURelayEvenIfMostHaveNone(t *testing.T) {
	network := newTestNetwork(1980, 3, 4, func(slot roster.Slot) (bool, bool) { return true, slot%495/3%3 == 0 })
	for _, site := range network {
		for index := range site {
			site[index].IsLoaded = index%165%3 == 1
		}
	}
	sentCounts := map[uint64]int{}
	for tree := range TreeCount {
		for machine, count := range network.spreadPiece(Route{tree, true, 7}).sentCounts {
			sentCounts[machine] += count
		}
	}
	loadedCount := 0
	for machine, count := range sentCounts {
		member := network.getMember(roster.Slot(machine - 1))
		require.False(t, member.IsBusy, "machine %d sends", machine)
		require.LessOrEqual(t, count, 3*ChunkFanout, "machine %d", machine)
		if member.IsLoaded {
			loadedCount++
		}
	}
	require.Less(t, 2*loadedCount, len(sentCounts))
	const spareMachineCount = 1980 / 4 / 3
	require.Greater(t, len(sentCounts)-loadedCount, spareMachineCount*95/100, "a loaded machine relays only once those with spare CPU all do")
}

func TestEachNodeKnowsTheStreamsThatChunksWillUse(t *testing.T) {
	for _, nodeCount := range []int{24, 600, 2700} {
		network := newTestNetwork(nodeCount, 3, 4, func(roster.Slot) (bool, bool) { return true, false })
		for tree := range TreeCount {
			for sender, hops := range network.spreadPiece(Route{tree, true, 1}).sentHops {
				if sender%3 != 0 { // The proposer changes the trees of its own site.
					continue
				}
				peers := (&Topology{Self: sender, LocalSite: network[0]}).ListChunkPeers()
				for _, hop := range hops {
					require.Equal(t, network.getMember(hop.To).Machine != network.getMember(sender).Machine, slices.Contains(peers, hop.To))
				}
			}
		}
	}
}
