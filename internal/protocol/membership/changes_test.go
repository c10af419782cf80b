package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/readiness"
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

// The join was requested by an earlier process, and could take effect after the node has gone.
func TestDrainWaitsForAnUndecidedJoin(t *testing.T) {
	v := parttest.New(t, 3)
	v.Self = chain.Validator{ID: 100, Name: "new", Site: "site0"}
	v.Peers.AdoptRoster(true)
	v.Peers.Refresh()
	for id := range chain.ValidatorID(3) {
		v.Gates.NoteAnswer(id+1, v.Now, &message.Answer{Report: message.Report{IsDiskChecked: true}})
	}
	v.Gates.Update()
	require.Equal(t, readiness.Ready, v.Gates.GetPhase())
	join, _ := v.Chain.GetState().Build(nil, chain.Header{}, []chain.RosterChange{{Kind: chain.Join, Validator: v.Self}}, nil)
	v.AttachBlock(join)
	members := membership.New(v.Context, v.Chain, v.Peers, v.Gates)
	members.SetMode(membership.Draining)
	members.UpdateDeparture()
	require.False(t, members.HasFinished(v.Now))
}
