package forward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/mempool"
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

func TestPaymentWithTwoSignaturesIsSentWithTheKeyInForce(t *testing.T) {
	old, signedAgain := newTransfer(1, 1), newTransfer(1, 1)
	signedAgain.SenderKey, signedAgain.Signature[0] = secondKey, 1
	for name, submissions := range map[string][]*chain.Transfer{"old key first": {old, signedAgain, old}, "new key first": {signedAgain, old, signedAgain}} {
		t.Run(name, func(t *testing.T) {
			v, forwarder := startReplacement(t)
			for _, transfer := range submissions {
				require.NoError(t, forwarder.Submit(transfer, 0))
				runForwarder(v, forwarder, time.Millisecond)
			}
			require.False(t, forwarder.AwaitsKey(old.Payment))
			require.Equal(t, *signedAgain, forwarder.ListPending(v.Now)[0].Transfer, "the next engine needs the signature that stays valid")
			_, batches := runForwarder(v, forwarder, 500*time.Millisecond)
			require.NotEmpty(t, batches)
			for _, batch := range batches {
				require.Equal(t, []chain.Transfer{*old}, batch.Transfers, "the new key is not in force yet")
			}
			acceptBlock(t, v, forwarder)
			_, batches = runForwarder(v, forwarder, 500*time.Millisecond)
			require.NotEmpty(t, batches)
			require.Equal(t, []chain.Transfer{*signedAgain}, batches[0].Transfers)
			require.Empty(t, listRefusals(v, forwarder))
		})
	}
}

// replaceKeys accepts a block in which each of accounts replaces its key by secondKey with nonce.
func replaceKeys(t *testing.T, h *holder, nonce uint64, accounts ...uint32) {
	var changes []chain.Transfer
	for _, account := range accounts {
		changes = append(changes, chain.Transfer{Payment: chain.Payment{From: account, To: account, Nonce: nonce, PublicKey: secondKey}})
	}
	acceptBlock(t, h.Validator, h.Forwarder, changes...)
}

func signWithSecondKey(transfer *chain.Transfer) *chain.Transfer {
	transfer.SenderKey = secondKey
	return transfer
}

func TestTransfersThatAwaitAKeyHaveTheLimitsOfWaitingOnes(t *testing.T) {
	h, accounts := newHolder(parttest.New(t, 1)), []uint32{1, 2, 3}
	for _, account := range accounts {
		fillAccountNonceWindow(t, h.Validator, account)
	}
	replaceKeys(t, h, nextNonceAtLimit, accounts...)
	for _, account := range accounts {
		for index := range uint64(mempool.MaxPending) {
			if err := h.Submit(signWithSecondKey(newTransfer(account, 1<<40+2*index)), 0); err != nil {
				require.ErrorIs(t, err, forward.ErrAccountFull)
			}
		}
		h.Now += time.Second
	}
	require.LessOrEqual(t, h.CountPending(), 5120+len(accounts)*ledger.GuaranteedGaps)
	for range h.Parameters.Depth {
		acceptBlock(t, h.Validator, h.Forwarder)
	}
	require.NoError(t, h.Submit(newTransfer(4, 0), 0))
}

func TestTransfersThatAwaitAKeyAreNoCongestion(t *testing.T) {
	h := newHolder(parttest.New(t, 6))
	var accounts []uint32
	for account := range uint32(parttest.AccountCount - 1) {
		accounts = append(accounts, account+1)
	}
	replaceKeys(t, h, 0, accounts...)
	for index := range 4000 {
		require.NoError(t, h.Submit(signWithSecondKey(newTransfer(accounts[index%len(accounts)], uint64(1+index/len(accounts)))), 0))
	}
	h.AttachBlock(h.BuildBlock(h.Chain.GetRoot(), chain.Header{Flags: chain.FlagBacklog}))
	for nonce := range uint64(150) {
		h.Now += 10 * time.Millisecond
		require.NoError(t, h.Submit(newTransfer(0, nonce), overdueAge))
	}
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
