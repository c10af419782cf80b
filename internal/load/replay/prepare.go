package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/load/trace"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
)

// maxDrawnSeed keeps a drawn seed short, and exact in every JSON parser.
const maxDrawnSeed = 1 << 40

// DrawSeed returns a new value for Options.Seed.
func DrawSeed() uint64 { return 1 + rand.Uint64N(maxDrawnSeed) }

// Run sends the load and waits for its answers. An error without a Summary means that nothing was
// sent. Whether the run passed is Summary.Check's to say.
//
// Canceling ctx interrupts the run: it sends what it has signed, waits briefly for the answers,
// completes the results file and returns the Summary.
func Run(ctx context.Context, network ledgerclient.Network, options Options) (summary *Summary, err error) {
	r, err := newRun(network, options)
	if err != nil {
		return nil, err
	}
	defer func() {
		if r.lease != nil {
			err = errors.Join(err, r.lease.Release())
		}
	}()
	prepareLoad := r.prepareGeneratedLoad
	if options.TracePath != "" {
		prepareLoad = r.prepareRecordedLoad
	}
	if err := prepareLoad(ctx); err != nil {
		return nil, err
	}
	var writer *results.Writer
	if options.ResultsPath != "" {
		file, createErr := os.Create(options.ResultsPath)
		if createErr != nil {
			return nil, fmt.Errorf("--results: %w", createErr)
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		writer = results.NewWriter(file)
	}
	r.tracker = newTracker(r.ledger.Genesis.Hash, r.load, r.startHeight, writer)
	r.tracker.scheduledRowCount = r.scheduledRowCount
	if r.tracker.isGenerated {
		r.tracker.withheldRowCount = 1
	}
	if options.Ordered {
		r.tracker.gate = newDependencyGate(r.load.(*recordedLoad).model.openingBalances, r.sendGatedRow)
	}
	if err := r.connectGenerators(ctx); err != nil {
		return nil, err
	}
	return r.sendLoad(ctx)
}

func newRun(network ledgerclient.Network, options Options) (*run, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	options.Seed = cmp.Or(options.Seed, DrawSeed())
	options.DrainTimeout = cmp.Or(options.DrainTimeout, DefaultDrainTimeout)
	options.MaxUnanswered = cmp.Or(options.MaxUnanswered, DefaultMaxUnanswered)
	if options.ReportProgress == nil {
		options.ReportProgress = func(string, ...any) {}
	}
	ledger, err := ledgerclient.New(network)
	if err != nil {
		return nil, err
	}
	ledger.ReportProgress = options.ReportProgress
	signer, err := ledger.NewSigner()
	return &run{network: network, ledger: ledger, signer: signer, options: options, overload: &overloadMonitor{countsByStage: map[string]int{}}}, err
}

// leaseAccounts leases one of candidates, and reads its accounts as they are at r.startHeight or later.
func (r *run) leaseAccounts(ctx context.Context, candidates ...accountset.Set) (table ledgerclient.AccountTable, err error) {
	if r.lease, err = r.ledger.Acquire(ctx, "replay", candidates...); err != nil {
		return table, err
	}
	reader, err := r.ledger.OpenReader(ctx)
	if err != nil {
		return table, err
	}
	r.startHeight = reader.MinHeight
	return reader.ReadAccounts(ctx, r.lease.Accounts)
}

func (r *run) prepareGeneratedLoad(ctx context.Context) error {
	blocks, err := r.ledger.ListAccountBlocks()
	if err != nil {
		return err
	}
	table, err := r.leaseAccounts(ctx, blocks...)
	if err != nil {
		return err
	}
	if !r.lease.Accounts.Overlaps(blocks[0]) && len(blocks) > 1 {
		r.addWarning("the load used only the accounts %s, because another command holds the others or left transfers pending in them", r.lease.Accounts)
	}
	r.load, err = newGeneratedLoad(r.options, table, selectLoadAccounts(r.lease.Accounts, table, r.ledger.GetClientNonceFloor()))
	return err
}

func (r *run) prepareRecordedLoad(ctx context.Context) error {
	mapping, err := customers.Read(r.network.GetDirectory())
	if err != nil {
		return err
	}
	source, err := trace.OpenWithNames(ctx, r.options.TracePath, r.ledger.Genesis.AccountCount, mapping, r.options.ReportProgress)
	if err != nil {
		return err
	}
	clientAccounts, err := r.network.GetClientAccounts()
	if err != nil {
		return err
	}
	for account, sender := range source.Senders {
		if clientAccounts.Contains(uint32(account)) && (sender.ImplicitCount > 0 || sender.HasNonces && !r.options.KeepNonces) {
			return fmt.Errorf("%s: account %d is a client account, so its own client chooses its nonces; give each of its rows a nonce and pass --keep-nonces",
				r.options.TracePath, account)
		}
	}
	table, err := r.leaseAccounts(ctx, source.ListAccounts())
	if err != nil {
		return err
	}
	recorded, err := newRecordedLoad(r.options, source, table)
	if err != nil {
		return err
	}
	r.load = recorded
	if r.options.KeepNonces {
		if recorded.model.unusedBelow, err = r.ledger.FindUnusedNonces(ctx, recorded.listOldNonces(ctx)); err != nil {
			return fmt.Errorf("--keep-nonces: look up which of the trace's nonces are used; nothing was sent, see `snownet status`: %w", err)
		}
		if err := recorded.checkRenumberedRows(ctx, r.ledger, clientAccounts); err != nil {
			return err
		}
	}
	if err := recorded.recordKeptNonces(ctx, r.ledger); err != nil {
		return err
	}
	r.scheduledRowCount, err = recorded.countScheduledRows(ctx)
	return err
}
