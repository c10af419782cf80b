package statesync

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestBackfillFillsEveryGap(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	network.addPeer(c, 12, 19)
	node := network.addPeer(c, 16, 19)
	require.NoError(t, node.storage.History.Append(c.blocks[5]))
	backfiller := NewBackfiller(node.client, node.storage.History, 1<<30)
	if err := backfiller.FillGaps(t.Context(), true); !errors.Is(err, errNoPeers) {
		t.Fatalf("without an archive, FillGaps returned %v, expected %v", err, errNoPeers)
	}

	network.addPeer(c, 1, 19).Archive = true
	require.NoError(t, backfiller.FillGaps(t.Context(), true))
	if ranges := node.storage.History.ListRanges(); !slices.Equal(ranges, []interval.Range{{First: 1, Last: 19}}) {
		t.Errorf("the history holds %v, expected 1 to 19", ranges)
	}
}

func TestBackfillOfRecentHistoryEndsIfNoSampledPeerHoldsIt(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	network.addPeer(c, 12, 19)
	node := network.addPeer(c, 12, 19)
	backfiller := NewBackfiller(node.client, node.storage.History, 1<<30)
	for range maxSurveysWithoutHolder {
		require.ErrorIs(t, backfiller.FillGaps(t.Context(), false), errNoPeers)
	}
	require.NoError(t, backfiller.FillGaps(t.Context(), false))
	require.Equal(t, maxSurveysWithoutHolder, network.callCounts[methodSummary])
	require.ErrorIs(t, backfiller.FillGaps(t.Context(), true), errNoPeers, "an archive node keeps trying")
}

func TestNewNodeDownloadsNothingFromAnArchiveIfOtherPeersHoldTheData(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(39, 0)
	archive := network.addPeer(c, 1, 39, 20)
	archive.Archive = true
	archive.storage.History.SetArchive(true)
	for range minOtherHolders {
		network.addPeer(c, 21, 39, 20)
	}
	network.intercept = func(to *testPeer, method string, _ []byte) error {
		if to == archive && (method == methodSnapshotChunk || method == methodBlocks) {
			t.Errorf("the archive node served %s", method)
		}
		return nil
	}
	node := network.addPeer(c, 1, 0)
	node.expectStep(c, StoredSnapshot, 20)
	node.expectStep(c, ImportedBlocks, 39)
}

func TestLookupAsksArchiveFirstAndNeverGuesses(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	for range 10 {
		network.addPeer(c, 15, 19)
	}
	node, archive, key := network.peers[0], network.addPeer(c, 1, 19), chain.NonceKey{Nonce: 3}
	archive.Archive = true
	node.registerPeers()
	var called []*testPeer
	network.intercept = func(to *testPeer, _ string, _ []byte) error { called = append(called, to); return nil }
	synctest.Test(t, func(t *testing.T) { // On the virtual clock, no call outlasts lookupStagger.
		report, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(interval.All.Last), key)
		if err != nil || report.Use == nil || report.Use.Height != 3 || !slices.Equal(report.Searched, listHeightsUpTo(19)) || !slices.Equal(called, []*testPeer{archive, archive}) {
			t.Errorf("got %+v (%v) in %d calls, to %s first; expected height 3 and its block from the archive alone", report, err, len(called), called[0].ID)
		}
	})

	clear(node.client.verified.slots) // They belong to the virtual clock.
	clear(node.client.lookupWindows)
	node.loadState(newTestChain(19, 1), 19)
	if report, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(interval.All.Last), key); err == nil || report.Use != nil || interval.Contains(report.Searched, 3) {
		t.Errorf("from peers of another epoch, got %+v (%v), expected an empty report and an error", report, err)
	}
	node.loadState(c, 19)
	clear(archive.handlers)
	node.client = node.newClient() // It has not cached the block.
	if report, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(interval.All.Last), key); err == nil || report.Use != nil || interval.Contains(report.Searched, 3) {
		t.Errorf("without the archive, got %+v (%v), expected an empty report and an error", report, err)
	}
	network.intercept = func(*testPeer, string, []byte) error { return errPeerDown }
	if _, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(interval.All.Last), key); err == nil {
		t.Error("a look-up that no peer answered succeeded")
	}
}

func TestLookupReachesTheOnlyLiveArchive(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	for range 10 {
		network.addPeer(c, 15, 19)
	}
	for range sampledArchives {
		deadArchive := network.addPeer(c, 1, 19)
		deadArchive.Archive = true
		clear(deadArchive.handlers)
	}
	network.addPeer(c, 1, 19).Archive = true
	for range 20 { // Each new Client draws another sample.
		report, err := network.peers[0].newClient().FindNonceUse(t.Context(), listHeightsUpTo(interval.All.Last), chain.NonceKey{Nonce: 3})
		require.NoError(t, err)
		require.NotNil(t, report.Use)
	}
}

func TestGenesisIsDownloadedOncePerDirectory(t *testing.T) {
	const chunkCount = 2
	accounts := make(chain.Accounts, (chain.SnapshotChunkSize/chain.AccountSize+1)*chain.AccountSize)
	accounts.SetAccount(uint32(accounts.Count()-1), [32]byte{1}, 5)
	genesis, err := chain.NewGenesis(chain.DefaultParameters(), accounts, []chain.Validator{{ID: 1, Name: "n0", Site: "site0"}})
	require.NoError(t, err)
	network, directory := newTestNetwork(t), t.TempDir()
	for range 5 {
		network.addPeer(newTestChain(0, 0), 1, 0)
	}
	ServeGenesis(network.peers[0], genesis, accounts)
	network.intercept = func(_ *testPeer, method string, reply []byte) error {
		if method == methodAccountsChunk && network.callCounts[method] == 1 {
			reply[0]++
		}
		return nil
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var group sync.WaitGroup
	for _, peer := range network.peers[1:] {
		group.Go(func() {
			if err := peer.client.EnsureGenesis(ctx, vfs.OS{}, directory, genesis.Hash, func(error) {}); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	stored, err := os.ReadFile(filepath.Join(directory, chain.AccountsFileName))
	require.NoError(t, errors.Join(err, genesis.VerifyAccounts(stored)))
	if calls := network.callCounts[methodAccountsChunk]; calls != 2*chunkCount {
		t.Errorf("%d chunk calls, expected one corrupt and one good download of %d chunks", calls, chunkCount)
	}
}

func TestGenesisLeasesAreCappedAndExpire(t *testing.T) {
	leases, now := leaseTable{expiries: map[chain.ValidatorID]time.Time{}}, time.Now()
	for peer := range chain.ValidatorID(maxGenesisDownloaders) {
		require.NoError(t, leases.renewLease(peer, now))
	}
	require.NoError(t, leases.renewLease(0, now))
	if err := leases.renewLease(99, now); !errors.Is(err, errBusy) {
		t.Errorf("one downloader too many got %v, expected %v", err, errBusy)
	}
	require.NoError(t, leases.renewLease(99, now.Add(2*genesisLeaseTimeout)))
}

func TestProgressShowsTimeLeftOrGrowingLag(t *testing.T) {
	start := time.Now()
	for target, expected := range map[uint64]Progress{
		1100: {Phase: PhaseBlocks, LagBlocks: 500, BlocksPerSecond: 60, TimeLeft: 10 * time.Second},
		1700: {Phase: PhaseBlocks, LagBlocks: 1100, BlocksPerSecond: 60, IsLagGrowing: true},
	} {
		var tracker progressTracker
		tracker.beginPhase(start, PhaseBlocks, 0)
		tracker.recordHeights(start, 0, 1000)
		tracker.recordHeights(start.Add(10*time.Second), 600, target)
		if progress := tracker.getProgress(start.Add(10 * time.Second)); progress != expected {
			t.Errorf("got %+v, expected %+v", progress, expected)
		}
	}
}

func TestBackfillEstimateMayFall(t *testing.T) {
	var tracker progressTracker
	start := time.Now()
	tracker.beginPhase(start, PhaseBackfill, 0)
	tracker.recordHeights(start, 0, 50_000)
	tracker.recordHeights(start.Add(time.Second), 100, 1500)
	if progress := tracker.getProgress(start.Add(time.Second)); progress.LagBlocks != 1400 {
		t.Errorf("LagBlocks is %d, expected 1400", progress.LagBlocks)
	}
}

func FuzzDecodeHeaders(f *testing.F) {
	blocks := newTestChain(2, 0).blocks
	f.Add(blocks[2].AppendEncoded(blocks[1].AppendEncoded(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		headers, err := decodeHeaders(data)
		var encoded []byte
		for _, header := range headers {
			encoded = header.AppendEncoded(encoded)
		}
		if err == nil && !slices.Equal(encoded, data) {
			t.Errorf("decoded headers encode to %x, expected %x", encoded, data)
		}
	})
}
