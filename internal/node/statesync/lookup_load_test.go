package statesync

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/interval"
)

// startLookup looks up nonce 3 in group.
func startLookup(t *testing.T, group *sync.WaitGroup, client *Client) {
	group.Go(func() {
		report, err := client.FindNonceUse(t.Context(), listHeightsUpTo(interval.All.Last), chain.NonceKey{Nonce: 3})
		assert.NoError(t, err)
		assert.NotNil(t, report.Use)
	})
}

func TestLookupsOfManyNodesAreAllAnswered(t *testing.T) {
	for name, ignoresIsLookup := range map[string]bool{"unpaced": false, "paced": true} {
		t.Run(name, func(t *testing.T) {
			runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
				c := newTestChain(19, 0)
				node, archive := network.addPeer(c, 15, 19), network.addArchive(c, interval.Range{First: 1, Last: 19})
				if handle := archive.handlers[methodBlocks]; ignoresIsLookup {
					archive.Handle(methodBlocks, func(ctx context.Context, from chain.ValidatorID, request []byte) ([]byte, error) {
						return handle(ctx, from, bytes.ReplaceAll(request, []byte("is_lookup"), []byte("unknown")))
					})
				}
				link := slowLink{node, func(context.Context, chain.ValidatorID, string) error { return nil }}
				// The pause after this reply keeps any look-up from freeing its slot before the fake clock advances.
				_, firstErr := node.client.fetchBlocks(t.Context(), archive.ID, rangeRequest{From: 14, To: 1})
				require.NoError(t, firstErr)
				var group sync.WaitGroup
				defer group.Wait()
				for range 3 * maxPacedRequests {
					startLookup(t, &group, NewClient(link, node.storage.History, runUnlimited))
				}
				synctest.Wait()
				_, err := node.client.fetchBlocks(t.Context(), archive.ID, rangeRequest{From: 14, To: 1})
				require.Equal(t, ignoresIsLookup, err != nil, "error of a concurrent backfill request: %v", err)
			})
		})
	}
}

func TestConcurrentLookupsDownloadTheirBlockOnce(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c := newTestChain(19, 0)
		node, _ := network.addPeer(c, 15, 19), network.addArchive(c, interval.Range{First: 1, Last: 19})
		node.client.network = slowLink{node, func(context.Context, chain.ValidatorID, string) error { time.Sleep(time.Millisecond); return nil }}
		var group sync.WaitGroup
		for range maxVerifications {
			startLookup(t, &group, node.client)
		}
		group.Wait()
		require.Equal(t, 1, network.callCounts[methodBlocks])
	})
}

func TestLookupDoesNotWaitForADownloadInSlowMode(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c := newTestChain(19, 0)
		node, _ := network.addPeer(c, 15, 19), network.addArchive(c, interval.Range{First: 1, Last: 19})
		node.client.bulk.enterSlowMode()
		node.client.bulk.slot <- struct{}{}
		ctx, cancel := context.WithTimeout(t.Context(), queryTimeout)
		defer cancel()
		report, err := node.client.FindNonceUse(ctx, listHeightsUpTo(interval.All.Last), chain.NonceKey{Nonce: 3})
		require.NoError(t, err)
		require.NotNil(t, report.Use)
	})
}

func TestLookupRetriesABusyArchiveWhileAnotherPeerIsSilent(t *testing.T) {
	const refusalCount = 2
	for _, busyMethod := range []string{methodNonce, methodBlocks} {
		t.Run(busyMethod, func(t *testing.T) {
			runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
				c := newTestChain(19, 0)
				node, silent := network.addPeer(c, 15, 19), network.addPeer(c, 15, 19)
				network.addArchive(c, interval.Range{First: 1, Last: 19})
				var busyMethodCalls, silentCalls atomic.Int32
				node.client.network = slowLink{node, func(ctx context.Context, peer chain.ValidatorID, method string) error {
					if peer == silent.ID {
						silentCalls.Add(1)
						<-ctx.Done()
						return ctx.Err()
					} else if method == busyMethod && busyMethodCalls.Add(1) <= refusalCount {
						return &p2p.RemoteError{Message: errTooManyDownloads.Error(), IsBusy: true}
					}
					return nil
				}}
				defer time.Sleep(2 * queryTimeout) // The call to the silent peer outlasts the look-up.
				startedAt := time.Now()
				report, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(interval.All.Last), chain.NonceKey{Nonce: 3})
				require.NoError(t, err)
				require.NotNil(t, report.Use)
				require.Less(t, time.Since(startedAt), (refusalCount+1)*lookupStagger)
				require.EqualValues(t, refusalCount+1, busyMethodCalls.Load())
				require.EqualValues(t, 1, silentCalls.Load())
			})
		})
	}
}
