package statesync

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestHistoryIsNotGoneWhileAMemberOutsideTheSampleHoldsIt(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	node := network.addPeer(c, 15, 19)
	for range sampleSize {
		network.addPeer(c, 15, 19)
	}
	holder := network.addPeer(c, 1, 19) // A sample prefers the start of the address book.
	node.registerPeers()

	report, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(14), chain.NonceKey{Nonce: 3})
	require.NoError(t, err)
	require.NotNil(t, report.Use)
	block, err := NewRemoteHistory(node.client).ReadBlock(t.Context(), 3)
	require.NoError(t, err)
	require.Equal(t, c.blocks[3].ID, block.ID)

	holder.handlers = nil
	node.expectAbsence("not discarded")
}

func TestLookupsShareOneSummaryOfEachMember(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		const memberCount, lookupCount = 200, 10
		c := newTestChain(19, 0)
		node := network.addPeer(c, 15, 19)
		for index := range uint64(memberCount) {
			network.addPeer(c, 10+index%5, 19)
		}
		network.discardRanges(listHeightsUpTo(9)...)
		for range lookupCount {
			time.Sleep(time.Millisecond)
			report, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(14), chain.NonceKey{Nonce: 3})
			require.NoError(t, err)
			require.Nil(t, report.Use)
		}
		require.LessOrEqual(t, network.callCounts[methodNonce], lookupCount*(sampleSize+1))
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
		_, err := NewRemoteHistory(node.client).ReadBlock(t.Context(), 14)
		require.NoError(t, err)

		time.Sleep(time.Millisecond)
		first.handlers = network.peers[1].handlers
		report, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(14), chain.NonceKey{Nonce: 3})
		require.NoError(t, err)
		require.NotNil(t, report.Use)
	})
}

func TestLookupRetriesABusyHolderBesideASilentOne(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c := newTestChain(19, 0)
		for range 1 + sampleSize {
			network.addPeer(c, 15, 19)
		}
		node, busy, silent := network.peers[0], network.addPeer(c, 2, 19), network.addPeer(c, 3, 19)
		node.registerPeers()
		var busyCallCount atomic.Int32
		node.client.network = slowLink{node, func(ctx context.Context, peer chain.ValidatorID, method string) error {
			if method == methodNonce && peer == silent.ID {
				<-ctx.Done()
				return ctx.Err()
			} else if method == methodNonce && peer == busy.ID && busyCallCount.Add(1) == 1 {
				return errTooManyLookups
			}
			return nil
		}}
		defer time.Sleep(2 * queryTimeout) // The call to the silent peer outlasts the look-up.
		startedAt := time.Now()
		report, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(14), chain.NonceKey{Nonce: 3})
		require.NoError(t, err)
		require.NotNil(t, report.Use)
		require.Less(t, time.Since(startedAt), 2*lookupStagger)
	})
}
