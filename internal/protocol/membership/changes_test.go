package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/readiness"
	"rowena.example/snownet/internal/protocol/snow"
)

func listKinds(v *parttest.Validator, members *membership.Membership) (kinds []chain.ChangeKind) {
	for _, change := range members.SelectChanges(v.Chain.GetRoot()) {
		kinds = append(kinds, change.Kind)
	}
	return kinds
}

// A stall silences everyone, and its end must evict nobody.
func TestSilenceCountsOnlyWhileThereIsAQuorum(t *testing.T) {
	v := parttest.New(t, 20)
	members, timeout := membership.New(v.Context, v.Chain, v.Peers, v.Gates), v.Parameters.EvictionTimeout()
	v.PassTime(2*timeout, 5)
	v.PassTime(timeout/2, 17)
	require.Empty(t, listKinds(v, members))
	v.PassTime(timeout, 17)
	require.Contains(t, listKinds(v, members), chain.Evict)
}

func TestJoinThatCouldCostTheQuorumWaits(t *testing.T) {
	for liveCount, isAdmitted := range map[int]bool{20: true, 16: true, 11: false} {
		v := parttest.New(t, 20)
		members := membership.New(v.Context, v.Chain, v.Peers, v.Gates)
		v.PassTime(2*time.Second, liveCount)
		for id := range chain.ValidatorID(3) {
			members.ReceiveChange(chain.RosterChange{Kind: chain.Join, Validator: chain.Validator{ID: 100 + id, Name: "new" + id.String(), Site: "site0"}})
		}
		require.Equal(t, isAdmitted, len(listKinds(v, members)) == 3, "%d of 20 are live", liveCount)
		v.Now += 2 * time.Second
		require.NotContains(t, listKinds(v, members), chain.Join, "a request that is not repeated expires")
	}
}

func requestLeave(v *parttest.Validator, members *membership.Membership, slot roster.Slot) {
	members.ReceiveChange(chain.RosterChange{Kind: chain.Leave, Validator: v.Peers.GetRoster().GetMember(slot).Validator})
}

// A proposer that has just started suspects nobody, whoever has stopped.
func TestLeaveWaitsUntilTheRemainingQuorumIsConfirmed(t *testing.T) {
	for liveCount, expected := range map[int][]chain.ChangeKind{20: {chain.Leave}, 10: nil} {
		v := parttest.New(t, 20)
		members := membership.New(v.Context, v.Chain, v.Peers, v.Gates)
		v.PassTime(200*time.Millisecond, liveCount)
		requestLeave(v, members, 0)
		require.Equal(t, 20, v.Peers.GetSpan().LiveCount)
		require.Empty(t, listKinds(v, members))
		v.PassTime(500*time.Millisecond, liveCount)
		require.Equal(t, expected, listKinds(v, members), "%d of 20 are live", liveCount)
	}
}

// Slot 0 is one of a bare quorum, and slot 21 is silent.
func TestUnsafeRequestDoesNotHoldBackASafeOne(t *testing.T) {
	for _, slots := range [][]roster.Slot{{0, 21}, {21, 0}} {
		v := parttest.New(t, 22)
		v.Self = v.Genesis.Validators[1]
		v.Peers.AdoptRoster(true)
		v.Peers.Refresh()
		members := membership.New(v.Context, v.Chain, v.Peers, v.Gates)
		v.PassTime(time.Second, snow.GetQuorumSize(v.Parameters.Theta, 21))
		for _, slot := range slots {
			requestLeave(v, members, slot)
		}
		expected := []chain.RosterChange{{Kind: chain.Leave, Validator: v.Genesis.Validators[21]}}
		require.Equal(t, expected, members.SelectChanges(v.Chain.GetRoot()), "requests of slots %v", slots)
	}
}

// A joiner that stops after its request counts against the quorum once it is active.
func TestJoinExpiresAfterOneMissingRepetition(t *testing.T) {
	v := parttest.New(t, 6)
	members := membership.New(v.Context, v.Chain, v.Peers, v.Gates)
	v.PassTime(time.Second, 6)
	members.ReceiveChange(chain.RosterChange{Kind: chain.Join, Validator: chain.Validator{ID: 100, Name: "new", Site: "site0"}})
	v.PassTime(250*time.Millisecond, 6)
	require.Equal(t, []chain.ChangeKind{chain.Join}, listKinds(v, members))
	v.PassTime(100*time.Millisecond, 6)
	require.Empty(t, listKinds(v, members))
}

// An earlier process may have requested a join, of which this one has no trace.
func TestDrainOfANonMemberWaitsUntilNoJoinCanApply(t *testing.T) {
	v := parttest.New(t, 3)
	v.Self = chain.Validator{ID: 100, Name: "new", Site: "site0"}
	v.Peers.AdoptRoster(true)
	v.Peers.Refresh()
	noteAnswers := func() {
		for id := range chain.ValidatorID(3) {
			v.Gates.NoteAnswer(id+1, v.Now, &message.Answer{Report: message.Report{AcceptedHeight: v.Chain.GetState().Height, IsDiskChecked: true}})
		}
		v.Gates.Update()
	}
	noteAnswers()
	require.Equal(t, readiness.Ready, v.Gates.GetPhase())
	members := membership.New(v.Context, v.Chain, v.Peers, v.Gates)
	members.SetMode(membership.Draining)
	members.UpdateDeparture()
	require.False(t, members.HasFinished(v.Now))

	members.RequestChange()
	_, bodies := v.PopPackets(message.KindChange)
	require.Len(t, bodies, 1)
	leave := chain.ReadRosterChange(bodies[0])
	require.Equal(t, chain.RosterChange{Kind: chain.Leave, Validator: v.Self}, leave)
	block, _ := v.Chain.GetState().Build(nil, chain.Header{}, []chain.RosterChange{leave}, nil)
	require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{block}))
	v.SyncLog()
	v.Peers.AdoptRoster(false)
	v.Gates.KeepReports()
	noteAnswers()
	members.UpdateDeparture()
	require.True(t, members.HasFinished(v.Now))
}

func TestRequestReachesAProposerThatOnlyThisNodeHasDemoted(t *testing.T) {
	v := parttest.New(t, 6)
	incumbent := v.Peers.GetID(v.Peers.GetRoles().Proposers[0])
	v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{Proposer: incumbent, Successor: incumbent}))
	v.Peers.Demote(incumbent, peers.Invalid, 1)
	v.Peers.Refresh()
	membership.New(v.Context, v.Chain, v.Peers, v.Gates).SubmitChange(chain.RosterChange{Kind: chain.Leave, Validator: v.Self})
	receivers, _ := v.PopPackets(message.KindChange)
	require.ElementsMatch(t, []chain.ValidatorID{incumbent, v.Peers.GetID(v.Peers.GetRoles().Proposers[0])}, receivers)
}
