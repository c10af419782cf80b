package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/reconcile"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/ledgerclient"
)

// runOnLedger is runOnNetwork for a command that reads the ledger and names its customers.
func (a *application) runOnLedger(command *cobra.Command, run func(context.Context, *ledgerclient.Client, *customers.Mapping) error) error {
	return a.runOnNetwork(command, 0, func(ctx context.Context, network *apply.Executor) error {
		ledger, err := a.openLedger(network)
		if err != nil {
			return err
		}
		mapping, err := customers.Read(network.GetDirectory())
		if err != nil {
			return err
		}
		return run(ctx, ledger, mapping)
	})
}

func newReconcileCommand(app *application) *cobra.Command {
	var options reconcile.Options
	command := &cobra.Command{
		Use:   "reconcile --results FILE",
		Short: "Compare a trace's expected outcomes and balances with the chain",
		Long: `Lists the rows and balances in which the chain differs from executing the replayed traces one row
at a time. The exit status is 1 if there is a difference, and 3 if the chain could not be read or a
results file lacks rows of its trace. A results file of release 2 needs --trace to show that it is complete.`,
		Example: `  snownet reconcile --results day1.results.csv --results day2.results.csv
  snownet reconcile --results results.csv --balances closing.csv`,
		Args: cobra.NoArgs,
	}
	command.Flags().StringArrayVar(&options.ResultsPaths, "results", nil, "results `file` of a trace; may be repeated")
	command.Flags().StringArrayVar(&options.TracePaths, "trace", nil, "trace `file` of each results file of release 2, in their order")
	command.Flags().StringVar(&options.BalancesPath, "balances", "", "`file` with closing balances to compare as well, in the format of up --balances")
	command.Flags().Uint64Var(&options.Height, "height", 0, "compare at this height (default: the accepted height)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if len(options.ResultsPaths) == 0 && options.BalancesPath == "" {
			return newUsageError("--results or --balances is required")
		} else if err := refuseZeroFlags(command, "height"); err != nil {
			return err
		} else if _, err := app.openNetwork(); err != nil {
			return newUncheckedError("%w", err)
		}
		return app.runOnLedger(command, func(ctx context.Context, ledger *ledgerclient.Client, mapping *customers.Mapping) error {
			report, err := reconcile.Run(ctx, ledger, mapping, options)
			if err != nil {
				return newUncheckedError("%w", err)
			}
			if err := app.printResult(report, report.Format()); err != nil {
				return err
			} else if report.DifferenceCount > 0 {
				return fmt.Errorf("the chain differs from the expectation in %d outcomes and balances", report.DifferenceCount)
			} else if len(report.MissingEvidence) > 0 {
				return newUncheckedError("%s", report.MissingEvidence[0])
			}
			return nil
		})
	}
	return command
}

func newLedgerCommand(app *application) *cobra.Command {
	export := &cobra.Command{
		Use:   "export FILE",
		Short: "Write the balances, or the transfers, as CSV",
		Example: `  snownet ledger export balances.csv
  snownet ledger export transfers.csv --transfers --from-height 1200`,
		Args: cobra.ExactArgs(1),
	}
	listsTransfers := export.Flags().Bool("transfers", false, "write every block's transfers instead of the balances")
	fromHeight := export.Flags().Uint64("from-height", 1, "first block of --transfers")
	height := export.Flags().Uint64("height", 0, "height of the balances, or last block of --transfers (default: the accepted height)")
	export.RunE = func(command *cobra.Command, arguments []string) error {
		if err := refuseZeroFlags(command, "height", "from-height"); err != nil {
			return err
		} else if command.Flags().Changed("from-height") && (!*listsTransfers || *height != 0 && *height < *fromHeight) {
			return newUsageError("--from-height needs --transfers, and must not exceed --height")
		}
		return app.runOnLedger(command, func(ctx context.Context, ledger *ledgerclient.Client, mapping *customers.Mapping) (err error) {
			var summary reconcile.ExportSummary
			if *listsTransfers {
				summary, err = reconcile.ExportTransfers(ctx, ledger, mapping, arguments[0], *fromHeight, *height)
			} else {
				summary, err = exportBalances(ctx, app, ledger, mapping, arguments[0], *height)
			}
			if errors.Is(err, ledgerclient.ErrPruned) {
				return fmt.Errorf("%w; start an archive node, or choose later heights", err)
			} else if err != nil {
				return err
			}
			return app.printResult(summary, fmt.Sprintf("wrote %d rows to %s, at height %d\n", summary.RowCount, summary.Path, summary.Height))
		})
	}
	command := &cobra.Command{Use: "ledger", Short: "Export the balances or the transfers"}
	command.AddCommand(export)
	return command
}

func exportBalances(ctx context.Context, app *application, ledger *ledgerclient.Client, mapping *customers.Mapping, path string, height uint64) (reconcile.ExportSummary, error) {
	network, err := app.openNetwork()
	if err != nil {
		return reconcile.ExportSummary{}, err
	}
	publicKeys, err := network.ReadExternalKeys(ledger.Genesis)
	if err != nil {
		return reconcile.ExportSummary{}, err
	}
	return reconcile.ExportBalances(ctx, ledger, mapping, publicKeys, path, height)
}
