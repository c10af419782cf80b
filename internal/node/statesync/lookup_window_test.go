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
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/interval"
)

// streamCounter is a peer's Network that counts the streams that p2p would open for look-ups: a call takes an idle
// one if there is any, and closes it if its context ends first.
type streamCounter struct {
	*testPeer
	getDelay func(to chain.ValidatorID) time.Duration

	mutex          sync.Mutex
	idleCounts     map[chain.ValidatorID]int
	handshakeCount int
	callCount      int
}

func (p *testPeer) countStreams(getDelay func(to chain.ValidatorID) time.Duration) *streamCounter {
	counter := &streamCounter{testPeer: p, getDelay: getDelay, idleCounts: map[chain.ValidatorID]int{}}
	p.client.network = counter
	return counter
}

func (s *streamCounter) Call(ctx context.Context, to chain.ValidatorID, method string, request []byte) ([]byte, error) {
	if method != methodNonce {
		return s.testPeer.Call(ctx, to, method, request)
	}
	s.mutex.Lock()
	if s.callCount++; s.idleCounts[to] == 0 {
		s.handshakeCount++
	} else {
		s.idleCounts[to]--
	}
	s.mutex.Unlock()
	if !clock.Sleep(ctx, s.getDelay(to)) {
		return nil, ctx.Err()
	}
	s.mutex.Lock()
	s.idleCounts[to]++
	s.mutex.Unlock()
	return s.testPeer.Call(ctx, to, method, request)
}

// lookUpWithRetries looks up the nonces 1 to lookupCount as the API and its clients do: 64 at a time, for 3 s each, until all are answered.
func lookUpWithRetries(t *testing.T, client *Client, lookupCount uint64) time.Duration {
	const workerCount, attemptTimeout = 64, 3 * time.Second
	var workers sync.WaitGroup
	startedAt := time.Now()
	for workerIndex := range uint64(workerCount) {
		workers.Go(func() {
			for nonce := workerIndex + 1; nonce <= lookupCount && assert.Less(t, time.Since(startedAt), 2*time.Minute); {
				ctx, cancel := context.WithTimeout(t.Context(), attemptTimeout)
				report, err := client.FindNonceUse(ctx, listHeightsUpTo(lookupCount), chain.NonceKey{Nonce: nonce})
				if cancel(); report.Use != nil {
					nonce += workerCount
				} else if !assert.Error(t, err, "nonce %d is reported as pruned", nonce) {
					return
				}
			}
		})
	}
	workers.Wait()
	return time.Since(startedAt)
}

func TestSlowArchiveDoesNotMultiplyCallsOrStreams(t *testing.T) {
	const lookupCount, replyTime = 1024, 5 * time.Millisecond
	for name, testCase := range map[string]struct {
		delay, pause, busyTime time.Duration
		maxCallCount           int
	}{
		"slow":   {delay: 1200 * time.Millisecond, maxCallCount: 3 * lookupCount},
		"paused": {pause: 6 * time.Second, maxCallCount: 5 * lookupCount / 2},
		"busy":   {busyTime: time.Second, maxCallCount: 3 * lookupCount / 2},
	} {
		t.Run(name, func(t *testing.T) {
			runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
				c, startedAt := newChainWithSnapshotSize(lookupCount+1, 0, 1), time.Now()
				for range sampleSize {
					network.addPeer(c, lookupCount+1, lookupCount+1)
				}
				node, archive := network.addPeer(c, lookupCount+1, lookupCount+1), network.addArchive(c, interval.Range{First: 1, Last: lookupCount + 1})
				answer := archive.handlers[methodNonce]
				archive.Handle(methodNonce, func(ctx context.Context, from chain.ValidatorID, request []byte) ([]byte, error) {
					if time.Since(startedAt) < testCase.busyTime {
						return nil, errTooManyLookups
					}
					return answer(ctx, from, request)
				})
				counter := node.countStreams(func(to chain.ValidatorID) time.Duration {
					if to != archive.ID {
						return replyTime
					}
					return max(replyTime, testCase.delay, testCase.pause-time.Since(startedAt))
				})
				elapsed := lookUpWithRetries(t, node.client, lookupCount)
				t.Logf("%d calls and %d handshakes in %s", counter.callCount, counter.handshakeCount, elapsed)
				require.Less(t, counter.callCount, testCase.maxCallCount)
				require.LessOrEqual(t, counter.handshakeCount, (1+sampleSize)*maxLookupWindow)
			})
		})
	}
}

func TestLookupsReachAnotherHolderBesideAnArchiveThatNeverAnswers(t *testing.T) {
	const lookupCount = 1024
	for name, archiveDelay := range map[string]time.Duration{"dead": time.Hour, "busy": time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
				c := newChainWithSnapshotSize(lookupCount+1, 0, 1)
				network.addPeer(c, 1, lookupCount+1)
				node, archive := network.addPeer(c, lookupCount+1, lookupCount+1), network.addArchive(c, interval.Range{First: 1, Last: lookupCount + 1})
				archive.refuseLookups()
				counter := node.countStreams(func(to chain.ValidatorID) time.Duration {
					if to == archive.ID {
						return archiveDelay
					}
					return time.Millisecond
				})
				require.Less(t, lookUpWithRetries(t, node.client, lookupCount), queryTimeout)
				require.LessOrEqual(t, counter.handshakeCount, maxLookupWindow)
			})
		})
	}
}

func TestLookupsThatOnlyAPausedArchiveCanAnswerDoNotDelayOthers(t *testing.T) {
	const firstHeldHeight, lookupCount, lookupInterval = 200, 100, 100 * time.Millisecond
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		const lastHeight = firstHeldHeight + lookupCount
		c := newChainWithSnapshotSize(lastHeight, 0, 1)
		network.addPeer(c, firstHeldHeight, lastHeight)
		node, archive := network.addPeer(c, lastHeight, lastHeight), network.addArchive(c, interval.Range{First: 1, Last: lastHeight})
		node.countStreams(func(to chain.ValidatorID) time.Duration {
			if to == archive.ID {
				return time.Hour
			}
			return time.Millisecond
		})
		findUse := func(nonce uint64) *chain.NonceUse {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			report, _ := node.client.FindNonceUse(ctx, listHeightsUpTo(lastHeight-1), chain.NonceKey{Nonce: nonce})
			return report.Use
		}
		var lookups sync.WaitGroup
		for index := range uint64(lookupCount) {
			lookups.Go(func() { assert.Nil(t, findUse(1+index)) })
			if time.Sleep(lookupInterval); index%10 == 0 {
				lookups.Go(func() {
					startedAt := time.Now()
					assert.NotNil(t, findUse(firstHeldHeight+index))
					assert.Less(t, time.Since(startedAt), 2*lookupStagger)
				})
			}
		}
		lookups.Wait()
		time.Sleep(2 * queryTimeout) // The calls to the archive outlast the look-ups.
	})
}

// streamTableModel is an archive's p2p table of streams, which closes the least recently used one when it is full.
type streamTableModel struct {
	mutex sync.Mutex
	// streams is in order of last use.
	streams                      []*modelStream
	handshakeCount, evictedCount int
}

type modelStream struct {
	owner  *tableClient
	isBusy bool
}

type tableClient struct {
	*testPeer
	table *streamTableModel
}

func (c *tableClient) Call(ctx context.Context, to chain.ValidatorID, method string, request []byte) ([]byte, error) {
	const capacity, oneWayDelay = 1024, 25 * time.Millisecond
	table, used := c.table, &modelStream{c, true}
	table.mutex.Lock()
	index := len(table.streams) - 1
	for index >= 0 && (table.streams[index].owner != c || table.streams[index].isBusy) {
		index--
	}
	if index >= 0 {
		table.streams = slices.Delete(table.streams, index, index+1)
	} else if table.handshakeCount++; len(table.streams) == capacity {
		table.streams, table.evictedCount = table.streams[1:], table.evictedCount+1
	}
	table.streams = append(table.streams, used)
	table.mutex.Unlock()
	defer func() {
		time.Sleep(oneWayDelay)
		table.mutex.Lock()
		defer table.mutex.Unlock()
		used.isBusy = false
	}()
	time.Sleep(oneWayDelay)
	return c.testPeer.Call(ctx, to, method, request)
}

func TestLookupsOfHundredsOfNodesFitAnArchivesStreams(t *testing.T) {
	const nodeCount, workersPerNode, turnTime, duration = 400, 4, 2 * time.Millisecond, 2 * time.Second
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		p, turn, table := newPrunedChain(t, network, buildBlocks(1, 1)), make(chan struct{}, 1), new(streamTableModel)
		ServeChain(p.archive, p.archive.storage, func() error { return nil }, p.archive.getCoverage, func(_ context.Context, work func()) error {
			turn <- struct{}{}
			defer func() { <-turn }()
			time.Sleep(turnTime)
			work()
			return nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var workers sync.WaitGroup
		var answerCount atomic.Int64
		for range nodeCount {
			client := p.node.newClient()
			client.network = &tableClient{p.node, table}
			for range workersPerNode {
				workers.Go(func() {
					for clock.Sleep(ctx, time.Millisecond) {
						if _, err := client.FindNonceUse(ctx, listHeightsUpTo(1), chain.NonceKey{Nonce: 1}); err == nil {
							answerCount.Add(1)
						}
					}
				})
			}
		}
		workers.Wait()
		time.Sleep(queryTimeout)
		table.mutex.Lock()
		defer table.mutex.Unlock()
		t.Logf("%d answers, %d handshakes, %d evictions", answerCount.Load(), table.handshakeCount, table.evictedCount)
		require.Zero(t, table.evictedCount)
		require.Greater(t, answerCount.Load(), int64(duration/turnTime/2))
	})
}
