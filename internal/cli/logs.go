package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
)

func newLogsCommand(app *application) *cobra.Command {
	var options observe.LogOptions
	command := &cobra.Command{
		Use:   "logs SELECTOR",
		Short: "Print the logs of nodes",
		Long:  "Prints the end of each selected node's log and standard error, each line after the node's name.",
		Example: `  snownet logs n0
  snownet logs --health stopped --lines 10
  snownet logs --all --merge --since 2m
  snownet logs --site site1 --follow`,
	}
	command.Flags().IntVarP(&options.LineCount, "lines", "n", 100, "number of existing lines for each node; no limit by default with --since")
	command.Flags().DurationVar(&options.Since, "since", 0, "print only the lines of this long ago or later, those of rotated files included")
	command.Flags().BoolVar(&options.IsMerged, "merge", false, "order the lines of all nodes by time, as their hosts' clocks tell it")
	command.Flags().BoolVarP(&options.Follow, "follow", "f", false, "print new lines until interrupted; with --json, one document a line")
	setSelectorRun(command, func(selector plan.Selector) error {
		options.Selector = selector
		if options.LineCount < 0 {
			return newUsageError("--lines %d must not be negative", options.LineCount)
		}
		if command.Flags().Changed("since") && options.Since < time.Millisecond {
			return newUsageError("--since %s must be at least 1ms", options.Since)
		} else if options.Since > 0 && !command.Flags().Changed("lines") {
			options.LineCount = math.MaxInt32
		}
		return app.runOnNetwork(command, 0, func(ctx context.Context, network *apply.Executor) error {
			collected := []observe.LogLine{}
			err := network.ReadLogs(ctx, options, func(line observe.LogLine) (err error) {
				switch {
				case !app.json:
					_, err = fmt.Fprintln(app.stdout, line.Node, line.Text)
				case options.Follow:
					err = json.NewEncoder(app.stdout).Encode(line)
				default:
					collected = append(collected, line)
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
