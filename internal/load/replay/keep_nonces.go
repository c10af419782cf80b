package replay

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/trace"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
)

// A row that keeps its nonce is executed at most once under that nonce. A replay that renumbered it may have paid it
// under another, and the chain shows that by the reference. This file searches for such payments.

// maxHistoryLookups is the greatest number of the senders' other nonces that are looked up. Above it, every block is read instead.
const maxHistoryLookups = 20_000

// nonceUses has the look-ups of a trace's nonces that are below their accounts' next nonces.
type nonceUses map[chain.NonceKey]keptNonceUse

type keptNonceUse struct {
	ledgerclient.NonceUse
	// isRow is set if the transfer is a row of the trace, apart from its reference and a receiver key that only one of them has.
	isRow bool
}

func lookUpOldNonces(ctx context.Context, ledger *ledgerclient.Client, source *trace.Trace, nextNonces []uint64) (nonceUses, error) {
	uses := nonceUses{}
	var keys []chain.NonceKey // In the trace's order, consecutive look-ups read the same block.
	for row, err := range source.ReadRows(ctx) {
		if err != nil {
			return nil, err
		}
		if _, isListed := uses[row.NonceKey()]; !isListed && row.HasNonce && row.Nonce < nextNonces[row.From] {
			uses[row.NonceKey()], keys = keptNonceUse{}, append(keys, row.NonceKey())
		}
	}
	err := ledger.LookUpNonces(ctx, slices.Values(keys), func(use ledgerclient.NonceUse) { uses[use.NonceKey()] = keptNonceUse{NonceUse: use} })
	if err != nil || len(keys) == 0 {
		return nil, err
	}
	for row, err := range source.ReadRows(ctx) {
		if err != nil {
			return nil, err
		}
		if use := uses[row.NonceKey()]; row.HasNonce && use.State == ledgerclient.NonceUsed && ledgerclient.IsSamePayment(use.Payment, row.Payment) {
			uses[row.NonceKey()] = keptNonceUse{use.NonceUse, true}
		}
	}
	return uses, nil
}

// isLost reports whether the nonce has expired, or any transfer but a row has used it.
func (use keptNonceUse) isLost() bool {
	return use.State == ledgerclient.NonceExpired || use.State == ledgerclient.NonceUsed && !use.isRow
}

// listUnpaid returns the nonces whose rows are still expected to be paid: the unused ones, and the lost ones, so that their rows are reported.
func (uses nonceUses) listUnpaid() map[uint32][]uint64 {
	unpaid := map[uint32][]uint64{}
	for key, use := range uses {
		if use.State == ledgerclient.NonceUnused || use.isLost() {
			unpaid[key.Account] = append(unpaid[key.Account], key.Nonce)
		}
	}
	return unpaid
}

// listUnexpectedLosses returns the lost nonces that are not among the gapNonces of a manifest. Its writer was release 4,
// which took every used nonce for its row's, or the chain has been replaced since.
func (uses nonceUses) listUnexpectedLosses(gapNonces map[uint32][]uint64) map[chain.NonceKey]bool {
	losses := map[chain.NonceKey]bool{}
	for key, use := range uses {
		if use.isLost() {
			losses[key] = true
		}
	}
	for account, nonces := range gapNonces {
		for _, nonce := range nonces {
			delete(losses, chain.NonceKey{Account: account, Nonce: nonce})
		}
	}
	return losses
}

// listForeignUses returns the transfers that are no rows of the trace.
func (uses nonceUses) listForeignUses() map[chain.NonceKey]chain.Payment {
	payments := map[chain.NonceKey]chain.Payment{}
	for key, use := range uses {
		if use.State == ledgerclient.NonceUsed && !use.isRow {
			payments[key] = use.Payment
		}
	}
	return payments
}

// listReferences returns the reference of each use that has one, by its other fields.
func (uses nonceUses) listReferences() map[chain.Payment]uint64 {
	references := map[chain.Payment]uint64{}
	for _, use := range uses {
		if use.Reference != 0 {
			references[removeReference(use.Payment)] = use.Reference
		}
	}
	return references
}

// listForms is findUsedForms for the rows that keep their nonces, and whose receivers are not among the first genesisAccountCount.
func (uses nonceUses) listForms(genesisAccountCount int) usedForms {
	forms := usedForms{}
	for _, use := range uses {
		if use.isRow && int(use.To) >= genesisAccountCount {
			forms.addUse(use.NonceUse)
		}
	}
	return forms
}

func removeReference(payment chain.Payment) chain.Payment {
	payment.Reference = 0
	return payment
}

// paymentTerms are the fields that renumbering keeps.
type paymentTerms struct {
	from, to uint32
	amount   uint64
}

func getTerms(payment chain.Payment) paymentTerms {
	return paymentTerms{payment.From, payment.To, payment.Amount}
}

// renumberingSearch compares the senders' transfers with the open rows: those whose nonce no row of the trace has used.
type renumberingSearch struct {
	// openRows has the index of the first open row with each terms.
	openRows map[paymentTerms]uint64
	senders  map[uint32]bool
	uses     nonceUses
	// renumbered, unreferenced and pruned are the earliest transfers found of each kind that may be an open row.
	renumbered, unreferenced, pruned *ledgerclient.NonceUse
}

// newRenumberingSearch leaves out the rows of exempt accounts.
func newRenumberingSearch(rows iter.Seq2[trace.Row, error], uses nonceUses, exempt accountset.Set) (*renumberingSearch, error) {
	s := &renumberingSearch{openRows: map[paymentTerms]uint64{}, senders: map[uint32]bool{}, uses: uses}
	for row, err := range rows {
		if err != nil {
			return nil, err
		}
		if !row.HasNonce || exempt.Contains(row.From) || uses[row.NonceKey()].isRow || uses[row.NonceKey()].State == ledgerclient.NoncePruned {
			continue
		}
		if _, exists := s.openRows[getTerms(row.Payment)]; !exists {
			s.openRows[getTerms(row.Payment)], s.senders[row.From] = row.Index, true
		}
	}
	return s, nil
}

func (s *renumberingSearch) addUse(use ledgerclient.NonceUse) {
	var earliest **ledgerclient.NonceUse
	switch _, isEqual := s.openRows[getTerms(use.Payment)]; {
	case use.State == ledgerclient.NoncePruned && s.senders[use.From]:
		earliest = &s.pruned
	case use.State != ledgerclient.NonceUsed || !isEqual || s.uses[use.NonceKey()].isRow:
		return
	case ledgerclient.IsRenumberedReference(use.Reference):
		earliest = &s.renumbered
	case use.Reference == 0:
		earliest = &s.unreferenced
	default:
		return
	}
	if other := *earliest; other == nil || cmp.Or(cmp.Compare(use.Height, other.Height), cmp.Compare(use.From, other.From), cmp.Compare(use.Nonce, other.Nonce)) < 0 {
		*earliest = new(use)
	}
}

// proveNotRenumbered returns nil only if no renumbered replay has executed an open row, or may have left one pending.
func (r *run) proveNotRenumbered(ctx context.Context, source *trace.Trace, nextNonces []uint64, uses nonceUses) error {
	exempt, err := r.network.GetClientAccounts()
	if err != nil {
		return err
	}
	undecided, hasUndecided := map[chain.NonceKey]bool{}, map[uint32]bool{}
	for _, key := range r.lease.RenumberedNonces {
		undecided[key], hasUndecided[key.Account] = true, true
	}
	neverSent := slices.DeleteFunc(slices.Collect(r.lease.Accounts.All()), func(account uint32) bool { return nextNonces[account] > 0 || hasUndecided[account] })
	search, err := newRenumberingSearch(source.ReadRows(ctx), uses, exempt.Union(accountset.Collect(slices.Values(neverSent))))
	if err != nil {
		return err
	}
	err = r.scanHistory(ctx, search.senders, nextNonces, uses, func(use ledgerclient.NonceUse) {
		if search.addUse(use); use.State != ledgerclient.NonceUnused {
			delete(undecided, use.NonceKey())
		}
	})
	describeMatch := func(use *ledgerclient.NonceUse) string {
		return fmt.Sprintf("row %d, as nonce %d of account %d at height %d", search.openRows[getTerms(use.Payment)], use.Nonce, use.From, use.Height)
	}
	switch {
	case search.renumbered != nil:
		return fmt.Errorf("the renumbered replay with reference %d has executed a payment equal to %s", search.renumbered.Reference, describeMatch(search.renumbered))
	case err != nil:
		return fmt.Errorf("a renumbered replay may have executed rows, since the senders' earlier transfers cannot be read: %w", err)
	case search.pruned != nil:
		return fmt.Errorf("a renumbered replay may have executed a row as nonce %d of account %d, whose transfer no node stores", search.pruned.Nonce, search.pruned.From)
	}
	for key := range undecided {
		if search.senders[key.Account] {
			return fmt.Errorf("a renumbered replay has left nonce %d of account %d undecided, and may still pay a row with it", key.Nonce, key.Account)
		}
	}
	if use := search.unreferenced; use != nil {
		for block, err := range r.ledger.StreamBlocks(ctx, use.Height, use.Height) {
			if err != nil {
				return err
			} else if chain.FormatVersion(block.Format) == chain.Format0 {
				return fmt.Errorf("a renumbered replay may have executed %s, since that block's format has no references", describeMatch(use))
			}
		}
	}
	if search, err = newRenumberingSearch(source.ReadRows(ctx), uses, exempt); err != nil { // This one includes neverSent.
		return err
	}
	return r.proveNonePending(ctx, search.senders)
}

// scanHistory passes every used nonce of senders to visit, and perhaps others. It repeats none of the look-ups in known.
func (r *run) scanHistory(ctx context.Context, senders map[uint32]bool, nextNonces []uint64, known nonceUses, visit func(ledgerclient.NonceUse)) error {
	for _, use := range known {
		visit(use.NonceUse)
	}
	var keys []chain.NonceKey
	for account := range senders {
		for key := (chain.NonceKey{Account: account}); key.Nonce < nextNonces[account] && len(keys) <= maxHistoryLookups; key.Nonce++ {
			if _, isKnown := known[key]; !isKnown {
				keys = append(keys, key)
			}
		}
	}
	if len(keys) <= maxHistoryLookups {
		return r.ledger.LookUpNonces(ctx, slices.Values(keys), visit)
	}
	reader, err := r.ledger.OpenReader(ctx) // nextNonces may be from above r.startHeight.
	if err != nil {
		return err
	}
	r.options.ReportProgress("searching blocks 1 to %d for rows that a renumbered replay has executed", reader.MinHeight)
	for block, err := range r.ledger.StreamBlocks(ctx, 1, reader.MinHeight) {
		if err != nil {
			return err
		}
		for _, transfer := range block.Transfers {
			if senders[transfer.From] && transfer.UsesNonce() {
				visit(ledgerclient.NonceUse{Payment: chain.Payment(transfer.GetSignedPayment()), State: ledgerclient.NonceUsed, Height: block.Height})
			}
		}
	}
	return nil
}
