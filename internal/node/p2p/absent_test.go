package p2p

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestAbsentNodeIsFoundAfterAllItsPeersWereReplaced(t *testing.T) {
	t.Parallel()
	for _, isEvicted := range []bool{true, false} {
		s := newGossipSimulation(t, 4)
		s.runUntilConverged()
		members, absent := slices.Clone(s.nodes[:3]), s.nodes[3]
		absent.side = 1
		s.runFor(5 * time.Second)
		silentMembers := []*simulatedNode{absent}
		if isEvicted {
			silentMembers = nil
			for _, node := range members {
				node.book.addAbsence(s.now, absent.book.self.id, s.now)
			}
		}
		for s.now < 2*routeExpiry {
			added := s.addNode(chain.ValidatorID(s.random.Uint64()), fmt.Sprintf("n%d", len(s.nodes)), 1000)
			added.setBootstrapAddresses(0, []netip.AddrPort{members[2].book.self.route.address})
			members[0].isStopped, members = true, append(members[1:], added)
			s.publishRoster(slices.Concat(members, silentMembers))
			s.runFor(4 * time.Minute)
		}
		absent.side = 0
		s.runUntilConverged()
		s.runFor(time.Minute)
		for _, node := range members {
			require.Empty(t, node.book.absences)
		}
	}
}

func TestAbsencesAreBoundedInNumberAndDuration(t *testing.T) {
	t.Parallel()
	book := newGossipSimulation(t, 1).nodes[0].book
	for index := 1; index <= 2*maxAbsentPeers; index++ {
		absent := newTestRecord(chain.ValidatorID(index), fmt.Sprintf("n%d", index), 1, index)
		book.mergeRecord(0, agedRecord{absent, absentAgeOffset + time.Duration(index)*time.Hour})
	}
	require.Len(t, book.absences, maxAbsentPeers)
	require.True(t, book.isAbsent(book.byID[1]))
	require.Nil(t, book.drawAbsentPeer(absenceExpiry))
}

func TestAbsenceSurvivesARestart(t *testing.T) {
	t.Parallel()
	config, evicted := newTestConfig(1), listenNode(t, newTestConfig(2))
	config.PeerFile = filepath.Join(t.TempDir(), "peers")
	node := listenNode(t, config)
	node.introducePeer(evicted)
	node.NoteEvictions([]chain.RosterChange{{Kind: chain.Evict, Validator: evicted.GetSelf().Validator}})
	require.NoError(t, node.savePeerFile())
	require.Len(t, listenNode(t, config).gossip.book.absences, 1)
}
