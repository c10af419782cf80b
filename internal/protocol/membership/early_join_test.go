package membership_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/parttest"
)

func receiveEarlyJoin(members *membership.Membership, id chain.ValidatorID, name string) {
	members.ReceiveEarlyJoin(1, chain.RosterChange{Kind: chain.Join, Validator: chain.Validator{ID: id, Name: name, Site: "site0"}})
}

func TestEarlyJoinsLeaveAtMostASeventhUnconfirmed(t *testing.T) {
	for _, test := range []struct{ rosterSize, liveCount, expectedCount int }{{100, 100, 14}, {100, 97, 11}, {100, 85, 0}, {19, 19, 0}} {
		v := parttest.NewWithID(t, test.rosterSize, 2)
		members := membership.New(v.Context, v.Chain, v.Peers, v.Gates)
		v.PassTime(2*time.Second, test.liveCount)
		for index := range 20 {
			receiveEarlyJoin(members, chain.ValidatorID(1000+index), fmt.Sprint("new", index))
		}
		changes := members.SelectChanges(v.Chain.GetRoot())
		require.Len(t, changes, test.expectedCount, "admitted with %d of %d live", test.liveCount, test.rosterSize)

		block, _ := v.Chain.GetState().Build(v.Chain.GetRoot().Result, chain.Header{}, changes, nil)
		require.Empty(t, members.SelectChanges(v.AttachBlock(block)), "the joins of an undecided block count")
	}
}

func TestEarlyJoinRetiresNoKey(t *testing.T) {
	v := parttest.New(t, 40)
	members := membership.New(v.Context, v.Chain, v.Peers, v.Gates)
	v.PassTime(2*time.Second, 40)
	receiveEarlyJoin(members, 1000, "n7")
	require.Empty(t, listKinds(v, members))
}
