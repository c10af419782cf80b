package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/load/trace"
)

// maxDrawnSeed keeps a drawn seed short, and exact in every JSON parser.
const maxDrawnSeed = 1 << 40

// Run sends the load and waits for its answers. An error without a Summary means that nothing was
// sent. Whether the run passed is Summary.Check's to say.
//
// Canceling ctx interrupts the run: it sends what it has signed, waits briefly for the answers,
// completes the results file and returns the Summary.
func Run(ctx context.Context, network Network, options Options) (summary *Summary, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	options.Seed = cmp.Or(options.Seed, 1+rand.Uint64N(maxDrawnSeed))
	options.DrainTimeout = cmp.Or(options.DrainTimeout, DefaultDrainTimeout)
	options.MaxUnanswered = cmp.Or(options.MaxUnanswered, DefaultMaxUnanswered)
	if options.ReportProgress == nil {
		options.ReportProgress = func(string, ...any) {}
	}
	sender, err := openSender(network)
	if err != nil {
		return nil, err
	}
	defer sender.lease.unlock()
	r := &run{sender: sender, options: options}
	startHeight, err := r.prepareLoad(ctx)
	if err != nil {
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
	r.tracker = newTracker(r.genesis.Hash, r.load, startHeight, writer)
	if err := r.lease.markPending(); err != nil {
		return nil, err
	}
	if err = r.connectGenerators(ctx); err == nil {
		summary, err = r.sendLoad(ctx)
	}
	return summary, errors.Join(err, r.lease.recordAnswers(r.tracker.answeredHeight, r.tracker.summary.Pending > 0))
}

// prepareLoad sets r.load, from the accounts as they are at startHeight or later.
func (r *run) prepareLoad(ctx context.Context) (startHeight uint64, err error) {
	genesis, lease := r.genesis, r.lease
	var source *trace.Trace
	senderCount := genesis.AccountCount
	if r.options.TracePath != "" {
		if source, err = trace.Open(ctx, r.options.TracePath, genesis.AccountCount, r.options.ReportProgress); err != nil {
			return 0, err
		}
		senderCount = len(source.Senders)
	}
	reader, err := newLedgerReader(ctx, r.network, genesis)
	if err != nil {
		return 0, err
	}
	accounts, err := reader.readAccounts(ctx, senderCount)
	if err != nil {
		return 0, err
	}
	if source != nil {
		r.load, err = newRecordedLoad(r.options, source, genesis.AccountCount, accounts.nextNonces, lease)
		return reader.minHeight, err
	}
	usesSlots := false
	if r.options.DoubleSpend > 0 {
		if usesSlots, err = lease.tryLock("overdraft"); err != nil {
			return 0, err
		}
	}
	r.load, err = newGeneratedLoad(r.options, accounts, lease, usesSlots)
	return reader.minHeight, err
}
