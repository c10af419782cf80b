package forward

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
)

// omission is what a backup has been shown of a proposer that left out transfers.
type omission struct {
	accused chain.ValidatorID
	// The backups in witnesses were also shown entry, at about shownAt. One that takes over may run the same
	// release, and its first block shows that, before any promise of its own is due.
	entry     *mempool.Entry
	witnesses []chain.ValidatorID
	shownAt   time.Duration
}

// reportOmission shows the backups one packet of the transfers that accused has left out.
func (f *Forwarder) reportOmission(omitted []*mempool.Entry, accused chain.ValidatorID) {
	if len(omitted) == 0 {
		return
	}
	count := message.MinTransfersPerDatagram
	if slices.ContainsFunc(omitted, func(entry *mempool.Entry) bool { return entry.GetEncodedSize() > chain.ReferencedTransferSize }) {
		count = message.TransferBytesPerDatagram / chain.MaxTransferSize
	}
	batch := f.buildBatch(omitted[:min(len(omitted), count)], 0)
	batch.OmittedBy = accused
	for _, slot := range f.peers.GetRoles().Backups {
		if f.peers.IsSelf(slot) {
			f.noteOmission(&omitted[0].Transfer, accused)
		} else {
			f.step.SendPacket(f.peers.GetID(slot), message.KindTransfers, batch.AppendEncoded)
		}
	}
}

// noteOmission takes a transfer of the pool that accused is said to have left out.
func (f *Forwarder) noteOmission(pooled *chain.Transfer, accused chain.ValidatorID) {
	if !f.isOmittedFromTip(pooled) {
		return
	}
	if f.omission.accused, f.omissionEvidence = accused, *pooled; f.omission.entry != nil {
		return // The oldest evidence is the most likely to have reached the witnesses.
	}
	f.omission = omission{accused: accused, entry: f.pool.FindPayment(pooled.Payment), shownAt: f.step.Now}
	for _, slot := range f.peers.GetRoles().Backups {
		if !f.peers.IsSelf(slot) {
			f.omission.witnesses = append(f.omission.witnesses, f.peers.GetID(slot))
		}
	}
}

// TakeOmission returns a proposer that was shown to omit a valid transfer since the last call, or 0.
func (f *Forwarder) TakeOmission() (accused chain.ValidatorID) {
	o, tip := &f.omission, f.chain.GetTip()
	if accused, o.accused = o.accused, 0; accused != 0 || o.entry == nil {
		return accused
	}
	if f.getTransferState(tip, &o.entry.Transfer) != ledger.NonceUnused || o.entry.IsOverdue(f.step.Now) {
		*o = omission{}
		return 0
	}
	// A block that arrives within two round trips may have been built before its proposer was shown the entry.
	index := slices.Index(o.witnesses, tip.GetHeader().Proposer)
	if index < 0 || tip.ArrivedAt < o.shownAt+2*f.peers.GetRoundTrip() || tip.Block.Flags.Has(chain.FlagFull) || !f.isOmittedFromTip(&o.entry.Transfer) {
		return 0
	}
	o.witnesses, f.omissionEvidence = slices.Delete(o.witnesses, index, index+1), o.entry.Transfer
	return tip.Block.Proposer
}
