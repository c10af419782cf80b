package p2p

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/transport/virtual"
)

const release4Build = 1

func TestFirstReplyHasASilentMemberOfRelease4(t *testing.T) {
	t.Parallel()
	s := newGossipSimulation(t, 3)
	replier, member, wiped := s.nodes[0], s.nodes[1], s.nodes[2]
	stored := *member.book.self.record
	stored.Build = release4Build
	for index := 10; index < 10+absentRecordsPerReply; index++ { // Departed peers must not displace the member.
		departed := s.addNode(chain.ValidatorID(index), fmt.Sprintf("n%d", index), 1).book.self.record
		departed.Build = release4Build
		replier.mergeRecord(0, agedRecord{*departed, listExpiry})
	}
	replier.mergeRecord(0, agedRecord{stored, listExpiry}) // As in loadPeerFile.
	s.publishRoster(s.nodes[:3])

	request := incomingPacket{header: packetHeader{kind: kindGossipRequest, sender: wiped.book.self.id}, body: wiped.startRound(0)[0].body}
	replies, err := replier.receiveGossip(0, time.Time{}, request)
	require.NoError(t, err)
	_, err = wiped.receiveGossip(0, time.Time{}, incomingPacket{header: packetHeader{kind: kindGossipReply, sender: replier.book.self.id}, body: replies[0].body})
	require.NoError(t, err)
	require.Contains(t, wiped.book.listRecords(0), agedRecord{stored, listExpiry})
}

// saveLastBuild gives a peer each of builds in turn, and returns its record and the peer file's records minSaveInterval after the last.
func saveLastBuild(t *testing.T, builds ...uint64) (peer record, records []record) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // golang/go#78156
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig(1)
		config.Transport, config.ListenAddress = virtual.NewNetwork(0).NewHost(netip.MustParseAddr("192.0.2.1")), "192.0.2.1:7000"
		config.PeerFile = filepath.Join(t.TempDir(), "peers")
		node := startNode(t, config)
		peer = newTestRecord(2, "n2", 1, 2)
		for _, build := range builds { // Each write doubles the interval.
			time.Sleep(maxSaveInterval + minSaveInterval/2)
			peer.Version, peer.Build = peer.Version+1, build
			node.updateGossip(func(now time.Duration) { node.gossip.mergeRecord(now, agedRecord{record: peer}) })
		}
		time.Sleep(minSaveInterval)
		synctest.Wait()
		data, err := os.ReadFile(config.PeerFile)
		require.NoError(t, err)
		records, err = parsePeerFile(data, config.GenesisHash)
		require.NoError(t, err)
	})
	return peer, records
}

func TestRollbackOfAPeerIsSavedAtOnce(t *testing.T) {
	peer, records := saveLastBuild(t, 2, 4, 6, release4Build)
	require.Equal(t, []record{peer}, records)
}

func TestUpgradeOfAPeerIsSavedAtOnce(t *testing.T) {
	peer, records := saveLastBuild(t, 2, 4, 6, release4Build, 8)
	require.Equal(t, []record{peer}, records)
}

func TestOnlyTheUpgradeOfTheLastMemberWakesThePeerFileWriter(t *testing.T) {
	t.Parallel()
	s := newGossipSimulation(t, 4)
	observer := s.nodes[0]
	s.publishRoster(s.nodes[:3])
	setBuild := func(index int, build uint64) (isWoken bool) {
		changed := *s.nodes[index].book.self.record
		changed.Version, changed.Build, observer.book.hasRelease4Change = changed.Version+build, build, false
		observer.mergeRecord(0, agedRecord{record: changed})
		return observer.book.hasRelease4Change
	}
	for index := 1; index < len(s.nodes); index++ {
		setBuild(index, release4Build)
	}
	require.False(t, setBuild(1, 2))
	require.True(t, setBuild(2, 2), "the last peer of release 4 is no member")
}
