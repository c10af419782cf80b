package statesync

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// copyWithSnapshotByte returns c with another value at one index of its snapshot at height 20.
func copyWithSnapshotByte(c *testChain, index int, value byte) *testChain {
	data := slices.Clone(c.snapshots[20])
	data[index] = value
	return &testChain{blocks: c.blocks, snapshots: map[uint64][]byte{20: data}}
}

// It counts requests, so it needs the fake clock: in real time, a busy machine adds hedged ones.
func TestUnusableSnapshotOfMostPeersIsPassedOver(t *testing.T) {
	runOnFakeClock(t, checkUnusableSnapshotIsPassedOver)
}

func checkUnusableSnapshotIsPassedOver(t *testing.T, network *testNetwork) {
	c := newTestChain(30, 0)
	unknownFormat, wrongState, otherFormat := copyWithSnapshotByte(c, 0, 2), copyWithSnapshotByte(c, 1, ^c.snapshots[20][1]), copyWithSnapshotByte(c, 0, 1)
	for _, offered := range []*testChain{unknownFormat, unknownFormat, wrongState, wrongState} {
		network.addPeer(offered, 15, 30, 20)
	}
	fresh := network.addPeer(c, 1, 0)
	for range 2 {
		_, err := fresh.syncer.Sync(t.Context(), fresh)
		require.ErrorContains(t, err, "unknown format or wrong state")
	}
	require.LessOrEqual(t, network.callCounts[methodSnapshotChunk], 2*testSnapshotChunks, "a refused file was downloaded again")

	network.addPeer(otherFormat, 15, 30, 20)
	fresh.expectStep(otherFormat, StoredSnapshot, 20)
}

func TestBackfillRefusesOutcomesThatTheHeaderDoesNotCarry(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(30, 0)
	faulty := network.addPeer(c, 1, 30)
	network.intercept = func(to *testPeer, method string, reply []byte) error {
		if to == faulty && method == methodBlocks {
			reply[len(reply)-1] = byte(chain.InsufficientFunds) // The last block's only outcome.
		}
		return nil
	}
	fresh := network.addPeer(c, 21, 30)
	backfiller := NewBackfiller(fresh.client, fresh.storage.History, 1e12)
	require.ErrorContains(t, backfiller.FillGaps(t.Context(), true), "the outcomes of block 1 have hash")

	network.addPeer(c, 1, 30)
	require.NoError(t, backfiller.FillGaps(t.Context(), true))
	block, err := fresh.storage.History.ReadBlock(1)
	require.NoError(t, err)
	require.Equal(t, c.blocks[1].Outcomes, block.Outcomes)
}
