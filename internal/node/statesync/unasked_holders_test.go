package statesync

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/platform/knownissue"
)

func TestHistoryIsNotGoneWhileAMemberOutsideTheSampleHoldsIt(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	node := network.addPeer(c, 15, 19)
	for range sampleSize {
		network.addPeer(c, 15, 19)
	}
	holder := network.addPeer(c, 1, 19) // A sample prefers the start of the address book.
	node.registerPeers()

	var lookupViolation, blockViolation error
	if report, err := node.client.FindNonceUse(t.Context(), 0, chain.NonceKey{Nonce: 3}); report.Use == nil && err == nil {
		lookupViolation = fmt.Errorf("FindNonceUse reports nonce 3 as gone, although %s holds its block", holder.Name)
	}
	if _, err := NewRemoteHistory(node.client).ReadBlock(t.Context(), 0, 3); errors.Is(err, ErrGone) {
		blockViolation = fmt.Errorf("ReadBlock returns ErrGone for height 3, although %s holds it", holder.Name)
	}
	knownissue.ExpectFailure(t, "pruned-from-peer-sample", lookupViolation)
	knownissue.ExpectFailure(t, "pruned-from-peer-sample", blockViolation)
}

// A node of release 2 stores no eviction record. After its upgrade, only the address book lists the evicted node.
func TestBlocksAreNotLostAfterAnEvictionUnderRelease2(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	archive := network.addArchive(c, store.Range{First: 1, Last: 2}, store.Range{First: 15, Last: 19})
	witness, evicted := network.addPeer(c, 15, 19), network.addPeer(c, 1, 14)
	network.peers = []*testPeer{archive, witness}
	witness.registerPeers()
	witness.applyBlock(19)
	archive.applyBlock(19)
	network.peers, evicted.handlers = append(network.peers, evicted), nil

	backfiller := NewBackfiller(archive.client, archive.storage.History, 1<<30)
	require.Error(t, backfiller.FillGaps(t.Context(), testParameters.Depth, true))
	var violation error
	if lost := backfiller.ListLostRanges(); len(lost) > 0 {
		violation = fmt.Errorf("the lost ranges are %v, expected none until %s answers or is given up", lost, evicted.Name)
	}
	knownissue.ExpectFailure(t, "unrecorded-release-2-eviction", violation)
}
