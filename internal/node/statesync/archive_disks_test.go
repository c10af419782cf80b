package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/interval"
)

func TestOnlyAnOlderDiskWaitsForAnotherCopy(t *testing.T) {
	for name, testCase := range map[string]struct {
		// generationOffset and firstHeight describe the disk that the witness has seen.
		generationOffset int64
		firstHeight      uint64
		isAwaited        bool
	}{
		"stale copy":            {1, 5, true},
		"spare lacked the gap":  {1, 15, false},
		"restored from backup":  {0, 1, false},
		"created after another": {-1, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			network, c := newTestNetwork(t), newTestChain(19, 0)
			archive, witness := network.addArchive(c, interval.Range{First: 1, Last: 2}, interval.Range{First: 15, Last: 19}), network.addPeer(c, 15, 19)
			witness.registerPeers()
			other := Coverage{Name: archive.Name, DiskGeneration: archive.archives.diskGeneration + testCase.generationOffset}
			witness.archives.mergeSummary(archive.ID, summary{Coverage: other, IsArchive: true, Ranges: []interval.Range{{First: testCase.firstHeight, Last: 19}}})
			require.NoError(t, witness.archives.Refresh(witness.Peer, nil, time.Now()))
			var err error
			witness.archives, err = OpenArchiveRegistry(witness.archives.path)
			require.NoError(t, err)

			archive.applyBlock(19)
			backfiller := NewBackfiller(archive.client, archive.storage.History, 1<<30)
			require.ErrorIs(t, backfiller.FillGaps(t.Context(), testParameters.Depth, true), errNoPeers)
			if copyNames := []string{archive.Name + nodeconfig.OtherCopySuffix}; testCase.isAwaited {
				require.Empty(t, backfiller.ListLostRanges())
				require.Equal(t, copyNames, backfiller.ListAwaitedNodes())
				witness.archives.RetireAtPosition(copyNames[0], 0, 19)
				require.ErrorIs(t, backfiller.FillGaps(t.Context(), testParameters.Depth, true), errNoPeers)
			}
			require.Equal(t, []interval.Range{{First: 3, Last: 14}}, backfiller.ListLostRanges())
			require.GreaterOrEqual(t, archive.archives.diskGeneration, other.DiskGeneration)
		})
	}
}
