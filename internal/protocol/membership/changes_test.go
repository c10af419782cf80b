package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/parttest"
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
