package api

import (
	"net/http"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
)

// A recovery or a restore gives the indexes of dropped openings to other owners. So no node admits a transfer to an account that was
// opened after one, unless it names the opening key. Execution checks a key but demands none, which keeps the blocks of release 4 valid.
// That release cannot decode a transfer with a key. While a validator may run it, such an account cannot be paid.

// needsOpeningKey reports whether a transfer must name the key of the account that the block at openingHeight opened.
func (s *Server) needsOpeningKey(openingHeight uint64) (bool, error) {
	starts, err := s.backend.ListEpochStarts()
	return len(starts) > 0 && openingHeight >= starts[0].Height, err
}

// checkReceiver sets the error of w, which is no account change, unless it may pay its receiver or its nonce is settled.
func (d *memberDecoder) checkReceiver(w *waiter) {
	failure := d.checkReceiverKey(w.Transfer.Payment)
	if failure == nil {
		return
	}
	if w.err = d.server.checkSettled(w); w.err == nil && !w.IsSettled {
		w.err = failure
	}
}

// checkSettled sets w.IsSettled.
func (s *Server) checkSettled(w *waiter) error {
	return s.backend.ReadLedger(func(accounts Ledger, _ uint64) {
		w.IsSettled = accounts.GetNonceState(w.Transfer.NonceKey()) != ledger.NonceUnused
	})
}

// checkReceiverKey omits the opening key from its error, since a sender that copies it would pay whoever has the index.
func (d *memberDecoder) checkReceiverKey(payment chain.Payment) error {
	cause := "was opened with another key than public_key; a recovery or a restore may have given its index to another owner, " +
		"so find the receiver with /v1/account-changes?kind=open_account&public_key="
	switch openingKey, height := d.keys.GetOpening(payment.To); {
	case payment.PublicKey.IsZero():
		if isNeeded, err := d.server.needsOpeningKey(height); err != nil || !isNeeded {
			return err
		}
		if d.server.backend.MayHaveRelease4Peer() { // That one may admit the transfer, so no refusal is final.
			return newError(http.StatusServiceUnavailable, client.CodeUnavailable,
				"account %d was opened after a recovery or a restore, and cannot be paid safely while a validator runs release 4; retry with public_key after the upgrade", payment.To)
		}
		cause = "was opened after a recovery or a restore, so a transfer to it needs public_key: the key with which the intended receiver's account was opened"
	case openingKey.IsZero():
		cause = "is in the genesis, so a transfer to it has no public_key"
	case payment.PublicKey != openingKey:
	case d.server.backend.MayHaveRelease4Peer():
		return newError(http.StatusServiceUnavailable, client.CodeUnavailable,
			"a validator still runs release 4, which cannot execute a transfer with public_key, or this node has not caught up yet; retry after the upgrade")
	default:
		return nil
	}
	return newError(http.StatusUnprocessableEntity, client.CodeUnknownAccount, "account %d %s", payment.To, cause).setHeight(d.server.getState().AcceptedHeight)
}
