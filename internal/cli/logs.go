package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
)

type logLine struct {
	Node string `json:"node"`
	Line string `json:"line"`
}

func newLogsCommand(app *application) *cobra.Command {
	var options observe.LogOptions
	command := &cobra.Command{
		Use:   "logs SELECTOR",
		Short: "Print the logs of nodes",
		Long:  "Prints the end of each selected node's log and standard error, each line after the node's name.",
		Example: `  snownet logs n0
  snownet logs --health stopped --lines 10
  snownet logs --site site1 --follow`,
	}
	command.Flags().IntVarP(&options.LineCount, "lines", "n", 100, "number of existing lines for each node")
	command.Flags().BoolVarP(&options.Follow, "follow", "f", false, "print new lines until interrupted; with --json, one document a line")
	setSelectorRun(command, func(selector plan.Selector) error {
		options.Selector = selector
		if options.LineCount < 0 {
			return newUsageError("--lines %d must not be negative", options.LineCount)
		}
		return app.runOnNetwork(command, 0, func(ctx context.Context, network *apply.Executor) error {
			collected := []logLine{}
			err := network.ReadLogs(ctx, options, func(name, line string) (err error) {
				switch {
				case !app.json:
					_, err = fmt.Fprintln(app.stdout, name, line)
				case options.Follow:
					err = json.NewEncoder(app.stdout).Encode(logLine{name, line})
				default:
					collected = append(collected, logLine{name, line})
				}
				return err
			})
			if options.Follow || err != nil && len(collected) == 0 {
				return err
			}
			return errors.Join(err, app.printResult(map[string]any{"lines": collected}, ""))
		})
	})
	return command
}
