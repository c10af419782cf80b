package api

import (
	"cmp"
	"errors"
	"math"
	"net/http"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/payments/signature"
)

// A client does not say which key it has signed with. The Server finds the key, and the Backend decides whether it is in force.

// maxTriedKeys bounds the checks of one signature: under the pending key, the key in force and the one before it.
const maxTriedKeys = 3

// memberDecoder decodes the members of one turn against one state of the key table.
type memberDecoder struct {
	server       *Server
	keys         *keytable.Table
	summary      keytable.Summary
	accountCount int
	// err is why keys is nil.
	err error
}

func (s *Server) newMemberDecoder() *memberDecoder {
	d := &memberDecoder{server: s}
	if d.keys, d.err = s.backend.GetKeyTable(); d.err == nil {
		d.summary = d.keys.GetSummary()
		d.accountCount = s.genesis.AccountCount + d.summary.OpenedCount
	}
	return d
}

// decodeMember sets the Submission of w with the key that is most likely to verify it, or the error of w.
func (d *memberDecoder) decodeMember(w *waiter, data []byte) {
	if w.err = d.err; w.err != nil {
		return
	}
	w.Submission, w.err = decodeTransfer(data, d.accountCount)
	transfer := &w.Transfer
	if w.err != nil {
		if failure, ok := errors.AsType[*apiError](w.err); ok && failure.Code == client.CodeUnknownAccount {
			w.err = d.server.deferIfUndecided(failure, max(transfer.From, transfer.GetReceiver(0)), 0)
		}
		return
	}
	if transfer.IsAccountChange() {
		w.err = d.server.checkNewKey(transfer.Payment)
	} else if transfer.To != transfer.From && (int(transfer.To) >= d.server.genesis.AccountCount || !transfer.PublicKey.IsZero()) {
		d.checkReceiver(w)
	}
	if d.summary.RecordCount > 0 {
		keys := d.keys.AppendKeys(make([]keytable.Key, 0, 2), transfer.From, 2)
		if len(keys) > 1 && keys[0].FirstHeight > d.server.getState().AcceptedHeight+1 {
			keys = keys[1:]
		}
		w.setKey(keys[0])
	}
}

func (w *waiter) setKey(key keytable.Key) {
	w.Transfer.SenderKey, w.keyNumber = key.PublicKey, key.Number
}

func (s *Server) checkNewKey(change chain.Payment) error {
	if err := signature.CheckPublicKey(change.PublicKey.Bytes()); err != nil {
		return newError(http.StatusUnprocessableEntity, client.CodeInvalidKey, `field "public_key" is %s: %v`, change.PublicKey, err)
	} else if change.RestoresGenesisKey(s.accounts) {
		return newError(http.StatusUnprocessableEntity, client.CodeInvalidKey,
			`field "public_key" is the genesis key of account %d; an account never returns to an earlier key`, change.From)
	}
	return nil
}

// deferIfUndecided returns failure, unless a block that is not yet durable here gives account more than keyCount keys.
// Another node may have told the client of that block.
func (s *Server) deferIfUndecided(failure *apiError, account uint32, keyCount int) error {
	failure.AcceptedHeight = s.getState().AcceptedHeight // It is read first, so the count includes every block up to it.
	if account == math.MaxUint32 || s.backend.CountUndecidedKeys(account) <= keyCount {
		return failure
	}
	return newError(http.StatusServiceUnavailable, client.CodeUnavailable,
		"a block that is not accepted here yet opens account %d or replaces its key; use another node or retry later", account)
}

// checkSignatures sets the error of each waiter that has none yet and whose signature is invalid.
func (d *memberDecoder) checkSignatures(waiters []*waiter) {
	transfers, positions := make([]chain.Transfer, 0, len(waiters)), make([]int, 0, len(waiters))
	for position, w := range waiters {
		if w.err == nil {
			transfers, positions = append(transfers, w.Transfer), append(positions, position)
		}
	}
	if len(transfers) == 0 {
		return
	}
	for _, invalid := range d.server.verifier.FindInvalid(transfers) {
		d.tryOtherKeys(waiters[positions[invalid]])
	}
}

// tryOtherKeys follows a failed check of the signature of w. It sets the error of w, unless another key of the sender verifies
// it or its nonce is settled: the retry of a paid transfer must get its outcome, however many keys have followed its own.
func (d *memberDecoder) tryOtherKeys(w *waiter) {
	s, sender := d.server, w.Transfer.From
	keys := d.keys.AppendKeys(nil, sender, maxTriedKeys)
	failedNumber, nextKeyHeight := w.keyNumber, uint64(0)
	for _, key := range keys {
		if w.setKey(key); key.Number != failedNumber && s.verifier.VerifyAll([]chain.Transfer{w.Transfer}) {
			w.nextKeyHeight = nextKeyHeight
			return
		}
		nextKeyHeight = key.FirstHeight
	}
	if len(keys) == maxTriedKeys && keys[maxTriedKeys-1].Number > 0 {
		if w.err = s.checkSettled(w); w.IsSettled || w.err != nil {
			return
		}
	}
	w.err = s.deferIfUndecided(newError(http.StatusUnprocessableEntity, client.CodeBadSignature,
		"the signature is not valid for account %d on this network; check the key and the genesis hash", sender), sender, keys[0].Number+1)
}

// checkKeyIsNotReplaced returns ErrKeyReplaced if Backend.Submit would, for a waiter with a valid signature.
func (s *Server) checkKeyIsNotReplaced(w *waiter) (refusal error) {
	if w.nextKeyHeight == 0 {
		return nil
	}
	err := s.backend.ReadLedger(func(accounts Ledger, height uint64) {
		if w.nextKeyHeight <= height+1 && accounts.GetNonceState(w.Transfer.NonceKey()) == ledger.NonceUnused {
			refusal = ErrKeyReplaced
		}
	})
	return cmp.Or(err, refusal)
}
