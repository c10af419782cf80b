package forward

import (
	"errors"
	"math"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/step"
)

// A transfer whose key is not in force is ledger.NonceBarred. Its holder parks it, and nobody owes it a block. The durable
// state knows the accounts and the key of every pending transfer, so each one is either released or refused in the end.

// Further errors of Submit.
var (
	// ErrKeyReplaced means that the transfer's nonce is unused in the durable state, and that no later block can hold its key.
	ErrKeyReplaced = errors.New("the transfer's key has been replaced")
	errUnknownKey  = errors.New("the accepted chain lacks one of the transfer's accounts or keys")
)

// getDurableAuthority decides for the first block that is not durable, and so for every undecided one if it returns keytable.Replaced.
func (f *Forwarder) getDurableAuthority(transfer *chain.Transfer) keytable.Authority {
	state := f.chain.GetState()
	return state.GetKeys(nil).CheckTransfer(transfer, state.Height+1)
}

// checkKey returns nil if a transfer whose nonce is not settled may become pending.
func (f *Forwarder) checkKey(transfer *chain.Transfer) error {
	switch f.getDurableAuthority(transfer) {
	case keytable.Replaced:
		return ErrKeyReplaced
	case keytable.Unknown:
		return errUnknownKey
	default:
		return nil
	}
}

// isAuthorized reports whether the block at height, which is node or a child of it, may hold transfer.
func (f *Forwarder) isAuthorized(node *consensus.Node, transfer *chain.Transfer, height uint64) bool {
	return f.chain.GetState().GetKeys(node.Result).CheckTransfer(transfer, height) == keytable.Authorized
}

// getKeyNumber returns the keytable.Key.Number of the transfer's key as of the tip, or -1.
func (f *Forwarder) getKeyNumber(transfer *chain.Transfer) int {
	number, _ := f.chain.GetState().GetKeys(f.chain.GetTip().Result).FindKey(transfer.From, transfer.SenderKey, math.MaxUint64) // At a low height the search would read every key.
	return number
}

// mergeSignatures takes the payment of entry, signed with another key. The entry keeps the signature with the newest key,
// which is valid for longest. While the next block can hold only one with an older key, the entry is sent with that.
func (f *Forwarder) mergeSignatures(l *link, entry *mempool.Entry, signed *chain.Transfer) {
	tip, newest := f.chain.GetTip(), *entry.GetNewestSignature()
	if f.getKeyNumber(signed) > f.getKeyNumber(&newest) {
		newest = *signed
	}
	sent := &newest
	for _, candidate := range [...]*chain.Transfer{&entry.Transfer, signed} {
		if state := f.getTransferState(tip, candidate); state == ledger.NonceUnused || state == ledger.NonceUsed {
			sent = candidate
			break
		}
	}
	if sent.SenderKey != entry.SenderKey {
		f.replaceSignature(l, entry, sent)
	}
	if newest.SenderKey != entry.SenderKey {
		entry.NextSignature = &newest
	}
}

// handleBarred drops an entry that no block can hold any more, and refuses it if a client waits. It parks any other.
func (f *Forwarder) handleBarred(l *link, entry *mempool.Entry) {
	if f.isSettled(entry.NonceKey()) || f.getDurableAuthority(&entry.Transfer) != keytable.Replaced {
		f.parkEntry(l, entry, ledger.NonceBarred)
		return
	}
	if l.RemoveEntry(entry); l == &f.pending {
		f.step.Output.Refused = append(f.step.Output.Refused, step.Refusal{Payment: entry.Payment, KeyNumber: f.getKeyNumber(&entry.Transfer)})
	}
}

// AwaitsKey reports whether payment is pending with a key that is not in force yet.
func (f *Forwarder) AwaitsKey(payment chain.Payment) bool {
	entry := f.pending.FindPayment(payment)
	return entry != nil && f.getDurableAuthority(&entry.Transfer) == keytable.Early
}
