package cli

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/step"
	"rowena.example/snownet/internal/verify/sim"
)

const (
	// maxSimulatedNodes needs about 10 GiB of memory.
	maxSimulatedNodes = 10_000
	maxSimulatedRate  = 200_000

	shortTermsUsage = "change the proposer every 4 blocks, instead of fencing a degraded one"
	verifyUsage     = "`mode` of the validators' signature checks: shared, all or budgeted"
	timingUsage     = "change a duration of the engine, as NAME=DURATION; an unknown NAME lists them all"
)

type simReport struct {
	Seeds    int           `json:"seeds"`
	Failures []sim.Failure `json:"failures"`
}

func newSimCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "sim",
		Short: "Run the real engine under random faults in a deterministic simulator",
		Example: `  snownet sim --seeds 1000
  snownet sim --seeds 10 --min-nodes 2000 --max-nodes 2000 --roster-changes
  snownet sim load --nodes 315 --per-machine 5 --fault pause-fifth
  snownet sim measure --nodes 2000`,
		Args: cobra.NoArgs,
	}
	var options sim.SeedOptions
	flags := command.Flags()
	firstSeed := flags.Uint64("seed", 1, "the first seed")
	seedCount := flags.Int("seeds", 100, "how many seeds to run")
	flags.StringVar(&options.Family, "family", sim.DefaultFamily, "the kind of run: "+strings.Join(sim.ListFamilies(), ", "))
	flags.IntVar(&options.MinNodes, "min-nodes", 3, "the fewest validators of a run")
	flags.IntVar(&options.MaxNodes, "max-nodes", 50, "the most validators of a run")
	flags.BoolVar(&options.RosterChanges, "roster-changes", false, "add joins, drains, evictions and lost disks to the family chaos")
	flags.BoolVar(&options.HasHypervisor, "steal", false, stealUsage)
	flags.BoolVar(&options.ShortTerms, "short-terms", false, shortTermsUsage)
	flags.StringSliceVar(&options.TimingSettings, "timing", nil, timingUsage)
	flags.StringVar((*string)(&options.Verify), "verify", string(chain.VerifyBudgeted), verifyUsage)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := options.Verify.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		if *seedCount < 1 || options.MinNodes < 1 || options.MinNodes > options.MaxNodes || options.MaxNodes > maxSimulatedNodes {
			return newUsageError("expected --seeds >= 1 and 1 <= --min-nodes <= --max-nodes <= %d", maxSimulatedNodes)
		}
		if !slices.Contains(sim.ListFamilies(), options.Family) {
			return newUsageError("--family %q is unknown, expected one of %s", options.Family, strings.Join(sim.ListFamilies(), ", "))
		}
		if _, err := step.ParseTiming(options.TimingSettings); err != nil {
			return newUsageError("--timing: %w", err)
		}
		ctx, cancel := app.applyTimeout(command, 0)
		defer cancel()
		var failedSeedCount atomic.Int64
		failures, err := runInterruptibly(ctx, func() ([]sim.Failure, error) {
			return sim.RunSeeds(ctx, *firstSeed, *seedCount, options, func(doneCount, failureCount int) {
				if failedSeedCount.Store(int64(failureCount)); doneCount%max(1, *seedCount/10) == 0 {
					app.reportProgress("%d of %d seeds run, %d failed", doneCount, *seedCount, failureCount)
				}
			})
		})
		if err != nil {
			return newUncheckedError("stopped before all seeds ran, with %d failures so far: %w", failedSeedCount.Load(), err)
		}
		var text strings.Builder
		for _, failure := range failures {
			fmt.Fprintf(&text, "seed %d: %s\n  replay with: %s\n", failure.Seed, failure.Error, failure.Command)
		}
		fmt.Fprintf(&text, "%d passed, %d failed\n", *seedCount-len(failures), len(failures))
		if err := app.printResult(simReport{*seedCount, failures}, text.String()); err != nil || len(failures) == 0 {
			return err
		}
		return fmt.Errorf("%d of %d seeds violated a promise or stalled", len(failures), *seedCount)
	}
	command.AddCommand(newSimLoadCommand(app), newSimMeasureCommand(app))
	return command
}

func newSimMeasureCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "measure [CASE...]",
		Short: "Time blocks and transfers on infinitely fast simulated machines, healthy and under standard faults",
		Example: `  snownet sim measure --nodes 2000
  snownet sim measure healthy paused-suspected --query-rate 800`,
		Args: cobra.OnlyValidArgs,
	}
	for _, measured := range sim.ListCases() {
		command.ValidArgs = append(command.ValidArgs, measured.Name)
	}
	command.Long = command.Short + ".\n\nCases: " + strings.Join(command.ValidArgs, ", ") + ". The default is all."
	parameters, flags := addRuleFlags(command), command.Flags()
	flags.StringVar((*string)(&parameters.Consensus), "consensus", string(chain.Locking), "consensus `rule`")
	flags.IntVar(&parameters.Proposers, "proposers", parameters.Proposers, "validators that race at every height")
	seed := flags.Uint64("seed", 1, "the seed")
	nodeCount := flags.Int("nodes", 200, "validators")
	rate := flags.Float64("rate", 5000, "transfers a second")
	command.RunE = func(command *cobra.Command, names []string) error {
		if err := parameters.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		if *nodeCount < 1 || *nodeCount > maxSimulatedNodes || !(*rate >= 1 && *rate <= maxSimulatedRate) {
			return newUsageError("expected 1 <= --nodes <= %d and 1 <= --rate <= %d", maxSimulatedNodes, maxSimulatedRate)
		}
		cases := slices.DeleteFunc(sim.ListCases(), func(measured sim.Case) bool { return len(names) > 0 && !slices.Contains(names, measured.Name) })
		ctx, cancel := app.applyTimeout(command, 0)
		defer cancel()
		measurements, err := runInterruptibly(ctx, func() ([]sim.Measurement, error) {
			measurements := make([]sim.Measurement, len(cases))
			var group errgroup.Group
			group.SetLimit(runtime.GOMAXPROCS(0))
			for index, measured := range cases {
				group.Go(func() (err error) {
					measurements[index], err = sim.Measure(*seed, measured, *nodeCount, *rate, *parameters)
					app.reportProgress("ran %s", measured.Name)
					return err
				})
			}
			return measurements, group.Wait()
		})
		if err != nil {
			return err
		}
		return app.printResult(map[string]any{"measurements": measurements}, formatMeasurements(measurements))
	}
	return command
}

// runInterruptibly returns the result of run, or the cause of ctx if that ends first. A simulation
// can take minutes and cannot be canceled, so run then continues until the process exits.
func runInterruptibly[T any](ctx context.Context, run func() (T, error)) (T, error) {
	var result, zero T
	finished := make(chan error, 1)
	go func() {
		var err error
		result, err = run()
		finished <- err
	}()
	select {
	case err := <-finished:
		return result, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}

func formatMeasurements(measurements []sim.Measurement) string {
	rows := []string{"case (ms: p50/p99/max)\tblock\ttransfer\tconflict\tpending\tqueries/s\tdatagrams/s\tKB/s"}
	for _, m := range measurements {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%d\t%.0f\t%.0f\t%.0f", m.Case, formatPercentiles(m.BlockMs),
			formatPercentiles(m.TransferMs), formatPercentiles(m.ConflictMs), m.Pending, m.QueryRate, m.DatagramRate, m.ByteRate/1000))
	}
	return alignColumns(rows)
}
