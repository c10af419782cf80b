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

// outsiderID is in no roster of these tests.
const outsiderID chain.ValidatorID = 9999

var farAhead = message.Answer{Report: message.Report{AcceptedHeight: 1000, GreatestHeight: 1000, IsDiskChecked: true}}

// answerFrom gives the same answer from each of ids, and updates the gates.
func answerFrom(v *parttest.Validator, received message.Answer, ids ...chain.ValidatorID) readiness.Phase {
	for _, id := range ids {
		v.Gates.NoteAnswer(id, v.Now, &received)
	}
	v.Gates.Update()
	return v.Gates.GetPhase()
}

func TestOnlyWitnessOfAHeightHoldsAStartingNodeBackUntilItRetracts(t *testing.T) {
	v := parttest.NewWithID(t, 6, 1)
	askedAt := v.Now
	v.Now += time.Millisecond
	answerFrom(v, farAhead, 6)
	v.Now += time.Hour
	answerFrom(v, message.Answer{}, 1, 2, 3, 4, 5)
	require.False(t, v.Gates.CanVote(), "members that are starting refute nothing")
	require.Contains(t, v.Gates.DescribeDiskWait(), "n5 reported height 1000")
	claimant, _ := v.Gates.DrawClaimant()
	require.EqualValues(t, 6, claimant)

	v.Gates.NoteAnswer(6, askedAt, &current)
	require.True(t, v.Gates.IsFarBehind(), "an answer that was overtaken retracts nothing")
	require.Equal(t, readiness.Ready, answer(v, 6, v.Now, current))
}

func TestSampleRefutesAHeightOnlyWhileTheNodeAcceptsBlocks(t *testing.T) {
	v := parttest.New(t, 100)
	require.Equal(t, readiness.Ready, answer(v, 99, v.Now, current))
	require.Equal(t, readiness.Ready, answerFrom(v, farAhead, 100))

	v.Now += 3 * time.Second
	answer(v, 30, v.Now, current)
	answerFrom(v, farAhead, 100)
	require.True(t, v.Gates.IsFarBehind(), "the minority of a partition hears of the majority")
}

func TestClaimOfALaterEpochHoldsAStartingNodeBackUntilItsSenderRetracts(t *testing.T) {
	v := parttest.NewWithID(t, 6, 1)
	v.Gates.NoteEpoch(6, 1<<24)
	v.Now += time.Hour
	answer(v, 5, v.Now, current)
	require.False(t, v.Gates.CanVote())
	v.Gates.RetractEpoch(6, v.Now)
	answer(v, 6, v.Now, current)
	require.True(t, v.Gates.CanVote())
}

func TestQueryFromBeyondTheHorizonKeepsTheDiskGateClosed(t *testing.T) {
	v := parttest.New(t, 1)
	v.Gates.NoteQuery(outsiderID, &message.Query{FromHeight: 150})
	require.Equal(t, readiness.CheckingDisk, answerFrom(v, message.Answer{}, 1))
	require.True(t, v.Gates.IsFarBehind())
}

func TestUnverifiedRosterNeedsTheDriverOrACheckedMember(t *testing.T) {
	for name, verify := range map[string]func(*parttest.Validator){
		"driver": func(v *parttest.Validator) { v.Gates.SetRosterUnverified("") },
		"member": func(v *parttest.Validator) { answerFrom(v, current, 3) },
	} {
		v := parttest.NewWithID(t, 3, 1)
		v.Gates.SetRosterUnverified("a peer is ahead")
		require.Equal(t, readiness.CheckingDisk, answer(v, 3, v.Now, message.Answer{}), name)
		verify(v)
		require.Equal(t, readiness.ConfirmingHeight, answerFrom(v, message.Answer{}), name)
	}
}
