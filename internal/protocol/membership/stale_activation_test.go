package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/parttest"
)

func TestActivationIsProposedOnlyWhileItsRequestIsRepeated(t *testing.T) {
	v := parttest.New(t, 6)
	members := membership.New(v.Context, v.Chain, v.Peers, v.Gates)
	request := chain.RosterChange{Kind: chain.Activate, Validator: v.Self, Rules: chain.Rules2 + 1}
	members.ReceiveChange(request)
	v.PassTime(8*time.Second, 6)
	for range 4 { // These have waited during a pause.
		members.ReceiveChange(request)
	}
	v.PassTime(300*time.Millisecond, 6)
	require.Empty(t, listKinds(v, members))
	members.ReceiveChange(request)
	require.Equal(t, []chain.ChangeKind{chain.Activate}, listKinds(v, members))
}
