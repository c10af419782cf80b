package statesync

import (
	"context"
	"fmt"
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

// setReplyDelay delays each reply to p by the result of getDelay.
func (p *testPeer) setReplyDelay(getDelay func(from chain.ValidatorID, method string) time.Duration) {
	p.client.network = slowLink{p, func(ctx context.Context, from chain.ValidatorID, method string) error {
		if delay := getDelay(from, method); delay > 0 {
			clock.Sleep(ctx, delay)
		}
		return ctx.Err()
	}}
}

// newReadContext returns a context with the node's timeout for reads through peers.
func newReadContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func TestReadAheadGrowsAtALongRoundTrip(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c := newTestChain(100, 0)
		_, local := network.addPeer(c, 1, 100), network.addPeer(c, 100, 100)
		local.setReplyDelay(func(chain.ValidatorID, string) time.Duration { return 1200 * time.Millisecond })
		remote := NewRemoteHistory(local.client)
		for height := uint64(1); height < 100; height++ {
			_, _, err := remote.ReadHeader(newReadContext(t), height)
			require.NoError(t, err)
		}
		require.LessOrEqual(t, network.callCounts[methodHeaders], 5)
	})
}

func TestLaggingHoldersDoNotHideAnArchive(t *testing.T) {
	for _, archiveRoundTrip := range []time.Duration{0, 2 * stragglerTimeout} {
		t.Run(fmt.Sprint(archiveRoundTrip), func(t *testing.T) {
			runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
				c := newTestChain(19, 0)
				network.retentionBytes = 1 << 30
				_, _, local := network.addPeer(c, 1, 10), network.addPeer(c, 1, 10), network.addPeer(c, 15, 19)
				network.retentionBytes = 0
				archive := network.addArchive(c, interval.Range{First: 1, Last: 19})
				local.setReplyDelay(func(from chain.ValidatorID, _ string) time.Duration {
					return map[chain.ValidatorID]time.Duration{archive.ID: archiveRoundTrip}[from]
				})
				block, err := NewRemoteHistory(local.client).ReadBlock(newReadContext(t), 3)
				require.NoError(t, err)
				require.Equal(t, c.blocks[3].ID, block.ID)
			})
		})
	}
}

func TestRetriedLookupUsesTheDownloadOfItsFirstAttempt(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c := newTestChain(19, 0)
		archive, local := network.addArchive(c, interval.Range{First: 1, Last: 19}), network.addPeer(c, 15, 19)
		local.slowDownPeers(methodBlocks, archive)
		for startedAt := time.Now(); ; {
			report, err := local.client.FindNonceUse(newReadContext(t), listHeightsUpTo(14), chain.NonceKey{Nonce: 3})
			if report.Use != nil {
				break
			}
			require.Error(t, err)
			require.Less(t, time.Since(startedAt), slowReplyTime)
		}
		require.Equal(t, 1, network.callCounts[methodBlocks])
	})
}

func TestSlowArchiveDoesNotDelayVerificationsAtAnother(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c, heights := newTestChain(19, 0), interval.Range{First: 1, Last: 19}
		slow, fast, local := network.addArchive(c, heights), network.addArchive(c, heights), network.addPeer(c, 19, 19)
		local.slowDownPeers(methodBlocks, slow)
		local.client.recordFailure(fast.ID) // The slow peer is asked first.
		var group sync.WaitGroup
		for index := range uint64(2 * maxVerifications) {
			ctx := newReadContext(t)
			group.Go(func() {
				report, err := local.client.FindNonceUse(ctx, listHeightsUpTo(18), chain.NonceKey{Nonce: 1 + index})
				assert.NoError(t, err)
				assert.NotNil(t, report.Use)
			})
		}
		group.Wait()
	})
}

func TestHedgingResumesAfterTheLocalLinkHeals(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		const narrowDuration = 20 * time.Second
		c := newTestChain(19, 0)
		slow, fast, local := network.addPeer(c, 1, 19), network.addPeer(c, 1, 19), network.addPeer(c, 1, 5)
		startedAt := time.Now()
		local.setReplyDelay(func(from chain.ValidatorID, method string) time.Duration {
			if method == methodBlocks && (from == slow.ID || time.Since(startedAt) < narrowDuration) {
				return 55 * time.Second
			}
			return 0
		})
		local.client.recordFailure(fast.ID) // The slow peer is asked first.
		local.expectStep(c, ImportedBlocks, 19)
		require.Less(t, time.Since(startedAt), narrowDuration+10*time.Second)
	})
}

func TestCatchUpDoesNotWaitForAPeerThatStopsAfterTheSurvey(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c := newTestChain(19, 0)
		paused, _, local := network.addPeer(c, 1, 19), network.addPeer(c, 1, 19), network.addPeer(c, 1, 5)
		var isPaused atomic.Bool
		local.setReplyDelay(func(from chain.ValidatorID, method string) time.Duration {
			if isPaused.CompareAndSwap(false, method == methodHeaders); from == paused.ID && isPaused.Load() {
				return time.Hour
			}
			return 0
		})
		startedAt := time.Now()
		local.expectStep(c, ImportedBlocks, 19)
		require.Less(t, time.Since(startedAt), hedgeDelay)
	})
}
