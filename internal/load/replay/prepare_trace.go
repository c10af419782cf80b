package replay

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/trace"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
)

// prepareRecordedLoad sets r.load from the manifest, which it first creates unless the run resumes one.
func (r *run) prepareRecordedLoad(ctx context.Context) error {
	err := checkManifestIsNew(r.options.ManifestPath)
	if r.isResumed() {
		err = r.manifest.checkInputs(r.options, r.ledger.Genesis.Hash)
	}
	if err != nil {
		return err
	}
	source, err := r.openTrace(ctx)
	if err != nil {
		return err
	} else if err := r.checkReceiverKeys(ctx, source); err != nil {
		return fmt.Errorf("%s: nothing was sent: %w", r.options.TracePath, err)
	}
	var numberedAccounts accountset.Set
	if !r.isResumed() {
		if err := r.checkSenderKeys(ctx, source); err != nil {
			return err
		} else if numberedAccounts, err = r.listNumberedAccounts(source); err != nil {
			return err
		}
	}
	accounts := source.ListAccounts()
	if r.lease, err = r.ledger.AcquireForTrace(ctx, accounts, numberedAccounts, !r.options.KeepNonces); err != nil {
		return err
	}
	openReader := r.ledger.OpenReader
	if r.options.KeepNonces || r.isResumed() {
		openReader = r.lease.OpenServingReader // A stalled or trailing node may lack the blocks in which an earlier run has paid a row.
	}
	current, err := r.readLeasedAccounts(ctx, openReader)
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	if r.options.Ordered {
		r.currentAccounts = ledgerclient.AccountTable{Balances: slices.Clone(current.Balances), NextNonces: current.NextNonces}
	}
	table, maxRowCount := current, source.RowCount
	if r.isResumed() {
		table, maxRowCount = r.manifest.buildAccountTable(accounts), r.manifest.countRows()
	}
	var uses nonceUses
	if r.options.KeepNonces {
		if uses, err = lookUpOldNonces(ctx, r.ledger, source, table.NextNonces); err != nil {
			return fmt.Errorf("--keep-nonces: look up which of the trace's nonces are used; nothing was sent, see `snownet status`: %w", err)
		}
	}
	keptReferences := uses.listReferences()
	if !r.isResumed() {
		r.usedForms = uses.listForms(r.ledger.Genesis.AccountCount)
	}
	if r.start = (replayStart{height: r.startHeight, balances: table.Balances}); r.isResumed() {
		if r.usedForms, err = r.findUsedForms(ctx, source, table, current); err != nil {
			return fmt.Errorf("--resume: nothing was sent: %w", err)
		} else if r.start, err = r.locateStart(ctx, source, table, current, keptReferences); err != nil {
			return fmt.Errorf("--resume: nothing was sent: %w", err)
		}
		table.Balances = r.start.balances
	}
	recorded, err := newRecordedLoad(r.options, source, table)
	if err == nil {
		err = recorded.limitSchedule(ctx, maxRowCount)
	}
	if err != nil {
		return err
	}
	if r.isResumed() {
		recorded.resumedNextNonces, recorded.unexpectedLosses = current.NextNonces, uses.listUnexpectedLosses(r.manifest.GapNonces)
	} else if err := r.createManifest(ctx, recorded, table, uses); err != nil {
		return err
	}
	recorded.applyManifest(r.manifest, keptReferences, r.usedForms)
	recorded.foreignUses = uses.listForeignUses()
	if r.isResumed() {
		if err := r.proveResumable(ctx, recorded); err != nil {
			return fmt.Errorf("--resume: nothing was sent: %w", err)
		} else if err := r.manifest.extendFile(ctx, r.options.ResumePath, recorded.rowCount, r.options.Ordered); err != nil {
			return fmt.Errorf("--resume: nothing was sent: record the added rows, to_key or --ordered in the manifest: %w", err)
		}
	}
	r.load = recorded
	return r.recordUnfinished(ctx, recorded)
}

func (r *run) isResumed() bool { return r.options.ResumePath != "" }

func (r *run) openTrace(ctx context.Context) (*trace.Trace, error) {
	mapping, err := customers.Read(r.network.GetDirectory())
	if err != nil {
		return nil, err
	}
	accountCount, err := r.ledger.CountAccounts(ctx)
	if err != nil {
		return nil, err
	}
	source, err := trace.OpenWithNames(ctx, r.options.TracePath, accountCount, mapping, r.options.ReportProgress)
	if err != nil {
		return nil, err
	}
	// Only an account of the genesis can be a customer's.
	if maps.DeleteFunc(source.UnknownNames, func(account uint32, _ string) bool { return int(account) >= r.ledger.Genesis.AccountCount }); len(source.UnknownNames) > 0 {
		err = customers.Update(ctx, r.network.GetDirectory(), func(current *customers.Mapping) error {
			if err := current.AddNames(source.UnknownNames); err != nil {
				return fmt.Errorf("%s: nothing was sent: %w", r.options.TracePath, err)
			}
			mapping = current
			return current.Save()
		})
	}
	if err == nil && len(mapping.Names) > 0 {
		r.customerAccounts, err = r.ledger.ExchangeCustomerAccounts(ctx, mapping.ListAccounts()) // An agent may have missed their import.
	}
	return source, err
}

// checkSenderKeys fails if the replay cannot sign a row of source.
func (r *run) checkSenderKeys(ctx context.Context, source *trace.Trace) error {
	held, err := r.ledger.ListHeldAccounts(ctx)
	for account, sender := range source.Senders {
		if err == nil && (sender.ImplicitCount > 0 || sender.HasNonces) && !held.Contains(uint32(account)) {
			return fmt.Errorf("%s: nothing was sent: account %d sends, but %w", r.options.TracePath, account, ledgerclient.ErrKeyNotHeld)
		}
	}
	return err
}

// checkReceiverKeys fails unless each to_key is its receiver's opening key, and the rows to an account that needs that key have one.
func (r *run) checkReceiverKeys(ctx context.Context, source *trace.Trace) error {
	// If any account needs its key, so do all later ones.
	if isNeeded, err := r.ledger.NeedsOpeningKey(ctx, source.HighestKeylessReceiver); err != nil {
		return err
	} else if isNeeded {
		return fmt.Errorf("account %d was opened after a recovery or a restore, so each row to it needs the column to_key: the key with which the intended receiver was opened; "+
			"--resume accepts its trace with to_key appended as the last column", source.HighestKeylessReceiver)
	}
	if len(source.ReceiverKeys) == 0 {
		return nil
	}
	reader, err := r.ledger.OpenReader(ctx)
	if err != nil {
		return err
	}
	openings, err := reader.ListAccountChanges(ctx, client.AccountChangeFilter{Kind: client.KindOpenAccount})
	if err != nil {
		return err
	}
	for _, account := range slices.Sorted(maps.Keys(source.ReceiverKeys)) {
		key := source.ReceiverKeys[account]
		if index := int(account) - r.ledger.Genesis.AccountCount; index < 0 {
			return fmt.Errorf("account %d is in the genesis, so its rows have no to_key", account)
		} else if index >= len(openings) || openings[index].PublicKey != key {
			return fmt.Errorf("account %d was not opened with the to_key %s; a recovery or a restore may have given its index to another owner", account, key)
		}
	}
	return nil
}

// listNumberedAccounts returns the senders for which the replay chooses a nonce.
func (r *run) listNumberedAccounts(source *trace.Trace) (accountset.Set, error) {
	clientAccounts, err := r.network.GetClientAccounts()
	if err != nil {
		return nil, err
	}
	var accounts []uint32
	for account, sender := range source.Senders {
		if sender.ImplicitCount == 0 && (!sender.HasNonces || r.options.KeepNonces) {
			continue
		} else if clientAccounts.Contains(uint32(account)) {
			return nil, fmt.Errorf("%s: account %d is a client account, so its own client chooses its nonces; give each of its rows a nonce and pass --keep-nonces",
				r.options.TracePath, account)
		}
		accounts = append(accounts, uint32(account))
	}
	return accountset.Collect(slices.Values(accounts)), nil
}

// createManifest sets r.manifest and writes its file, unless Options.KeepNonces could pay a row twice.
func (r *run) createManifest(ctx context.Context, recorded *recordedLoad, table ledgerclient.AccountTable, uses nonceUses) (err error) {
	if r.options.KeepNonces {
		if err := r.proveNotRenumbered(ctx, recorded.trace, table.NextNonces, uses); err != nil {
			return fmt.Errorf("--keep-nonces: nothing was sent: %w; finish an interrupted replay with --resume MANIFEST, or replay rows that are new payments without --keep-nonces", err)
		}
	}
	if r.manifest, err = newManifest(r.options, r.ledger.Genesis.Hash); err != nil {
		return err
	}
	r.manifest.RowCount, r.manifest.StartHeight, r.manifest.GapNonces = recorded.rowCount, r.startHeight, uses.listUnpaid()
	if r.manifest.PrecedingNonces, err = r.findPrecedingNonces(ctx); err != nil {
		return fmt.Errorf("--keep-nonces: look up the nonces before the trace's; nothing was sent, see `snownet status`: %w", err)
	}
	r.manifest.StartPosition = r.ledger.GetPositionAt(r.startHeight)
	r.manifest.setAccounts(r.lease.Accounts, table)
	r.options.ManifestPath = cmp.Or(r.options.ManifestPath, r.manifest.getDefaultPath(r.network.GetDirectory()))
	if err := r.manifest.createFile(ctx, r.options.ManifestPath); err != nil {
		return fmt.Errorf("write the manifest: %w", err)
	}
	r.options.ReportProgress("if this replay is interrupted, finish it with --resume %s", r.options.ManifestPath)
	return nil
}
