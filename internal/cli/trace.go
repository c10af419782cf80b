package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/htmlindex"

	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/trace"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/payments/accountset"
)

func newTraceCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "trace", Short: "Convert a payments export to a trace"}
	command.AddCommand(newTraceImportCommand(app))
	return command
}

func newTraceImportCommand(app *application) *cobra.Command {
	var options trace.ImportOptions
	var timeZone, encodingName string
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Convert an export with named accounts, decimal amounts and timestamps",
		Long: `Convert a CSV export to a trace for replay and opening balances for up --balances. Each account opens
with the sum of what it sends. Amounts are never rounded, and an ambiguous amount or date is an error
that names the option which settles it.

Customers keep their accounts across all imports into one --dir, and so does the number of decimals.
PaySim, IBM AML and Ethereum ETL files are recognized by their headers.`,
		Example: `  snownet trace import payments.csv
  snownet trace import export.csv --decimal-separator , --date-order dmy --amount-column Betrag`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVarP(&options.TracePath, "output", "o", "", "`file` for the trace (default: FILE with the extension .trace.csv)")
	flags.StringVar(&options.BalancesPath, "balances", "", "`file` for the opening balances (default: FILE with the extension .balances.csv)")
	decimals := flags.Int("decimals", 0, "decimal digits in a minor unit (default: as in earlier imports, or as many as the amounts need and at least 2)")
	scale := flags.Int("scale", 0, "divide the amounts by 10^`N`, such as 2 for a column in cents (default 0, or 18 for Ethereum transactions)")
	flags.BoolVar(&options.AllowExponents, "allow-exponents", false, "accept amounts such as 1.2E+11, which a spreadsheet may have rounded")
	flags.StringVar(&encodingName, "encoding", "", "character set of the export, such as windows-1252 (default: UTF-8 or UTF-16)")
	flags.StringVar(&options.DecimalSeparator, "decimal-separator", "", `"." or "," (default: detected)`)
	flags.StringVar((*string)(&options.DateOrder), "date-order", "", "dmy, mdy or ymd (default: detected)")
	flags.StringVar(&options.TimeUnit, "time-unit", "", "unit of numeric timestamps: "+trace.TimeUnitNames+" (default: detected for Unix times)")
	flags.StringVar(&timeZone, "time-zone", "", "time zone of timestamps that name none, such as Europe/Berlin (default UTC)")
	flags.StringVar(&options.TimeColumn, "time-column", "", "header of the timestamp column")
	flags.StringVar(&options.FromColumn, "from-column", "", "header of the sender column")
	flags.StringVar(&options.ToColumn, "to-column", "", "header of the receiver column")
	flags.StringVar(&options.AmountColumn, "amount-column", "", "header of the amount column")
	flags.StringVar(&options.IDColumn, "id-column", "", "header of the column with the export's own payment IDs")
	flags.StringVar((*string)(&options.RepeatedTime), "repeated-time", "", "earlier or later: the reading of a local time that the end of daylight saving repeats")
	flags.BoolVar(&options.IgnoreTimes, "ignore-times", false, "leave out the times, so that replay spaces the rows evenly in file order")
	flags.StringVar(&options.Currency, "currency", "", "leave out the rows in other currencies")
	flags.StringVar(&options.CurrencyColumn, "currency-column", "", "header of the column with each amount's currency or token")
	flags.StringArrayVar(&options.IgnoredColumns, "ignore-column", nil, "`header` of a column that only looks like a currency or token; may be repeated")
	flags.StringArrayVar(&options.Filters, "where", nil, "leave out the rows that do not match `COLUMN=VALUE` or COLUMN!=VALUE; may be repeated")
	flags.BoolVar(&options.SkipIncomplete, "skip-incomplete", false, "leave out the rows without a sender, a receiver or an amount")
	flags.BoolVar(&options.SkipInexact, "skip-inexact", false, "leave out the rows whose amount has more decimals than the minor unit")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		options.ExportPath = arguments[0]
		stem := strings.TrimSuffix(options.ExportPath, filepath.Ext(options.ExportPath))
		options.TracePath, options.BalancesPath = cmp.Or(options.TracePath, stem+".trace.csv"), cmp.Or(options.BalancesPath, stem+".balances.csv")
		if flags.Changed("decimals") {
			options.Decimals = decimals
		}
		if flags.Changed("scale") {
			options.Scale = scale
		}
		if encodingName != "" {
			if options.Encoding, err = htmlindex.Get(encodingName); err != nil {
				return newUsageError("--encoding %q must be a character set such as windows-1252 or shift_jis", encodingName)
			}
		}
		if timeZone != "" {
			if options.Location, err = time.LoadLocation(timeZone); err != nil {
				return newUsageError("--time-zone: %w", err)
			}
		}
		if err := options.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		options.ReportProgress = app.reportProgress
		return app.runOnDirectory(command, 0, func(ctx context.Context, network *apply.Executor) error {
			return customers.Update(ctx, network.GetDirectory(), func(mapping *customers.Mapping) error {
				if err := limitNewCustomers(network, mapping); err != nil {
					return err
				} else if mapping.AccountCount > 0 {
					excludeUsedAccounts(ctx, network, mapping)
				}
				summary, err := trace.Import(ctx, options, mapping)
				if err == nil && mapping.AccountCount > 0 {
					err = exchangeCustomerAccounts(ctx, network, mapping.ListAccounts())
				}
				if err != nil {
					return err
				}
				return app.printResult(summary, formatImportSummary(summary, mapping.AccountCount > 0))
			})
		})
	}
	return command
}

// limitNewCustomers tells mapping which accounts the network has, if it exists. A network with
// individual opening balances and no names has customers whose accounts an import cannot know.
func limitNewCustomers(network *apply.Executor, mapping *customers.Mapping) (err error) {
	if mapping.ClientAccounts, err = network.GetClientAccounts(); errors.Is(err, spec.ErrNoNetwork) {
		return nil
	} else if err != nil {
		return err
	}
	balances, err := network.GetOpeningBalances()
	if err != nil {
		return err
	}
	mapping.AccountCount = len(balances)
	isIndividual := hasOwnBalances(balances)
	if isIndividual && (len(mapping.Names) == 0 || mapping.LacksOpeningNames) {
		return fmt.Errorf("the network has opening balances for customers, but %s lacks their names; "+
			"run `snownet up --balances FILE` with the columns account,balance,name, copy the other operator's %s, or pass another --dir", mapping.Path, customers.FileName)
	}
	mapping.IsTaken = func(account uint32) (bool, error) {
		return isIndividual && int(account) < len(balances) && balances[account] > 0, nil
	}
	return nil
}

// excludeUsedAccounts extends mapping.IsTaken by the accounts whose keys were replaced. If customers have their own
// opening balances, it also adds those that have been funded since. It asks the network only for a new customer.
func excludeUsedAccounts(ctx context.Context, network *apply.Executor, mapping *customers.Mapping) {
	listUsedAccounts := sync.OnceValues(func() (accountset.Set, error) {
		ledger, err := ledgerclient.New(network)
		if err != nil {
			return nil, err
		}
		replaced, err := ledger.ListReplacedAccounts(ctx)
		if err != nil {
			return nil, err
		}
		openingBalances, err := network.GetOpeningBalances()
		if err != nil || !hasOwnBalances(openingBalances) || len(mapping.Names) >= mapping.AccountCount {
			return replaced, err
		}
		funded, err := ledger.ListFundedAccounts(ctx, accountset.Range{First: uint32(len(mapping.Names)), Last: uint32(mapping.AccountCount - 1)})
		return replaced.Union(funded), err
	})
	hasOpeningBalance := mapping.IsTaken
	mapping.IsTaken = func(account uint32) (bool, error) {
		used, err := listUsedAccounts()
		if err != nil {
			return false, fmt.Errorf("a new customer needs an unused account, which only a running network can tell: %w", err)
		} else if used.Contains(account) {
			return true, nil
		}
		return hasOpeningBalance(account)
	}
}

func hasOwnBalances(openingBalances []uint64) bool {
	return slices.ContainsFunc(openingBalances, func(balance uint64) bool { return balance != openingBalances[0] })
}

// exchangeCustomerAccounts keeps the generated load of every operator off named, and this directory's off theirs.
func exchangeCustomerAccounts(ctx context.Context, network *apply.Executor, named accountset.Set) error {
	ledger, err := ledgerclient.New(network)
	if err == nil {
		_, err = ledger.ExchangeCustomerAccounts(ctx, named)
	}
	return err
}

func formatImportSummary(summary trace.ImportSummary, hasNetwork bool) string {
	span := fmt.Sprintf("over %s", time.Duration(summary.DurationMs*float64(time.Millisecond)).Round(time.Millisecond))
	if !summary.HasTimes {
		span = "without times (to use a timestamp column, pass --time-column)"
	}
	text := fmt.Sprintf("%d transfers between %d accounts, %d of them new, %s\namounts have %d decimals and add up to %d minor units\n",
		summary.RowCount, summary.AccountCount, summary.NewCustomerCount, span, summary.Decimals, summary.TotalAmount)
	if summary.Layout != "" {
		text += fmt.Sprintf("read as %s: %s\n", summary.Layout, summary.Note)
	}
	for _, option := range slices.Sorted(maps.Keys(summary.SkippedCounts)) {
		text += fmt.Sprintf("%d rows were left out by %s\n", summary.SkippedCounts[option], option)
	}
	if text += "next: "; !hasNetwork {
		text += fmt.Sprintf("snownet up --balances %q && ", summary.BalancesPath)
	}
	return text + fmt.Sprintf("snownet replay %q\n", summary.TracePath)
}

// createWithBalances creates the network, or checks the existing one, with the opening balances in
// the file of --balances, if that is given. It adds the file's customers to the directory's mapping, and leaves accounts for later ones.
func createWithBalances(ctx context.Context, command *cobra.Command, network *apply.Executor, options cluster.UpOptions) error {
	path := command.Flags().Lookup("balances").Value.String()
	if path == "" {
		return nil
	}
	return customers.Update(ctx, network.GetDirectory(), func(mapping *customers.Mapping) (err error) {
		mapping.ClientAccounts, mapping.LacksOpeningNames = options.ClientAccounts, false
		accounts, err := trace.ReadOpeningBalances(path, mapping)
		if err != nil {
			return newUsageError("--balances: %w", err)
		}
		options.Balances, options.PublicKeys = accounts.Balances, accounts.PublicKeys
		if count := len(mapping.Names); count > 0 && options.AccountCount == 0 && network.CheckExists() != nil {
			options.AccountCount = max(len(options.Balances), customers.AddSpareAccounts(count, cluster.DefaultAccountCount))
		}
		if err := cluster.Create(ctx, network, options); err != nil || len(mapping.Names) == 0 {
			return err
		}
		if err := mapping.Save(); err != nil {
			return err
		}
		return exchangeCustomerAccounts(ctx, network, mapping.ListAccounts())
	})
}
