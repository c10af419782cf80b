package p2p

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

// simulationStep is also the one-way delay of every packet.
const simulationStep = 25 * time.Millisecond

type simulatedNode struct {
	*gossiper
	startedAt time.Duration
	side      int
	isStopped bool
	// packetCount counts the packets sent and received.
	packetCount int
	// pollCount is the number of random peers that the node hears from in each step.
	pollCount int
}

type simulatedPacket struct {
	incomingPacket
	destination netip.AddrPort
}

// gossipSimulation runs gossipers on a simulated clock, with 1% packet loss.
type gossipSimulation struct {
	testing.TB
	random    *rand.Rand
	now       time.Duration
	nodes     []*simulatedNode
	byAddress map[netip.AddrPort]*simulatedNode
	inFlight  []simulatedPacket
}

func getSimulatedAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(10000+index))
}

func newTestRecord(id chain.ValidatorID, name string, version uint64, addressIndex int) record {
	return record{Version: version, Peer: Peer{
		Validator: chain.Validator{ID: id, Name: name, Site: "site0"},
		Address:   getSimulatedAddress(addressIndex).String(), APIURL: fmt.Sprintf("http://127.0.0.1:%d", 30000+addressIndex), Release: "v1.0.0",
	}}
}

func newGossipSimulation(t testing.TB, nodeCount int) *gossipSimulation {
	s := &gossipSimulation{TB: t, random: rand.New(rand.NewPCG(1, 2)), byAddress: map[netip.AddrPort]*simulatedNode{}}
	for index := range nodeCount {
		s.addNode(chain.ValidatorID(s.random.Uint64()), fmt.Sprintf("n%d", index), 1000)
	}
	return s
}

// addNode starts a node at a new address. Of its bootstrap addresses, two are nodes and one is dead.
func (s *gossipSimulation) addNode(id chain.ValidatorID, name string, version uint64) *simulatedNode {
	node := &simulatedNode{gossiper: newGossiper(newAddressBook(newTestRecord(id, name, version, len(s.nodes)), s.random)), startedAt: s.now}
	node.setBootstrapAddresses(0, []netip.AddrPort{getSimulatedAddress(0), getSimulatedAddress(1), getSimulatedAddress(-1)})
	s.nodes, s.byAddress[node.book.self.route.address] = append(s.nodes, node), node
	return node
}

func (s *gossipSimulation) sendPackets(sender *simulatedNode, packets []packet) {
	self := sender.book.self
	for _, sent := range packets {
		if len(sent.body) > MaxDatagramSize {
			s.Fatalf("gossip body has %d bytes", len(sent.body))
		}
		sender.packetCount++
		header := packetHeader{kind: sent.kind, sender: self.id, receiver: sent.receiver, side: uint64(sender.side), recordVersion: self.record.Version}
		s.inFlight = append(s.inFlight, simulatedPacket{incomingPacket{header, self.route.address, sent.body}, sent.address})
	}
}

func (s *gossipSimulation) runStep() {
	s.now += simulationStep
	arrived := s.inFlight
	s.inFlight = nil
	for _, incoming := range arrived {
		node, header := s.byAddress[incoming.destination], incoming.header
		if node == nil || node.isStopped || uint64(node.side) != header.side || node.book.self.id == header.sender || s.random.IntN(100) == 0 {
			continue
		}
		node.packetCount++
		node.observeSource(s.now-node.startedAt, header.sender, route{incoming.source, header.recordVersion})
		replies, err := node.receiveGossip(s.now-node.startedAt, time.Time{}, incoming.incomingPacket)
		require.NoError(s, err)
		s.sendPackets(node, replies)
	}
	for _, node := range s.nodes {
		for range node.pollCount {
			if peer := s.nodes[s.random.IntN(len(s.nodes))].book.self; peer != node.book.self {
				node.observeSource(s.now-node.startedAt, peer.id, route{peer.route.address, peer.record.Version})
				node.isPolled = true
			}
		}
		if !node.isStopped && s.now-node.startedAt >= node.getDeadline() {
			s.sendPackets(node, node.startRound(s.now-node.startedAt))
		}
	}
}

// runFor returns the mean and the greatest number of packets that a node sent or received a second.
func (s *gossipSimulation) runFor(duration time.Duration) (meanRate, maxRate float64) {
	for _, node := range s.nodes {
		node.packetCount = 0
	}
	for end := s.now + duration; s.now < end; {
		s.runStep()
	}
	for _, node := range s.nodes {
		nodeRate := float64(node.packetCount) / duration.Seconds()
		meanRate, maxRate = meanRate+nodeRate/float64(len(s.nodes)), max(maxRate, nodeRate)
	}
	return meanRate, maxRate
}

// hasConverged reports whether every running node has the record and address of every other.
func (s *gossipSimulation) hasConverged() bool {
	for _, other := range slices.Backward(s.nodes) {
		expected := other.book.self
		for _, node := range s.nodes {
			if node.isStopped || other.isStopped {
				continue
			}
			if known := node.book.byID[expected.id]; known == nil || known.fingerprint != expected.fingerprint || known.route != expected.route {
				return false
			}
		}
	}
	return true
}

// runUntilConverged returns the simulated time taken, and fails after 10 s of it.
func (s *gossipSimulation) runUntilConverged() time.Duration {
	s.Helper()
	startedAt := s.now
	for !s.hasConverged() {
		if s.runFor(100 * time.Millisecond); s.now-startedAt > 10*time.Second {
			s.Fatalf("%d nodes have not converged after 10 s", len(s.nodes))
		}
	}
	return s.now - startedAt
}

// moveNode restarts a node at a new address, with a wall clock that is behind and no peer file.
func (s *gossipSimulation) moveNode(index int) {
	old := s.nodes[index]
	old.isStopped = true
	s.addNode(old.book.self.id, old.book.self.record.Name, 1)
}

// restartPollCount is 800 datagrams a second, as a validator receives.
const restartPollCount = 20

func (s *gossipSimulation) restartAll() {
	s.inFlight = nil
	s.restartNodes(s.nodes)
}

// restartNodes restarts each of nodes at its address, with a peer file and a new version, and with polls.
func (s *gossipSimulation) restartNodes(nodes []*simulatedNode) {
	for _, node := range nodes {
		self, previous := *node.book.self.record, node.gossiper
		self.Version++
		node.gossiper, node.startedAt = newGossiper(newAddressBook(self, s.random)), s.now
		node.pollCount = restartPollCount
		node.setBootstrapAddresses(0, previous.bootstrapAddresses)
		for _, cached := range previous.book.listRecords(0) {
			node.mergeRecord(0, agedRecord{cached.record, listExpiry})
		}
	}
}

func TestGossipConvergesAndThenCostsAFewPackets(t *testing.T) {
	t.Parallel()
	s := newGossipSimulation(t, 300)
	s.nodes[0].isStopped, s.nodes[1].isStopped = true, true
	s.runFor(5 * time.Second)
	s.nodes[0].isStopped, s.nodes[1].isStopped = false, false
	s.runUntilConverged()
	s.moveNode(17)
	s.runUntilConverged()
	s.runFor(3 * time.Second)
	if meanRate, maxRate := s.runFor(time.Minute); meanRate > 4.5 || maxRate > 10 {
		t.Fatalf("nodes sent and received %.1f packets a second on average and %.1f at most, expected about 2 each way", meanRate, maxRate)
	}
}

func TestPolledNodesGossipLessAndStillSpreadAChange(t *testing.T) {
	t.Parallel()
	s := newGossipSimulation(t, 100)
	s.runUntilConverged()
	s.startPolling()
	s.runFor(settleDuration + settledInterval)
	meanRate, _ := s.runFor(time.Minute)
	require.Less(t, meanRate, 1.2)
	s.moveNode(17)
	require.Less(t, s.runUntilConverged(), 2*settledInterval)
}

func (s *gossipSimulation) startPolling() {
	for _, node := range s.nodes {
		node.pollCount = 1
	}
}

func TestOutdatedRecordsOfThePeerFileStayOutOfGossip(t *testing.T) {
	t.Parallel()
	s := newGossipSimulation(t, 50)
	s.runUntilConverged()
	s.restartAll()
	s.runStep()
	for _, node := range s.nodes {
		if gossiped := slices.Concat(node.book.buckets[:]...); len(gossiped) != 1 {
			t.Fatalf("%s gossips %d records before any exchange, expected only its own", node.book.self.id, len(gossiped))
		}
	}
	s.runUntilConverged()
}

func TestReplyToAPeerThatLacksReplacementsOmitsTheOtherRecords(t *testing.T) {
	const recordCount, replacedCount = 2000, 200
	random := rand.New(rand.NewPCG(1, 2))
	current, outdated := newAddressBook(newTestRecord(1, "n1", 1000, 1), random), newAddressBook(newTestRecord(1, "n1", 1000, 1), random)
	for id := 2; id <= recordCount; id++ {
		received := agedRecord{record: newTestRecord(chain.ValidatorID(id), fmt.Sprint("n", id), 1000, id)}
		outdated.mergeRecord(time.Second, received)
		if current.mergeRecord(time.Second, received); id <= 1+replacedCount {
			received.Version++
			current.mergeRecord(time.Second, received)
		}
	}
	require.InDelta(t, 1.5*replacedCount, len(current.findMissing(time.Second, &outdated.digest, recordCount)), replacedCount/2)
	require.Len(t, current.findMissing(time.Second+replacementLifetime, &outdated.digest, recordCount), recordCount, "old differences are repaired in full")
}

func TestEveryPeerOfASmallNetworkGetsAClockSample(t *testing.T) {
	t.Parallel()
	s := newGossipSimulation(t, 0)
	for range 1000 {
		s.nodes, s.inFlight = nil, nil
		for index := range 3 {
			s.addNode(chain.ValidatorID(1+index), fmt.Sprintf("n%d", index), 1000)
		}
		s.runFor(10 * time.Second)
		for _, node := range s.nodes {
			require.Len(t, node.skew.samples, 2)
		}
	}
}

func TestDepartedNodesExpireUnderChurn(t *testing.T) {
	t.Parallel()
	const liveCount, churnInterval = 6, time.Minute
	s := newGossipSimulation(t, liveCount)
	for index := 2; s.now < 90*time.Minute; index++ {
		s.nodes[index].isStopped = true
		s.addNode(chain.ValidatorID(s.random.Uint64()), fmt.Sprintf("n%d", len(s.nodes)), 1000)
		s.runFor(churnInterval - s.runUntilConverged())
	}
	if count, limit := len(s.nodes[0].book.entries), liveCount+int((routeExpiry+gossipExpiry)/churnInterval); count > limit {
		t.Fatalf("address book has %d entries, expected at most %d", count, limit)
	}
	s.runFor(routeExpiry + gossipExpiry)
	requireEqual(t, len(s.nodes[0].book.entries), liveCount)
}

// publishRoster tells the given nodes that they are the roster.
func (s *gossipSimulation) publishRoster(members []*simulatedNode) {
	var validators []chain.Validator
	for _, node := range members {
		validators = append(validators, node.book.self.record.Validator)
	}
	for _, node := range members {
		node.book.members = roster.New(32, validators, 1)
	}
}

func TestAddressBookSizeFollowsTheRosterUnderChurn(t *testing.T) {
	t.Parallel()
	const memberCount, churnInterval = 6, 10 * time.Second
	s := newGossipSimulation(t, memberCount)
	members := slices.Clone(s.nodes)
	for s.now < 20*time.Minute {
		members[2].isStopped = true
		members = append(slices.Delete(members, 2, 3), s.addNode(chain.ValidatorID(s.random.Uint64()), fmt.Sprintf("n%d", len(s.nodes)), 1000))
		s.publishRoster(members)
		s.runFor(churnInterval - s.runUntilConverged())
		for _, node := range members {
			require.LessOrEqual(t, len(node.book.entries), 2*memberCount+int((departureExpiry+2*expiryInterval)/churnInterval))
		}
	}
}

func TestMajorityKeepsTheAddressesOfAnEvictedMinority(t *testing.T) {
	t.Parallel()
	s := newGossipSimulation(t, 10)
	s.runUntilConverged()
	s.publishRoster(s.nodes)
	for _, node := range s.nodes[6:] {
		node.side = 1
	}
	s.publishRoster(s.nodes[:6])
	s.runFor(30 * time.Minute)
	for _, node := range s.nodes {
		require.Len(t, node.book.entries, 10)
		node.side = 0
	}
	s.runUntilConverged()
}

func TestSidesOfALongPartitionMergeWithoutBootstrapNodes(t *testing.T) {
	t.Parallel()
	s := newGossipSimulation(t, 10)
	s.runUntilConverged()
	s.nodes[0].isStopped, s.nodes[1].isStopped = true, true
	s.nodes[7].side, s.nodes[8].side, s.nodes[9].side = 1, 1, 2
	s.runFor(30 * time.Minute)
	s.nodes[7].side, s.nodes[8].side = 0, 0
	s.runFor(2 * time.Hour)
	if _, maxRate := s.runFor(time.Minute); maxRate > 10 {
		t.Fatalf("a node sent and received %.1f packets a second", maxRate)
	}
	s.nodes[9].side = 0
	s.runUntilConverged()
}

func TestAddressBookKeepsTheHighestVersionOfEachName(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		book, expected := newAddressBook(newTestRecord(1, "self", 1, 0), rand.New(rand.NewPCG(1, 2))), map[string]record{}
		for index, version := range rapid.SliceOfDistinct(rapid.Uint64Range(1, 1000), rapid.ID).Draw(t, "versions") {
			id := chain.ValidatorID(rapid.IntRange(2, 13).Draw(t, "id"))
			merged := newTestRecord(id*bucketCount/2, fmt.Sprint("n", uint64(id%4)), version, index)
			book.mergeRecord(0, agedRecord{record: merged})
			if version > expected[merged.Name].Version {
				expected[merged.Name] = merged
			}
		}
		var expectedDigest digest
		expectedDigest[1] = book.self.fingerprint
		for _, winner := range expected {
			expectedDigest[winner.ID%bucketCount] += winner.computeFingerprint()
			if actual := book.findRoute(0, winner.ID).address.String(); actual != winner.Address {
				t.Fatalf("%s has address %s, expected %s", winner.Name, actual, winner.Address)
			}
		}
		if len(book.listRecords(0)) != len(expected) || book.digest != expectedDigest {
			t.Fatalf("book holds %v, expected %v", book.listRecords(0), expected)
		}
	})
}

func TestAddressBookIsBoundedAndKeepsEntriesInUse(t *testing.T) {
	book := newAddressBook(newTestRecord(1, "self", 1, 0), rand.New(rand.NewPCG(1, 2)))
	for index := range 2 * maxEntries {
		now := time.Duration(index)
		book.observeSource(now, chain.ValidatorID(2+index), route{getSimulatedAddress(index), 2})
		requireEqual(t, book.findRoute(now, 2).address, getSimulatedAddress(0))
	}
	requireEqual(t, len(book.byID), maxEntries)

	// A delayed datagram of an earlier process does not restore its address.
	book.observeSource(time.Second, 2, route{getSimulatedAddress(5), 1})
	requireEqual(t, book.findRoute(routeExpiry, 2).address, getSimulatedAddress(0))
	book.expireEntries(routeExpiry+time.Minute, true)
	requireEqual(t, len(book.byID), 2)
}

// BenchmarkGossip reports simulated times and packet rates (sent plus received) for 2,000 nodes.
func BenchmarkGossip(b *testing.B) {
	for b.Loop() {
		s := newGossipSimulation(b, 2000)
		b.ReportMetric(s.runUntilConverged().Seconds(), "start-s")
		s.startPolling()
		s.runFor(settleDuration + settledInterval)
		meanRate, maxRate := s.runFor(30 * time.Second)
		b.ReportMetric(meanRate, "steady-mean-packets/s")
		b.ReportMetric(maxRate, "steady-max-packets/s")
		s.moveNode(17)
		b.ReportMetric(s.runUntilConverged().Seconds(), "move-s")
		var churnRate float64
		for index := range 20 {
			s.moveNode(100 + index)
			meanRate, _ = s.runFor(time.Second)
			churnRate += meanRate / 20
		}
		b.ReportMetric(churnRate, "churn-mean-packets/s")
	}
}

// BenchmarkRestartGossip reports the simulated time and packets (sent plus received) after a
// restart of 2,000 nodes.
func BenchmarkRestartGossip(b *testing.B) {
	for b.Loop() {
		s := newGossipSimulation(b, 2000)
		s.runUntilConverged()
		s.restartAll()
		var packetCount float64
		for !s.hasConverged() {
			meanRate, _ := s.runFor(time.Second / 10)
			packetCount += meanRate / 10
		}
		b.ReportMetric((s.now - s.nodes[0].startedAt).Seconds(), "restart-s")
		b.ReportMetric(packetCount, "mean-packets")
	}
}
