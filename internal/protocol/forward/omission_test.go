package forward_test

import (
	"slices"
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

func TestImportedBlockWithABacklogIsNoOmission(t *testing.T) {
	for flags, expectsAccusation := range map[chain.BlockFlags]bool{0: true, chain.FlagBacklog: false} {
		v := parttest.New(t, 9)
		forwarder := newForwarder(v)
		require.NoError(t, forwarder.Submit(newTransfer(1, 0), 0))
		receivers, batches := runForwarder(v, forwarder, 50*time.Millisecond)
		forwarder.NoteAck(message.Ack{Stamp: batches[0].Stamp, NextHeight: 1})

		block := v.BuildBlock(v.Chain.GetRoot(), chain.Header{Proposer: receivers[0], Flags: flags})
		require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{block}))
		forwarder.NoteChanges(new(v.Chain.TakeChanges()))
		_, batches = runForwarder(v, forwarder, 10*time.Millisecond)
		require.Equal(t, expectsAccusation, slices.ContainsFunc(batches, func(batch message.Transfers) bool { return batch.OmittedBy != 0 }), "flags %d", flags)
	}
}
