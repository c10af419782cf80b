package readiness_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/readiness"
)

// trailPeer lets duration pass, in which a peer reports height every 100 ms.
func trailPeer(v *parttest.Validator, height uint64, duration time.Duration) {
	for endAt := v.Now + duration; v.Now < endAt; v.Now += 100 * time.Millisecond {
		answerFrom(v, message.Answer{Report: message.Report{AcceptedHeight: height, GreatestHeight: height, IsDiskChecked: true}}, 2)
	}
}

func TestOnlyANodeThatDoesNotGainOnItsPeersImports(t *testing.T) {
	for name, test := range map[string]struct {
		peerHeight, fetchedCount uint64
		expected                 bool
	}{"no gain": {20, 2, true}, "fetches close the gap": {20, 10, false}, "a small gap": {5, 0, false}} {
		v := parttest.NewWithID(t, 100, 1)
		v.Now = 10 * time.Second
		trailPeer(v, test.peerHeight, time.Second)
		require.False(t, v.Gates.IsImporting(), name)
		for range test.fetchedCount {
			v.AttachBlock(v.BuildBlock(v.Chain.GetTip(), chain.Header{}))
		}
		trailPeer(v, test.peerHeight, time.Second)
		require.Equal(t, test.expected, v.Gates.IsImporting(), name)
	}
}

func TestImportWithoutProgressGivesWayToFetches(t *testing.T) {
	v := parttest.NewWithID(t, 100, 1)
	v.Now = 10 * time.Second
	trailPeer(v, 20, 4*time.Second)
	require.True(t, v.Gates.IsImporting())
	trailPeer(v, 20, time.Second)
	require.False(t, v.Gates.IsImporting(), "the import has made no progress")
}

func TestOnlyAnImportWhileServingKeepsClientsAwayAfterwards(t *testing.T) {
	for _, wasServing := range []bool{false, true} {
		v := parttest.NewWithID(t, 100, 1)
		if v.Now = 10 * time.Second; wasServing {
			require.Equal(t, readiness.Ready, answer(v, 99, v.Now, current))
		}
		trailPeer(v, 20, 5*time.Second)
		require.Equal(t, wasServing, v.Gates.MayRelapse(v.Now+3*time.Second))
		require.False(t, v.Gates.MayRelapse(v.Now+5*time.Second))
	}
}
