package statesync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
)

// slowReplyTime is the time for 1 MiB at about 0.4 Mbit/s.
const slowReplyTime = 20 * time.Second

// slowDownPeers makes each reply to p's calls of method at slowPeers take slowReplyTime.
func (p *testPeer) slowDownPeers(method string, slowPeers ...*testPeer) {
	p.client.network = slowLink{p, func(ctx context.Context, from chain.ValidatorID, calledMethod string) error {
		if calledMethod == method && slices.Contains(slowPeers, p.network.peers[from-1]) {
			clock.Sleep(ctx, slowReplyTime)
		}
		return ctx.Err()
	}}
}

func TestSlowHoldersDoNotStallADownload(t *testing.T) {
	c := newTestChain(30, 0)
	for name, test := range map[string]struct {
		method      string
		localBlocks interval.Range
		download    func(t *testing.T, local *testPeer)
	}{
		"blocks":   {methodBlocks, interval.Range{First: 1, Last: 5}, func(_ *testing.T, local *testPeer) { local.expectStep(c, ImportedBlocks, 30) }},
		"snapshot": {methodSnapshotChunk, interval.Range{First: 1}, func(_ *testing.T, local *testPeer) { local.expectStep(c, StoredSnapshot, 20) }},
		"backfill": {methodBlocks, interval.Range{First: 25, Last: 30}, func(t *testing.T, local *testPeer) {
			require.NoError(t, NewBackfiller(local.client, local.storage.History, 1<<30).FillGaps(t.Context(), true))
			require.True(t, local.storage.History.HoldsHeight(1))
		}},
		"read": {methodBlocks, interval.Range{First: 25, Last: 30}, func(t *testing.T, local *testPeer) {
			_, err := NewRemoteHistory(local.client).ReadBlock(t.Context(), 1)
			require.NoError(t, err)
		}},
	} {
		for _, isSlowMode := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/slow_mode=%t", name, isSlowMode), func(t *testing.T) {
				runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
					first, second, fast := network.addPeer(c, 1, 30, 20), network.addPeer(c, 1, 30, 20), network.addPeer(c, 1, 30, 20)
					local := network.addPeer(c, test.localBlocks.First, test.localBlocks.Last)
					local.slowDownPeers(test.method, first, second)
					local.client.recordFailure(fast.ID) // The slow peers are asked first.
					if isSlowMode {
						local.client.bulk.enterSlowMode()
					}
					startedAt := time.Now()
					test.download(t, local)
					require.Less(t, time.Since(startedAt), slowReplyTime/2)
				})
			})
		}
	}
}

func TestGenesisDownloadLeavesASlowPeerOnlyForACorrectOne(t *testing.T) {
	for _, isFastPeerCorrect := range []bool{true, false} {
		t.Run(fmt.Sprint(isFastPeerCorrect), func(t *testing.T) {
			runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
				accounts := make(chain.Accounts, 100*chain.AccountSize)
				genesis, err := chain.NewGenesis(chain.DefaultParameters(), accounts, []chain.Validator{{ID: 1, Name: "n0", Site: "site0"}})
				require.NoError(t, err)
				c := newTestChain(0, 0)
				slow, fast, local := network.addPeer(c, 1, 0), network.addPeer(c, 1, 0), network.addPeer(c, 1, 0)
				ServeGenesis(slow, genesis, slices.Clone(accounts))
				if ServeGenesis(fast, genesis, accounts); !isFastPeerCorrect {
					accounts[0]++
				}
				local.slowDownPeers(methodAccountsChunk, slow)
				local.client.recordFailure(fast.ID)
				startedAt := time.Now()
				require.NoError(t, local.client.downloadGenesis(t.Context(), vfs.OS{}, t.TempDir(), genesis.Hash))
				require.Equal(t, isFastPeerCorrect, time.Since(startedAt) < slowReplyTime)
			})
		})
	}
}

func TestSlowHolderCompletesBesideFastOneWithInvalidReplies(t *testing.T) {
	runOnFakeClock(t, func(_ *testing.T, network *testNetwork) {
		c := newTestChain(30, 0)
		slow, faulty, local := network.addPeer(c, 21, 30, 20), network.addPeer(c, 21, 30, 20), network.addPeer(c, 1, 0)
		local.slowDownPeers(methodSnapshotChunk, slow)
		network.intercept = func(to *testPeer, method string, reply []byte) error {
			if to == faulty && method == methodSnapshotChunk {
				reply[0]++
			} else if to == faulty && method == methodBlocks {
				return errors.New("input/output error")
			}
			return nil
		}
		local.expectStep(c, StoredSnapshot, 20)
		local.slowDownPeers(methodBlocks, slow)
		local.expectStep(c, ImportedBlocks, 30)
	})
}

func TestHedgedRequestsTakeLittleOfANarrowLocalLink(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		const blockCount = 20
		c := newTestChain(30, 0)
		_, _, local := network.addPeer(c, 1, 30), network.addPeer(c, 1, 30), network.addPeer(c, 25, 30)
		local.narrowLink(methodBlocks, slowReplyTime)
		remote, startedAt := NewRemoteHistory(local.client), time.Now()
		for height := uint64(blockCount); height > 0; height-- {
			_, err := remote.ReadBlock(t.Context(), height)
			require.NoError(t, err)
		}
		require.Less(t, time.Since(startedAt), blockCount*slowReplyTime*11/10)
	})
}
