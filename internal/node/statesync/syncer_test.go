package statesync

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage/snapshot"
)

func TestFreshNodeTakesNewestCommittedSnapshot(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(65, 0)
	for range 3 {
		network.addPeer(c, 30, 65, 20, 40, 60) // Block 68 would carry the hash of snapshot 60.
	}
	fresh := network.addPeer(c, 1, 0)
	fresh.expectStep(c, StoredSnapshot, 40)
	fresh.expectStep(c, ImportedBlocks, 65)
	fresh.expectStep(c, NoStep, 65)
}

func TestLagDecidesBetweenBlocksAndSnapshot(t *testing.T) {
	for name, test := range map[string]struct {
		localHeight, peerFirst uint64
		snapshotBytes          int
		step                   Step
		height                 uint64
	}{
		"near": {25, 1, 1000, ImportedBlocks, 50}, "far": {10, 1, 1000, StoredSnapshot, 40}, "near but pruned": {25, 30, 1 << 20, StoredSnapshot, 40},
		"far, with a snapshot just cheaper than the blocks": {10, 1, 32 << 10, StoredSnapshot, 40}, "far, with a larger snapshot": {10, 1, 64 << 10, ImportedBlocks, 50},
	} {
		t.Run(name, func(t *testing.T) {
			network, c := newTestNetwork(t), newChainWithSnapshotSize(50, 0, test.snapshotBytes)
			network.addPeer(c, test.peerFirst, 50, 40)
			network.addPeer(c, 1, test.localHeight).expectStep(c, test.step, test.height)
		})
	}
}

func TestSyncMovesPastFaultyPeer(t *testing.T) {
	for _, method := range []string{methodManifest, methodSnapshotChunk, methodHeaders, methodBlocks} {
		for name, fault := range map[string]func(reply []byte) error{
			"down":    func([]byte) error { return errPeerDown },
			"corrupt": func(reply []byte) error { reply[len(reply)/2]++; return nil },
		} {
			t.Run(method+"/"+name, func(t *testing.T) {
				network, c := newTestNetwork(t), newTestChain(59, 0)
				faulty := network.addPeer(c, 1, 59, 20)
				network.addPeer(c, 1, 59, 20)
				network.intercept = func(to *testPeer, calledMethod string, reply []byte) error {
					// A single header that differs is a disagreement, which has its own test.
					if to != faulty || calledMethod != method || len(reply) == c.blocks[1].Size() {
						return nil
					}
					return fault(reply)
				}
				fresh := network.addPeer(c, 1, 0)
				fresh.expectStep(c, StoredSnapshot, 20)
				fresh.expectStep(c, ImportedBlocks, 59)
			})
		}
	}
}

func TestInterruptedDownloadResumesOrMovesOn(t *testing.T) {
	for name, test := range map[string]struct {
		nextOffer     uint64
		expectedCalls int
	}{"same snapshot": {20, 1}, "newer snapshot": {40, testSnapshotChunks}} {
		t.Run(name, func(t *testing.T) {
			network, c := newTestNetwork(t), newTestChain(50, 0)
			first := network.addPeer(c, 15, 50, 20)
			fresh := network.addPeer(c, 1, 0)
			network.intercept = func(_ *testPeer, method string, _ []byte) error {
				if method == methodSnapshotChunk && network.callCounts[method] == testSnapshotChunks {
					return errPeerDown
				}
				return nil
			}
			if step, err := fresh.syncer.Sync(t.Context(), fresh); step != NoStep || !errors.Is(err, errPeerDown) {
				t.Fatalf("Sync returned step %d and %v, expected %v", step, err, errPeerDown)
			}

			clear(first.handlers)
			network.intercept, network.callCounts = nil, map[string]int{}
			network.addPeer(c, 15, 50, test.nextOffer)
			fresh.expectStep(c, StoredSnapshot, test.nextOffer)
			if calls := network.callCounts[methodSnapshotChunk]; calls != test.expectedCalls {
				t.Errorf("the second attempt fetched %d chunks, expected %d", calls, test.expectedCalls)
			}
		})
	}
}

func TestSnapshotThatChainDoesNotCarryIsRefused(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(30, 0)
	c.snapshots[20][1]++
	network.addPeer(c, 1, 30, 20)
	fresh := network.addPeer(c, 1, 0)
	source := func(read func(io.Reader) error) error { return read(bytes.NewReader(c.snapshots[20])) }
	if err := fresh.syncer.StoreLocalSnapshot(t.Context(), snapshot.NewManifest(20, c.blocks[20].ID, c.snapshots[20]), source); !errors.Is(err, ErrSnapshotMismatch) {
		t.Errorf("StoreLocalSnapshot returned %v, expected %v", err, ErrSnapshotMismatch)
	}
	fresh.expectStep(c, ImportedBlocks, 20)
	if manifests := fresh.storage.Snapshots.List(); len(manifests) > 0 {
		t.Errorf("the node stored %+v", manifests)
	}
}

func TestDisagreeingPeersConfirmNothing(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(10, 0)
	network.addPeer(c, 1, 10)
	other := network.addPeer(c, 1, 9)
	require.NoError(t, other.storage.History.Append(chain.ExecutedBlock{Block: chain.NewBlock(chain.Header{Rules: chain.Rules1, Height: 10, Parent: c.blocks[9].ID}, nil, nil)}))
	fresh := network.addPeer(c, 1, 0)
	if _, err := fresh.syncer.Sync(t.Context(), fresh); err == nil || !strings.Contains(err.Error(), "disagree at height 10") || fresh.head.Height != 0 {
		t.Errorf("Sync returned %v at height %d, expected a disagreement at height 0", err, fresh.head.Height)
	}
}

func TestNewEpochMustExtendLocalChain(t *testing.T) {
	network, old, recovered := newTestNetwork(t), newChainWithSnapshotSize(55, 0, 1000), newChainWithSnapshotSize(50, 8, 1000)
	network.addPeer(recovered, 1, 50, 40)
	for _, height := range []uint64{8, 55} {
		forked := network.addPeer(old, 1, height)
		if _, err := forked.syncer.Sync(t.Context(), forked); !errors.Is(err, ErrForked) || len(forked.storage.Snapshots.List()) > 0 {
			t.Errorf("at height %d, Sync returned %v, expected %v and no snapshot", height, err, ErrForked)
		}
	}
	// The old epoch's longer chain is ignored.
	prefix := network.addPeer(old, 1, 7)
	prefix.expectStep(recovered, StoredSnapshot, 40)
	prefix.expectStep(recovered, ImportedBlocks, 50)
}

func TestPrunedPeerRefutesADroppedHead(t *testing.T) {
	network := newTestNetwork(t)
	network.addPeer(newTestChain(50, 8), 30, 50, 40)
	stale := network.addPeer(newTestChain(9, 0), 1, 9)
	if step, err := stale.syncer.Sync(t.Context(), stale); step != NoStep || !errors.Is(err, ErrForked) {
		t.Errorf("Sync returned step %d and %v, expected %v", step, err, ErrForked)
	}
}

func TestProbeDuringStallIsCheap(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(10, 0)
	for range 20 {
		network.addPeer(c, 1, 10)
	}
	stalled := network.peers[0]
	if stalled.syncer.ProbePeers(t.Context(), stalled.head) || network.callCounts[methodSummary] != probeSize {
		t.Errorf("the probe found a peer ahead, or made the calls %v; expected %d", network.callCounts, probeSize)
	}
	if !stalled.syncer.ProbePeers(t.Context(), Head{Height: 9}) {
		t.Error("the probe found no peer ahead of height 9")
	}
}

func TestSnapshotReplacesBlocksThatTheirHolderCannotSupply(t *testing.T) {
	for _, failingMethod := range []string{methodHeaders, methodBlocks} {
		for _, localHeight := range []uint64{10, 25} {
			t.Run(fmt.Sprint(failingMethod, "/", localHeight), func(t *testing.T) {
				network, c := newTestNetwork(t), newTestChain(50, 0)
				holder := network.addPeer(c, 1, 50, 40)
				network.addPeer(c, 30, 50, 40)
				network.intercept = func(to *testPeer, method string, _ []byte) error {
					if to == holder && method == failingMethod {
						return errPeerDown
					}
					return nil
				}
				local := network.addPeer(c, 1, localHeight)
				for range maxFailedBlockDownloads {
					_, err := local.syncer.Sync(t.Context(), local)
					require.ErrorIs(t, err, errPeerDown)
				}
				local.expectStep(c, StoredSnapshot, 40)
				require.Zero(t, local.syncer.failedBlockDownloadCount)
				local.expectStep(c, ImportedBlocks, 50)
			})
		}
	}
}
