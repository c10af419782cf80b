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

func TestStallDoesNotEndADispute(t *testing.T) {
	type ids = []chain.ValidatorID
	for name, test := range map[string]struct {
		claimants, others ids
		lockedHeight      uint64
		isCopy            bool
	}{
		"one claimant":         {claimants: ids{5}, others: ids{1, 2, 3, 4}},
		"two claimants":        {claimants: ids{4, 5}, others: ids{1, 2, 3}},
		"silent member":        {claimants: ids{5}, others: ids{1, 2, 3}},
		"missing locked block": {claimants: ids{5}, others: ids{1, 2, 3, 4}, lockedHeight: 1},
		"known copy":           {claimants: ids{5}, others: ids{1, 2, 3, 4}, isCopy: true},
	} {
		v := parttest.NewWithID(t, 5, 1)
		if test.isCopy {
			v.Gates.SetDiskUnverified()
		}
		for range 10 {
			answerFrom(v, message.Answer{HeardSequence: 9, Report: message.Report{GreatestHeight: test.lockedHeight}}, test.claimants...)
			answerFrom(v, message.Answer{}, test.others...)
			require.False(t, v.Gates.CanVote(), name)
			v.Now += time.Second
		}
		require.True(t, v.Gates.IsDiskUnverified(), name)
	}
}

func TestCopyHearsItsWitnessesLocksAndStaysUnverifiedUntilItStoresThem(t *testing.T) {
	v := parttest.NewWithID(t, 5, 1)
	v.Gates.SetDiskUnverified()
	locked := message.Answer{Report: message.Report{GreatestHeight: 1, IsDiskChecked: true}}
	askedAt := v.Now
	answer(v, 5, askedAt, locked)
	v.Now += time.Millisecond
	block := v.BuildBlock(v.Chain.GetRoot(), chain.Header{})
	v.AttachBlock(block)
	v.Gates.Update()
	require.Equal(t, readiness.FetchingChain, answer(v, 5, askedAt, locked), "answers from before it held the block")
	answer(v, 5, v.Now, locked)
	require.True(t, v.Gates.CanVote() && v.Gates.IsDiskUnverified())
	require.False(t, v.Gates.IsDiskChecked())

	require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{block}))
	v.SyncLog()
	require.False(t, v.Gates.IsDiskUnverified())
	require.True(t, v.Gates.IsDiskChecked())
}
