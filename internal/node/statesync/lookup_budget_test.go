package statesync

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/storetest"
)

// prunedChain is a node that holds none of blocks, and an archive that holds all. Their transfers have the nonces 0, 1, ...
type prunedChain struct {
	node, archive *testPeer
	blocks        []chain.ExecutedBlock
	// servedBytes counts the archive's replies with blocks.
	servedBytes atomic.Int64
}

// buildBlocks returns a chain whose transfers have the nonces 0, 1, ...
func buildBlocks(blockCount, transfersPerBlock uint64) (blocks []chain.ExecutedBlock) {
	var parentID chain.Hash
	for blockIndex := range blockCount {
		transfers, outcomes := make([]chain.Transfer, transfersPerBlock), make([]chain.Outcome, transfersPerBlock)
		for index := range transfers {
			transfers[index].Nonce, outcomes[index] = blockIndex*transfersPerBlock+uint64(index), chain.Accepted
		}
		header := chain.Header{Rules: chain.Rules2, Height: blockIndex + 1, Parent: parentID, OutcomesHash: chain.HashOutcomes(outcomes)}
		block := chain.NewBlock(header, nil, transfers)
		blocks, parentID = append(blocks, chain.ExecutedBlock{Block: block, Outcomes: outcomes}), block.ID
	}
	return blocks
}

func buildAccumulator(blocks []chain.ExecutedBlock) *ancestry.Accumulator {
	return storetest.BuildAccumulator(ancestry.MaxSpanLength, append([]chain.ExecutedBlock{{Block: &chain.Block{}}}, blocks...))
}

func newPrunedChain(t *testing.T, network *testNetwork, blocks []chain.ExecutedBlock) *prunedChain {
	c := newTestChain(0, 0)
	p := &prunedChain{node: network.addPeer(c, 1, 0), archive: network.addArchive(c), blocks: blocks}
	for _, block := range blocks {
		require.NoError(t, p.archive.storage.History.Append(block))
	}
	p.node.storage.History.AdvanceAccumulator(buildAccumulator(blocks))
	handle := p.archive.handlers[methodBlocks]
	p.archive.Handle(methodBlocks, func(ctx context.Context, from chain.ValidatorID, request []byte) ([]byte, error) {
		reply, err := handle(ctx, from, request)
		p.servedBytes.Add(int64(len(reply)))
		return reply, err
	})
	return p
}

// lookUpInParallel looks up the nonces 0, stride, ... with one worker for each element of clients, and returns the time that took.
func lookUpInParallel(t *testing.T, clients []*Client, lookupCount, stride uint64) time.Duration {
	var workers sync.WaitGroup
	startedAt := time.Now()
	for workerIndex, client := range clients {
		workers.Go(func() {
			for index := uint64(workerIndex); index < lookupCount; index += uint64(len(clients)) {
				report, err := client.FindNonceUse(t.Context(), listHeightsUpTo(interval.All.Last), chain.NonceKey{Nonce: index * stride})
				if assert.NoError(t, err) && assert.NotNil(t, report.Use) {
					assert.Equal(t, index*stride, report.Use.Payment.Nonce)
				}
			}
		})
	}
	workers.Wait()
	return time.Since(startedAt)
}

// One client resends 500 transfers a second, from more blocks than the cache of verified uses holds.
func TestLookupsOfPrunedTransfersStayWithinTheArchivesByteRate(t *testing.T) {
	const blockCount, transfersPerBlock, lookupCount, lookupInterval = 12, 4096, 240, 2 * time.Millisecond
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		p, startedAt := newPrunedChain(t, network, buildBlocks(blockCount, transfersPerBlock)), time.Now()
		for index := range uint64(lookupCount) {
			key := chain.NonceKey{Nonce: index%blockCount*transfersPerBlock + index}
			report, err := p.node.client.FindNonceUse(t.Context(), listHeightsUpTo(interval.All.Last), key)
			require.NoError(t, err)
			require.NotNil(t, report.Use)
			time.Sleep(lookupInterval)
		}
		require.LessOrEqual(t, float64(p.servedBytes.Load())/time.Since(startedAt).Seconds(), float64(maxServedBytesPerSecond))
	})
}

func TestDownloadsOfManyNodesStayWithinTheArchivesByteRate(t *testing.T) {
	const nodeCount, transfersPerBlock = 30, 4096
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		p := newPrunedChain(t, network, buildBlocks(1, transfersPerBlock))
		clients := make([]*Client, nodeCount)
		for index := range clients {
			clients[index] = p.node.newClient()
		}
		elapsed := lookUpInParallel(t, clients, nodeCount, 1)
		bytesBeforeLastReply := float64(p.servedBytes.Load()) * (nodeCount - 1) / nodeCount
		require.LessOrEqual(t, bytesBeforeLastReply/elapsed.Seconds(), 1.001*maxServedBytesPerSecond)
	})
}

func TestDownloadsOfOneNodeLeaveHalfOfTheArchivesByteRate(t *testing.T) {
	const blockCount, transfersPerBlock = 8, 4096
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		p := newPrunedChain(t, network, buildBlocks(blockCount, transfersPerBlock))
		elapsed := lookUpInParallel(t, []*Client{p.node.client}, blockCount, transfersPerBlock)
		bytesBeforeLastReply := float64(p.servedBytes.Load()) * (blockCount - 1) / blockCount
		require.LessOrEqual(t, bytesBeforeLastReply/elapsed.Seconds(), float64(maxServedBytesPerSecond/2))
	})
}

func TestNodesBackOffFromAnArchiveThatIsOverItsBudget(t *testing.T) {
	const nodeCount, workersPerNode, lookupCount, turnTime = 4, 32, 1024, 3 * time.Millisecond
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		p, turn := newPrunedChain(t, network, buildBlocks(lookupCount, 1)), make(chan struct{}, 1)
		ServeChain(p.archive, p.archive.storage, func() error { return nil }, p.archive.getCoverage, func(_ context.Context, work func()) error {
			turn <- struct{}{}
			defer func() { <-turn }()
			time.Sleep(turnTime)
			work()
			return nil
		})
		var clients []*Client
		for range nodeCount {
			clients = append(clients, slices.Repeat([]*Client{p.node.newClient()}, workersPerNode)...)
		}
		elapsed := lookUpInParallel(t, clients, lookupCount, 1)
		require.GreaterOrEqual(t, elapsed, lookupCount*turnTime)
		require.Less(t, elapsed, 3*lookupCount*turnTime)
		require.Less(t, network.callCounts[methodNonce], lookupCount*5/4)
	})
}

// The API gives a batch 32 workers and 26 s.
func TestBatchFromManySmallBlocksOfADistantArchiveIsAnsweredInTime(t *testing.T) {
	const workerCount, lookupCount, roundTrip = 32, 1024, 300 * time.Millisecond
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		p := newPrunedChain(t, network, buildBlocks(lookupCount, 1))
		p.node.setReplyDelay(func(chain.ValidatorID, string) time.Duration { return roundTrip })
		require.Less(t, lookUpInParallel(t, slices.Repeat([]*Client{p.node.client}, workerCount), lookupCount, 1), 26*time.Second)
	})
}

func (p *testPeer) refuseLookups() {
	p.Handle(methodNonce, func(context.Context, chain.ValidatorID, []byte) ([]byte, error) { return nil, errTooManyLookups })
}

func TestBusyArchiveDoesNotSlowLookupsAtAnother(t *testing.T) {
	const lookupCount = 200
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c, heights := newChainWithSnapshotSize(lookupCount, 0, 1), interval.Range{First: 1, Last: lookupCount}
		busy, idle, node := network.addArchive(c, heights), network.addArchive(c, heights), network.addPeer(c, lookupCount, lookupCount)
		busy.refuseLookups()
		startedAt := time.Now()
		for nonce := uint64(1); nonce < lookupCount; nonce++ {
			node.client.recordFailure(idle.ID) // The busy peer is asked first.
			report, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(lookupCount), chain.NonceKey{Nonce: nonce})
			require.NoError(t, err)
			require.NotNil(t, report.Use)
		}
		require.Less(t, time.Since(startedAt), 2*lookupCount*minLookupInterval)
	})
}

func TestBusyPeerDoesNotHideACompleteSearch(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c := newTestChain(19, 0)
		_, busy, node := network.addArchive(c, interval.Range{First: 1, Last: 19}), network.addPeer(c, 15, 19), network.addPeer(c, 15, 19)
		busy.refuseLookups()
		report, err := node.client.FindNonceUse(newReadContext(t), listHeightsUpTo(14), chain.NonceKey{Nonce: 99})
		require.NoError(t, err)
		require.Nil(t, report.Use)
	})
}

func TestFewLookupsOfPeersWaitForAStore(t *testing.T) {
	p := newPrunedChain(t, newTestNetwork(t), buildBlocks(1, 1))
	server := newLookupServer(p.archive.storage.History, runUnlimited)
	server.storeSearchCount.Store(maxWaitingSearches)
	_, err := server.findUseInStores(chain.NonceKey{})
	require.ErrorIs(t, err, errTooManyLookups)
	server.storeSearchCount.Add(-1)
	_, err = server.findUseInStores(chain.NonceKey{})
	require.NoError(t, err)
}
