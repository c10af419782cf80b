package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/explain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/apply"
)

func newExplainCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "explain [ID]",
		Short: "Show where the time of one transfer or of some blocks went",
		Long: `Shows when a transfer was sent and to whom, its failovers, its block and proposer, each stage's time,
and the faults and roster changes at that moment. With --results alone, it explains the slowest row.
ID is a transfer's ID. With --results it may be the export's payment ID, and without, ACCOUNT:NONCE.

With --heights, it shows when those blocks reached each stage on the validators, and which machines delayed them.`,
		Example: `  snownet explain --results results.csv
  snownet explain --results results.csv --row 1207
  snownet explain 17:4
  snownet explain --heights 1200-1300`,
		Args: cobra.MaximumNArgs(1),
	}
	resultsPath := command.Flags().String("results", "", "results `file` with the client's times")
	rowIndex := command.Flags().Uint64("row", 0, "the row of --results, counted from 0")
	heights := command.Flags().String("heights", "", "explain the blocks at a height or at `FIRST-LAST` instead of a transfer")
	listsNodes := command.Flags().Bool("all-nodes", false, "with --heights and --json, also print each validator's own times")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		hasRow := command.Flags().Changed("row")
		if *heights != "" && *resultsPath == "" && !hasRow && len(arguments) == 0 {
			return explainHeights(app, command, *heights, *listsNodes)
		} else if *heights != "" || *listsNodes {
			return newUsageError("--heights takes no ID, --results or --row, and --all-nodes needs it")
		}
		if *resultsPath == "" && (hasRow || len(arguments) == 0) || hasRow && len(arguments) > 0 {
			return newUsageError("give an ID, or --results with an ID, with --row or alone")
		}
		return app.runOnNetwork(command, 5*time.Minute, func(ctx context.Context, network *apply.Executor) error {
			explainer, err := explain.New(ctx, network)
			if err != nil {
				return err
			}
			var row results.Row
			var explanation *explain.Explanation
			if *resultsPath == "" {
				explanation, err = explainer.ExplainID(ctx, arguments[0])
			} else if row, err = findResultsRow(*resultsPath, arguments, hasRow, *rowIndex); err == nil {
				explanation, err = explainer.ExplainRow(ctx, row)
			}
			if err != nil {
				return err
			}
			return app.printResult(explanation, explanation.Format())
		})
	}
	return command
}

func explainHeights(app *application, command *cobra.Command, text string, listsNodes bool) error {
	heights, err := parseHeights([]string{text})
	if err != nil {
		return newUsageError("%w", err)
	} else if heights[0].Last-heights[0].First >= client.MaxTracedHeights {
		return newUsageError("--heights %s must name at most %d heights", text, client.MaxTracedHeights)
	}
	return app.runOnNetwork(command, 5*time.Minute, func(ctx context.Context, network *apply.Executor) error {
		explainer, err := explain.New(ctx, network)
		if err != nil {
			return err
		}
		report, err := explainer.ExplainHeights(ctx, heights[0].First, heights[0].Last)
		if err != nil {
			return err
		} else if !listsNodes {
			report.Nodes = nil
		}
		return app.printResult(report, report.Format())
	})
}

// findResultsRow returns the slowest of the rows that have the ID in ids, if any, or rowIndex.
func findResultsRow(path string, ids []string, hasRow bool, rowIndex uint64) (results.Row, error) {
	rows, err := explain.FindSlowestRows(path, 1, func(row results.Row) bool {
		return (!hasRow || row.Index == rowIndex) && (len(ids) == 0 || ids[0] == row.ID || ids[0] == row.PaymentID)
	})
	if err != nil {
		return results.Row{}, err
	} else if len(rows) == 0 {
		return results.Row{}, fmt.Errorf("%s has no such row", path)
	}
	return rows[0], nil
}
