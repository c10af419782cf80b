package forward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
)

func TestSuccessorIsJudgedByItsFirstBlock(t *testing.T) {
	omitted := []chain.Transfer{*newTransfer(1, 0)}
	for name, test := range map[string]struct {
		delay             time.Duration
		transfers         []chain.Transfer
		expectsAccusation bool
	}{
		"it omits the transfer too":   {300 * time.Millisecond, nil, true},
		"it includes the transfer":    {300 * time.Millisecond, omitted, false},
		"its block was already built": {10 * time.Millisecond, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			v := parttest.New(t, 9)
			forwarder, roles := newForwarder(v), v.Peers.GetRoles()
			first, successor := v.Peers.GetID(roles.Proposers[0]), v.Peers.GetID(roles.Backups[0])
			forwarder.ReceiveTransfers(1, &message.Transfers{OmittedBy: first, Transfers: omitted, Ages: []time.Duration{0}})
			runForwarder(v, forwarder, time.Millisecond)
			require.Equal(t, first, forwarder.TakeOmission())

			v.Now += test.delay
			v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{Proposer: successor, Flags: chain.FlagBacklog}, test.transfers...))
			require.Equal(t, test.expectsAccusation, forwarder.TakeOmission() == successor)
			require.Zero(t, forwarder.TakeOmission())
		})
	}
}
