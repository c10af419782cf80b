package forward

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/mempool"
)

// A validator on a release with a wrong signature check holds transfers that every correct proposer leaves
// out. So a notice that rests on a transfer carries it, and its receivers verify it before they obey.

// GetOmissionEvidence returns the transfer on which the last result of TakeOmission rests.
func (f *Forwarder) GetOmissionEvidence() chain.Transfer { return f.omissionEvidence }

// FindWorkEvidence returns the oldest pooled transfer that a child of the tip could hold, or nothing.
func (f *Forwarder) FindWorkEvidence() []chain.Transfer {
	for entry := range f.pool.All() {
		if f.getEntryState(f.chain.GetTip(), entry) == ledger.NonceUnused {
			return []chain.Transfer{entry.Transfer}
		}
	}
	return nil
}

// VerifyNotice reports whether notice, whose accounts the caller has checked, can be obeyed at once. If not,
// ConfirmTransfers returns it once its transfer has proved valid.
func (f *Forwarder) VerifyNotice(notice *chain.Block) (isVerified bool) {
	if len(notice.Transfers) == 0 {
		return true
	} else if tip := f.chain.GetTip(); !f.isAuthorized(tip, &notice.Transfers[0], tip.Height+1) {
		return false
	} else if f.pool.containsSigned(&notice.Transfers[0]) {
		return true
	}
	if box := &f.inbox; len(box.recent) <= maxInboxSize {
		box.recent = slices.Insert(box.recent, 0, arrival{Transfer: notice.Transfers[0], notice: &notice.Header})
	}
	return false
}

func (l *link) containsSigned(transfer *chain.Transfer) bool {
	entry := l.FindPayment(transfer.Payment)
	return entry != nil && entry.Signature == transfer.Signature && entry.SenderKey == transfer.SenderKey
}

// updateSignature reports whether l holds the payment of transfer. If that was left out of the blocks, it sends the
// payment again with the new signature, since the peers may have found the old one invalid. Otherwise the first
// signature stays, by which a later client sees that the payment is not its own.
func (f *Forwarder) updateSignature(l *link, transfer *chain.Transfer) (isHeld bool) {
	entry := l.FindPayment(transfer.Payment)
	if entry == nil {
		return false
	}
	if entry.SenderKey != transfer.SenderKey {
		f.mergeSignatures(l, entry, transfer)
	} else if entry.Signature != transfer.Signature && f.isLeftOut(entry) {
		next := entry.NextSignature
		f.replaceSignature(l, entry, transfer)
		entry.NextSignature = next
	}
	return true
}

// replaceSignature gives entry the signature and the key of signed as its only ones, and sends it again.
func (f *Forwarder) replaceSignature(l *link, entry *mempool.Entry, signed *chain.Transfer) {
	entry.Signature, entry.SenderKey, entry.NextSignature, entry.NonceCache = signed.Signature, signed.SenderKey, nil, mempool.NonceCache{}
	l.Requeue(f.step.Now, entry)
}

// isLeftOut reports whether entry is undecided although the chain has had room for it for several blocks.
func (f *Forwarder) isLeftOut(entry *mempool.Entry) bool {
	return !entry.Route.AwaitsNonces && min(f.step.Now-entry.AddedAt, f.getRoomTime()) >= mempool.OverdueAge/2
}
