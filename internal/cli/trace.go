package cli

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/load/trace"
)

func newTraceCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "trace", Short: "Convert a payments export to a trace"}
	command.AddCommand(newTraceImportCommand(app))
	return command
}

func newTraceImportCommand(app *application) *cobra.Command {
	var options trace.ImportOptions
	var timeZone string
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Convert an export with named accounts, decimal amounts and timestamps",
		Long: `Convert a CSV export to a trace for replay and opening balances for up --balances. Each account opens
with the sum of what it sends. Amounts are never rounded, and an ambiguous amount or date is an error
that names the option which settles it.`,
		Example: `  snownet trace import payments.csv
  snownet trace import export.csv --decimal-separator , --date-order dmy --amount-column Betrag`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVarP(&options.TracePath, "output", "o", "", "`file` for the trace (default: FILE with the extension .trace.csv)")
	flags.StringVar(&options.BalancesPath, "balances", "", "`file` for the opening balances (default: FILE with the extension .balances.csv)")
	flags.IntVar(&options.Decimals, "decimals", 0, "decimal digits in a minor unit (default: as many as the amounts need, at least 2)")
	flags.StringVar(&options.DecimalSeparator, "decimal-separator", "", `"." or "," (default: detected)`)
	flags.StringVar((*string)(&options.DateOrder), "date-order", "", "dmy or mdy (default: detected)")
	flags.StringVar(&options.TimeUnit, "time-unit", "", "unit of numeric timestamps: d, s, ms, us or ns (default: detected for Unix times)")
	flags.StringVar(&timeZone, "time-zone", "", "time zone of timestamps that name none, such as Europe/Berlin (default UTC)")
	flags.StringVar(&options.TimeColumn, "time-column", "", "header of the timestamp column")
	flags.StringVar(&options.FromColumn, "from-column", "", "header of the sender column")
	flags.StringVar(&options.ToColumn, "to-column", "", "header of the receiver column")
	flags.StringVar(&options.AmountColumn, "amount-column", "", "header of the amount column")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		options.ExportPath = arguments[0]
		stem := strings.TrimSuffix(options.ExportPath, filepath.Ext(options.ExportPath))
		options.TracePath, options.BalancesPath = cmp.Or(options.TracePath, stem+".trace.csv"), cmp.Or(options.BalancesPath, stem+".balances.csv")
		if !flags.Changed("decimals") {
			options.Decimals = trace.DetectDecimals
		}
		if timeZone != "" {
			if options.Location, err = time.LoadLocation(timeZone); err != nil {
				return newUsageError("--time-zone: %w", err)
			}
		}
		if err := options.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		ctx, cancel := app.applyTimeout(command, 0)
		defer cancel()
		options.ReportProgress = app.reportProgress
		summary, err := trace.Import(ctx, options)
		if err != nil {
			return err
		}
		return app.printResult(summary, formatImportSummary(summary))
	}
	return command
}

func formatImportSummary(summary trace.ImportSummary) string {
	span := fmt.Sprintf("over %s", time.Duration(summary.DurationMs*float64(time.Millisecond)).Round(time.Millisecond))
	if !summary.HasTimes {
		span = "without times (to use a timestamp column, pass --time-column)"
	}
	return fmt.Sprintf("%d transfers between %d accounts %s\namounts have %d decimals and add up to %d minor units\n"+
		"next: snownet up --balances %q && snownet replay %q\n",
		summary.RowCount, summary.AccountCount, span, summary.Decimals, summary.TotalAmount, summary.BalancesPath, summary.TracePath)
}
