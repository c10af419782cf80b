package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/results"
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
	if r.options.TracePath != "" {
		prepareLoad = r.prepareRecordedLoad
	}
	if err := prepareLoad(ctx); err != nil {
		return nil, err
	}
	var writer *results.BackgroundWriter
	if options.ResultsPath != "" {
		file, createErr := os.Create(options.ResultsPath)
		if createErr != nil {
			return nil, fmt.Errorf("--results: %w", createErr)
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		output := resultsOutput{ctx, file}
		defer context.AfterFunc(ctx, output.extendDeadline)()
		writer = results.NewBackgroundWriter(output)
	}
	r.tracker = newTracker(r.ledger.Genesis.Hash, r.load, r.startHeight, writer)
	if recorded, isRecorded := r.load.(*recordedLoad); isRecorded {
		r.tracker.scheduledRowCount, r.tracker.reference = recorded.countScheduledRows(), r.manifest.Reference
		r.tracker.firstStartHeight, r.tracker.isResumed = r.start.height, r.isResumed()
		r.tracker.unwrittenPosition = r.ledger.GetPositionAt(r.startHeight)
	} else {
		r.tracker.withheldRowCount = 1
	}
	if r.options.Ordered {
		funds := r.start.balances
		if r.start.hasUnknownBalances {
			funds = make([]uint64, len(funds))
		}
		r.tracker.gate = newDependencyGate(funds, r.ledger.HasSeenOwnRules, r.newFeeSearch(ctx), r.sendGatedRow)
	}
	if err := r.connectGenerators(ctx); err != nil {
		return nil, err
	}
	return r.sendLoad(ctx)
}

func newRun(network ledgerclient.Network, options Options) (_ *run, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	var resumed *manifest
	if options.ResumePath != "" {
		if resumed, err = readManifest(options.ResumePath); err != nil {
			return nil, err
		} else if options, err = resumed.mergeOptions(options); err != nil {
			return nil, err
		}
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
	return &run{network: network, ledger: ledger, signer: signer, options: options, manifest: resumed, overload: &overloadMonitor{countsByStage: map[string]int{}}}, err
}

// readLeasedAccounts returns the accounts of r.lease as they are at r.startHeight or later.
func (r *run) readLeasedAccounts(ctx context.Context, openReader func(context.Context) (*ledgerclient.Reader, error)) (ledgerclient.AccountTable, error) {
	reader, err := openReader(ctx)
	if err != nil {
		return ledgerclient.AccountTable{}, err
	}
	r.startHeight = reader.MinHeight
	return reader.ReadAccounts(ctx, r.lease.Accounts)
}

func (r *run) prepareGeneratedLoad(ctx context.Context) error {
	named, err := customers.ReadAccounts(r.network.GetDirectory())
	if err != nil {
		return err
	}
	blocks, err := r.ledger.ListAccountBlocks(ctx, named)
	if err != nil {
		return err
	}
	if r.lease, err = r.ledger.Acquire(ctx, "replay", blocks...); err != nil {
		return err
	}
	table, err := r.readLeasedAccounts(ctx, r.ledger.OpenReader)
	if err != nil {
		return err
	}
	if !r.lease.Accounts.Overlaps(blocks[0]) && len(blocks) > 1 {
		r.addWarning("the load used only the accounts %s, because another command holds the others or left transfers pending in them", r.lease.Accounts)
	}
	accounts := selectLoadAccounts(r.lease.Accounts, table, r.ledger.GetClientNonceFloor())
	if !slices.ContainsFunc(accounts, func(account uint32) bool { return table.Balances[account] > 0 }) {
		r.addWarning("every amount is 0, because only clients and named customers have funds; fund further accounts with `snownet up --balances`")
	}
	r.generatedAccounts = accountset.Collect(slices.Values(accounts))
	r.load, err = newGeneratedLoad(r.options, table, accounts)
	return err
}
