package statesync

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage"
)

// addArchive adds an archive node that holds ranges of c.
func (n *testNetwork) addArchive(c *testChain, ranges ...interval.Range) *testPeer {
	archive := n.addPeer(c, 1, 0)
	archive.Archive = true
	archive.storage.History.SetArchive(true)
	for _, heights := range ranges {
		for _, block := range c.blocks[heights.First : heights.Last+1] {
			require.NoError(n.t, archive.storage.History.Append(block))
		}
		archive.storage.History.AdvanceAccumulator(c.buildAccumulator(heights.Last))
	}
	return archive
}

func (n *testNetwork) buildRoster() *roster.Roster {
	var validators []chain.Validator
	for _, peer := range n.peers {
		validators = append(validators, peer.Validator)
	}
	return roster.New(testParameters.Depth, validators, 1)
}

// registerPeers makes all peers members, and adds the archive nodes among them to the archive set.
func (p *testPeer) registerPeers() {
	var changes []chain.RosterChange
	for _, peer := range p.network.peers {
		if peer.Archive {
			changes = append(changes, chain.RosterChange{Kind: chain.AddArchive, Archive: peer.getArchive()})
		}
	}
	p.network.applyChanges(changes...)
}

// expectAbsence checks that look-ups of block 3 and of its transfer fail with expectedError, or say "gone" if expectedError is "".
func (p *testPeer) expectAbsence(expectedError string) {
	t := p.network.t
	t.Helper()
	client := p.newClient()
	report, lookupErr := client.FindNonceUse(t.Context(), listHeightsUpTo(14), chain.NonceKey{Nonce: 3})
	require.Nil(t, report.Use)
	_, blockErr := NewRemoteHistory(client).ReadBlock(t.Context(), 3)
	if expectedError == "" {
		require.NoError(t, lookupErr)
		require.ErrorIs(t, blockErr, ErrGone)
	} else {
		require.ErrorContains(t, lookupErr, expectedError)
		require.ErrorContains(t, blockErr, expectedError)
	}
}

func TestReadAsksAnArchiveNodeThatHasJustReturned(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	node, _, archive := network.addPeer(c, 15, 19), network.addPeer(c, 15, 19), network.addPeer(c, 1, 19)
	archive.Archive = true
	node.registerPeers()
	history := NewRemoteHistory(node.client)
	network.intercept = func(to *testPeer, _ string, _ []byte) error {
		if to == archive {
			return errPeerDown
		}
		return nil
	}
	_, err := history.ReadBlock(t.Context(), 3)
	require.ErrorContains(t, err, "wait for the archive nodes")
	network.intercept = nil
	_, err = history.ReadBlock(t.Context(), 3)
	require.NoError(t, err)
}

func TestReadsOfAMissingBlockDelayNoOtherRead(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		const readTimeout, pollInterval = 3 * time.Second, 200 * time.Millisecond
		c := newTestChain(199, 0)
		node, _, archive := network.addPeer(c, 195, 199), network.addPeer(c, 10, 199), network.addPeer(c, 1, 199)
		archive.Archive = true
		node.registerPeers()
		node.client.network = slowLink{node, func(ctx context.Context, from chain.ValidatorID, _ string) error {
			if from == archive.ID {
				<-ctx.Done()
			}
			return ctx.Err()
		}}
		history := NewRemoteHistory(node.client)
		readBlock := func(height uint64) error {
			ctx, cancel := context.WithTimeout(t.Context(), readTimeout)
			defer cancel()
			_, err := history.ReadBlock(ctx, height)
			return err
		}
		var group sync.WaitGroup
		defer group.Wait()
		require.NoError(t, readBlock(190))
		for height := uint64(40); height < 190; height += 2 {
			group.Go(func() { assert.Error(t, readBlock(3)) })
			group.Go(func() {
				startedAt := time.Now()
				assert.NoError(t, readBlock(height))
				assert.Less(t, time.Since(startedAt), queryTimeout)
			})
			time.Sleep(pollInterval)
		}
	})
}

func TestReadFindsTheCopyOfABlockThatItsSurveyedHolderHasPruned(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	node, holder, copier := network.addPeer(c, 15, 19), network.addPeer(c, 1, 19), network.addPeer(c, 1, 19)
	node.registerPeers()
	history, lacking := NewRemoteHistory(node.client), copier
	network.intercept = func(to *testPeer, _ string, _ []byte) error {
		if to == lacking {
			return storage.ErrNotStored
		}
		return nil
	}
	_, err := history.ReadBlock(t.Context(), 3)
	require.NoError(t, err)
	lacking = holder
	_, err = history.ReadBlock(t.Context(), 7)
	require.NoError(t, err)
}

func TestHistoryIsGoneOnlyIfTheChainHasDiscardedIt(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	node, _ := network.addPeer(c, 15, 19), network.addPeer(c, 15, 19)
	node.registerPeers()
	node.expectAbsence("not discarded")
	network.applyChanges(chain.RosterChange{Kind: chain.DisableArchives})
	node.expectAbsence("not discarded") // An evicted node may hold the blocks.

	archive := network.addArchive(c, interval.Range{First: 10, Last: 19})
	node.registerPeers()
	node.expectAbsence("wait for the archive nodes (n3)")
	network.discardRanges(interval.Range{First: 4, Last: 9})
	node.expectAbsence("not discarded")
	network.discardRanges(interval.Range{First: 1, Last: 3})
	node.expectAbsence("")

	archive.handlers = nil
	_, err := node.newClient().FindNonceUse(t.Context(), listHeightsUpTo(14), chain.NonceKey{Nonce: 12})
	require.ErrorContains(t, err, "heights 10 to 14, which are not discarded")
	network.peers = network.peers[:2] // The archive node has been down for so long that no address book lists it.
	network.applyChanges()
	_, err = NewRemoteHistory(node.newClient()).ReadBlock(t.Context(), 12)
	require.ErrorContains(t, err, "wait for the archive nodes (n3)")
}

func TestSequentialRemoteReadsShareCalls(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	network.addArchive(c, interval.Range{First: 1, Last: 19})
	history := NewRemoteHistory(network.addPeer(c, 15, 19).client)
	for _, expected := range c.blocks[1:15] {
		block, err := history.ReadBlock(t.Context(), expected.Height)
		require.NoError(t, err)
		_, id, err := history.ReadHeader(t.Context(), expected.Height)
		require.NoError(t, err)
		require.Equal(t, []chain.Hash{expected.ID, expected.ID}, []chain.Hash{block.ID, id})
	}
	require.Equal(t, []int{2, 2}, []int{network.callCounts[methodBlocks], network.callCounts[methodHeaders]})
	network.peers[1].loadState(newTestChain(19, 1), 19)
	_, err := history.ReadBlock(t.Context(), 3)
	require.Error(t, err, "the cache or the archive supplied a block of the replaced chain")
}

func TestBackfillReportsALostBlockAndContinuesBelowIt(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	expectedRanges := []interval.Range{{First: 1, Last: 6}, {First: 8, Last: 19}}
	source, node := network.addArchive(c, expectedRanges...), network.addArchive(c, interval.Range{First: 15, Last: 19})
	node.registerPeers()
	backfiller := NewBackfiller(node.client, node.storage.History, 1<<30)
	fillGaps := func() error { return backfiller.FillGaps(t.Context(), true) }

	handlers := source.handlers
	source.handlers = nil
	require.ErrorIs(t, fillGaps(), errNoPeers)
	require.Empty(t, backfiller.ListLostRanges(), "a silent archive node may hold the blocks")

	source.handlers = handlers
	require.ErrorIs(t, fillGaps(), errNoPeers)
	require.Equal(t, expectedRanges, node.storage.History.ListRanges())
	require.Equal(t, []interval.Range{{First: 7, Last: 7}}, backfiller.ListLostRanges())

	network.addPeer(c, 7, 19)
	require.NoError(t, fillGaps())
	require.Empty(t, backfiller.ListLostRanges())
}

func TestRestartRepeatsABackfillOnlyToRepair(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	network.addArchive(c, interval.Range{First: 9, Last: 19})
	node := network.addPeer(c, 15, 19)
	restartBackfill := func() (firstHeight uint64) {
		node.registerPeers()
		backfiller := NewBackfiller(node.client, node.storage.History, 1<<30)
		backfiller.maxRecentBytes = 1
		require.NoError(t, backfiller.FillGaps(t.Context(), false))
		return node.storage.History.GetNewestRange().First
	}
	firstHeight := restartBackfill()
	require.Less(t, firstHeight, uint64(15), "appended blocks must not count, since their oldest segment may have been deleted")
	network.addPeer(c, 1, 19)
	require.Equal(t, firstHeight, restartBackfill())

	require.NoError(t, statefile.Write(node.files, "/data/quarantine/1-0000000000000001.ascending.damaged", nil))
	require.Less(t, restartBackfill(), firstHeight)
}

func TestDamagedBlockIsRepairedAfterBackfillHasEnded(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	network.addArchive(c, interval.Range{First: 1, Last: 19})
	node := network.addPeer(c, 9, 19)
	require.NoError(t, node.storage.History.Append(c.blocks[7]))
	backfiller := NewBackfiller(node.client, node.storage.History, 1<<30)
	backfiller.storedBytes = recentHistoryBytes
	require.NoError(t, backfiller.FillGaps(t.Context(), false))
	require.Equal(t, []interval.Range{{First: 7, Last: 19}}, node.storage.History.ListRanges())
}
