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

// answer gives the same answer from the validators with IDs 1 to count, and updates the gates.
func answer(v *parttest.Validator, count int, askedAt time.Duration, received message.Answer) readiness.Phase {
	for id := range chain.ValidatorID(count) {
		v.Gates.NoteAnswer(id+1, askedAt, &received)
	}
	v.Gates.Update()
	return v.Gates.GetPhase()
}

var current = message.Answer{Report: message.Report{IsDiskChecked: true}}

func TestSmallRosterWaitsForEveryLiveWitness(t *testing.T) {
	v := parttest.New(t, 6)
	require.Equal(t, readiness.CheckingDisk, answer(v, 5, v.Now, current))
	require.False(t, v.Gates.CanVote())
	require.Equal(t, readiness.Ready, answer(v, 6, v.Now, current))
}

func TestReadsWaitForAQuorumThatKnowsOfNoLaterBlock(t *testing.T) {
	v := parttest.New(t, 20)
	require.Equal(t, readiness.ConfirmingHeight, answer(v, 20, v.Now, message.Answer{Report: message.Report{GreatestHeight: 1, IsDiskChecked: true}}))
	require.True(t, v.Gates.CanVote())
	require.Equal(t, readiness.ConfirmingHeight, answer(v, 20, v.Now, message.Answer{}), "peers that have not checked their own disks")
	require.Equal(t, readiness.ConfirmingHeight, answer(v, 11, v.Now, current))
	require.Equal(t, readiness.Ready, answer(v, 12, v.Now, current))

	askedAt := v.Now
	v.Gates.NoteInput(v.Now + 2*readiness.PauseThreshold)
	v.Now += 2 * readiness.PauseThreshold
	require.Equal(t, readiness.CheckingDisk, answer(v, 20, askedAt, current), "answers to queries from before a pause")
	require.Equal(t, readiness.ConfirmingHeight, answer(v, 11, v.Now, current), "the earlier answers must not complete the quorum of 12")
	require.Equal(t, readiness.Ready, answer(v, 12, v.Now, current))
}

func TestNodeThatIsBehindDoesNotVote(t *testing.T) {
	v := parttest.New(t, 20)
	require.Equal(t, readiness.FetchingChain, answer(v, 20, v.Now, message.Answer{Report: message.Report{AcceptedHeight: 1, GreatestHeight: 1, IsDiskChecked: true}}))
	require.False(t, v.Gates.CanVote())
}

func TestPeerThatRemembersMoreVotesStopsVotingAndAQuorumHaltsTheNode(t *testing.T) {
	v := parttest.New(t, 6)
	v.Gates.NoteAnswer(1, v.Now, &message.Answer{HeardSequence: 1})
	answerFrom(v, current, 2, 3, 4, 5, 6)
	require.False(t, v.Gates.CanVote() || v.Gates.IsDiskChecked() || v.Gates.NeedsNewKey())
	require.True(t, v.Gates.IsDiskUnverified())

	answer(v, 3, v.Now, message.Answer{HeardSequence: 1})
	require.False(t, v.Gates.NeedsNewKey())
	answer(v, 4, v.Now, message.Answer{HeardSequence: 1})
	v.Gates.Reset()
	require.True(t, v.Gates.NeedsNewKey() && v.Gates.IsHalted())
}

// The ledger after a version-1 block may be that of a faulty release, until a block with a result matches it.
func TestReadsWaitForABlockThatConfirmsTheResult(t *testing.T) {
	v := parttest.New(t, 6)
	first := chain.NewBlock(chain.Header{Rules: chain.Rules1, Height: 1, Parent: v.Genesis.Hash, Digest: v.Genesis.Hash}, nil, nil)
	require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{first}))
	v.SyncLog()
	require.Equal(t, readiness.ConfirmingHeight, answer(v, 6, v.Now, current))
	require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{v.BuildBlock(v.Chain.GetRoot(), chain.Header{})}))
	v.SyncLog()
	require.Equal(t, readiness.Ready, answer(v, 6, v.Now, current))
}
