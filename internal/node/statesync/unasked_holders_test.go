package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
)

func TestHistoryIsNotGoneWhileAMemberOutsideTheSampleHoldsIt(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	node := network.addPeer(c, 15, 19)
	for range sampleSize {
		network.addPeer(c, 15, 19)
	}
	holder := network.addPeer(c, 1, 19) // A sample prefers the start of the address book.
	node.registerPeers()

	report, err := node.client.FindNonceUse(t.Context(), 0, 14, chain.NonceKey{Nonce: 3})
	require.NoError(t, err)
	require.NotNil(t, report.Use)
	block, err := NewRemoteHistory(node.client).ReadBlock(t.Context(), 0, 3)
	require.NoError(t, err)
	require.Equal(t, c.blocks[3].ID, block.ID)

	holder.handlers = nil
	node.expectAbsence("the member n8 does not answer")
}

func TestLookupsShareOneSummaryOfEachMember(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		const memberCount, lookupCount = 200, 10
		c := newTestChain(19, 0)
		node := network.addPeer(c, 15, 19)
		for index := range uint64(memberCount) {
			network.addPeer(c, 10+index%5, 19)
		}
		node.registerPeers()
		for range lookupCount {
			time.Sleep(time.Millisecond)
			report, err := node.client.FindNonceUse(t.Context(), 0, 14, chain.NonceKey{Nonce: 3})
			require.NoError(t, err)
			require.Nil(t, report.Use)
		}
		require.Equal(t, lookupCount*(sampleSize+1), network.callCounts[methodNonce])
		require.LessOrEqual(t, network.callCounts[methodSummary], memberCount-sampleSize+lookupCount)
	})
}

func TestLookupAsksAnotherMemberIfTheFirstHasPrunedSinceItsSummary(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c := newTestChain(19, 0)
		for range 1 + sampleSize {
			network.addPeer(c, 15, 19)
		}
		node, first, _ := network.peers[0], network.addPeer(c, 2, 19), network.addPeer(c, 3, 19)
		node.registerPeers()
		_, err := NewRemoteHistory(node.client).ReadBlock(t.Context(), 0, 1)
		require.ErrorIs(t, err, ErrGone)

		time.Sleep(time.Millisecond)
		first.handlers = network.peers[1].handlers
		report, err := node.client.FindNonceUse(t.Context(), 0, 14, chain.NonceKey{Nonce: 3})
		require.NoError(t, err)
		require.NotNil(t, report.Use)
	})
}

// A node of release 2 stores no eviction record. After its upgrade, only the address book lists the evicted node.
func TestBlocksAreNotLostAfterAnEvictionUnderRelease2(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	archive := network.addArchive(c, interval.Range{First: 1, Last: 2}, interval.Range{First: 15, Last: 19})
	witness, evicted := network.addPeer(c, 15, 19), network.addPeer(c, 1, 14)
	network.peers = []*testPeer{archive, witness}
	witness.registerPeers()
	witness.applyBlock(19)
	archive.applyBlock(19)
	network.peers, evicted.handlers = append(network.peers, evicted), nil

	backfiller := NewBackfiller(archive.client, archive.storage.History, 1<<30)
	require.Error(t, backfiller.FillGaps(t.Context(), testParameters.Depth, true))
	require.Empty(t, backfiller.ListLostRanges())
	require.Equal(t, []string{evicted.Name}, backfiller.ListAwaitedNodes())

	witness.archives.RetireAtPosition(evicted.Name, 0, 19)
	require.Error(t, backfiller.FillGaps(t.Context(), testParameters.Depth, true))
	require.Equal(t, []interval.Range{{First: 3, Last: 14}}, backfiller.ListLostRanges())
}

// listLostRangesAfterDeparture returns the lost ranges of an archive node that lacks heights 3 to 14. The block at
// departureHeight has removed their holder, which no address book lists. prepareWitness runs on the other member.
func listLostRangesAfterDeparture(t *testing.T, departureHeight uint64, isSlotReused bool, prepareWitness func(*testPeer, chain.RosterChange)) []interval.Range {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	archive := network.addArchive(c, interval.Range{First: 1, Last: 2}, interval.Range{First: 15, Last: 19})
	witness, holder := network.addPeer(c, 15, 19), network.addPeer(c, 1, 14)
	members := network.buildRoster()
	members.GetMember(2).Until = departureHeight + testParameters.Depth
	if network.peers = network.peers[:2]; isSlotReused {
		members = network.buildRoster()
		members.GetMember(1).From = 19 // The witness has taken the holder's slot.
	}
	if prepareWitness != nil {
		prepareWitness(witness, chain.RosterChange{Kind: chain.Leave, Validator: holder.Validator})
	}
	archive.archives.ApplyBlocks(c.blocks[19:], members)
	backfiller := NewBackfiller(archive.client, archive.storage.History, 1<<30)
	require.ErrorIs(t, backfiller.FillGaps(t.Context(), testParameters.Depth, true), errNoPeers)
	return backfiller.ListLostRanges()
}

func TestArchiveWaitsForADepartedMemberUnlessItsDepartureIsExplained(t *testing.T) {
	t.Run("unrecorded", func(t *testing.T) { require.Empty(t, listLostRangesAfterDeparture(t, 12, false, nil)) })
	t.Run("below the gap", func(t *testing.T) { require.NotEmpty(t, listLostRangesAfterDeparture(t, 2, false, nil)) })
	t.Run("stored block without an eviction", func(t *testing.T) {
		require.NotEmpty(t, listLostRangesAfterDeparture(t, 16, false, nil))
	})
	t.Run("recorded drain", func(t *testing.T) {
		require.NotEmpty(t, listLostRangesAfterDeparture(t, 12, false, func(witness *testPeer, leave chain.RosterChange) {
			witness.registerPeers()
			witness.applyBlock(12, leave)
		}))
	})
	t.Run("drain before the first archive node", func(t *testing.T) {
		require.NotEmpty(t, listLostRangesAfterDeparture(t, 12, false, func(witness *testPeer, leave chain.RosterChange) {
			history := witness.network.peers[0].storage.History
			history.SetArchive(false)
			defer history.SetArchive(true)
			witness.applyBlock(12, leave)
			require.NoError(t, witness.pruner.RunRound(t.Context(), false))
		}))
	})
}

func TestBlocksAreNotLostAfterAnEvictionOfWhichNoRecordRemains(t *testing.T) {
	require.Empty(t, listLostRangesAfterDeparture(t, 12, true, nil))
}

func TestBlocksAreLostOnceUnknownEvictedNodesAreExcluded(t *testing.T) {
	for name, prepareWitness := range map[string]func(*testPeer, chain.RosterChange){
		"given up": func(witness *testPeer, _ chain.RosterChange) {
			witness.archives.RetireAtPosition(UnknownEvictedName, 0, 19)
		},
		"an archive was complete after the upgrade": func(witness *testPeer, _ chain.RosterChange) {
			witness.archives.settleEvictions(ArchiveRecord{Height: 2})
		},
	} {
		t.Run(name, func(t *testing.T) { require.NotEmpty(t, listLostRangesAfterDeparture(t, 12, true, prepareWitness)) })
	}
}
