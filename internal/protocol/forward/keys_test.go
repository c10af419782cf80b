package forward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/step"
)

var secondKey = chain.NewPublicKey([32]byte{2})

func acceptBlock(t *testing.T, v *parttest.Validator, forwarder *forward.Forwarder, transfers ...chain.Transfer) {
	require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{v.BuildBlock(v.Chain.GetRoot(), chain.Header{}, transfers...)}))
	v.SyncLog()
	forwarder.NoteChanges(new(v.Chain.TakeChanges()))
}

// startReplacement returns a forwarder whose next block is the last one with the genesis key of account 1, which has used nonce 0.
func startReplacement(t *testing.T) (*parttest.Validator, *forward.Forwarder) {
	v := parttest.New(t, 9)
	forwarder := newForwarder(v)
	acceptBlock(t, v, forwarder, chain.Transfer{Payment: chain.Payment{From: 1, To: 1, PublicKey: secondKey}})
	for range v.Parameters.Depth - 2 {
		acceptBlock(t, v, forwarder)
	}
	return v, forwarder
}

func listRefusals(v *parttest.Validator, forwarder *forward.Forwarder) (refusals []step.Refusal) {
	for endAt := v.Now + 2*time.Second; v.Now < endAt; v.Now += 10 * time.Millisecond {
		forwarder.Step()
		refusals = append(refusals, v.PopOutput().Refused...)
	}
	return refusals
}

func TestReplacedKeyIsRefusedOnlyOnceNoBlockCanHoldIt(t *testing.T) {
	v, forwarder := startReplacement(t)
	old, rival := newTransfer(1, 1), newTransfer(1, 1)
	rival.To, rival.SenderKey = 2, secondKey
	require.NoError(t, forwarder.Submit(old, 0))
	require.NoError(t, forwarder.Submit(rival, 0))
	require.True(t, forwarder.AwaitsKey(rival.Payment))
	undecided := v.BuildBlock(v.Chain.GetRoot(), chain.Header{})
	v.AttachBlock(undecided)
	forwarder.NoteChanges(new(v.Chain.TakeChanges()))
	require.Empty(t, listRefusals(v, forwarder), "a rival of the undecided block may hold it")
	require.NoError(t, forwarder.Submit(old, 0))

	acceptBlock(t, v, forwarder)
	require.Equal(t, []step.Refusal{{Payment: old.Payment}}, listRefusals(v, forwarder))
	require.True(t, forwarder.IsPending(rival.Payment))
	require.ErrorIs(t, forwarder.Submit(old, 0), forward.ErrKeyReplaced)
	require.ErrorIs(t, forwarder.Submit(newTransfer(1, 0), 0), forward.ErrNonceSettled, "a settled nonce comes before the key")
}

func TestSignatureWithTheNewerKeyReplacesAPendingOne(t *testing.T) {
	v, forwarder := startReplacement(t)
	old, signedAgain := newTransfer(1, 1), newTransfer(1, 1)
	signedAgain.SenderKey, signedAgain.Signature[0] = secondKey, 1
	for _, transfer := range []*chain.Transfer{old, signedAgain, old} {
		require.NoError(t, forwarder.Submit(transfer, 0))
	}
	_, batches := runForwarder(v, forwarder, 100*time.Millisecond)
	require.Empty(t, batches, "its key is not in force yet")
	acceptBlock(t, v, forwarder)
	_, batches = runForwarder(v, forwarder, 500*time.Millisecond)
	require.Equal(t, []chain.Transfer{*signedAgain}, batches[0].Transfers)
}

func TestTransferWithoutItsKeyInForceProvesNoOmission(t *testing.T) {
	v, forwarder := startReplacement(t)
	acceptBlock(t, v, forwarder)
	old, early, unknown := newTransfer(1, 1), newTransfer(1, 2), newTransfer(2, 0)
	early.SenderKey, unknown.SenderKey = secondKey, secondKey
	for _, test := range []struct {
		transfer  *chain.Transfer
		isOmitted bool
	}{{old, false}, {early, false}, {unknown, false}, {newTransfer(3, 0), true}} {
		forwarder.ReceiveTransfers(1, &message.Transfers{OmittedBy: 5, Transfers: []chain.Transfer{*test.transfer}, Ages: []time.Duration{0}})
		runForwarder(v, forwarder, 100*time.Millisecond)
		require.Equal(t, test.isOmitted, forwarder.TakeOmission() != 0, "%+v", test.transfer)
	}
	require.False(t, forwarder.VerifyNotice(&chain.Block{Transfers: []chain.Transfer{*unknown}}), "the pool holds it with a valid signature")
}
