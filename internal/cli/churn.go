package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
)

func newChurnCommand(app *application) *cobra.Command {
	var options cluster.ChurnOptions
	command := &cobra.Command{
		Use:   "churn",
		Short: "Join, drain, restart and crash nodes continuously",
		Long: `Begins random actions at a fixed rate, keeps the network near its present size, and deletes the
data of the nodes that it drains. At the end, or on an interrupt, it finishes the actions in
progress. The exit status is 1 if an action failed, or if the loss of a host has left one unfinished.`,
		Example: `  snownet churn --duration 30m
  snownet churn --rate 0.2 --max-down 0.05`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.Float64Var(&options.Rate, "rate", cluster.DefaultChurnRate, "actions begun each second")
	flags.Float64Var(&options.MaxDown, "max-down", cluster.DefaultChurnMaxDown, "share of the nodes that may be out of service at once")
	flags.DurationVar(&options.Duration, "duration", 0, "how long to continue (default: until interrupted)")
	getSeed := addSeedFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := refuseZeroFlags(command, "rate", "max-down", "duration"); err != nil {
			return err
		}
		return app.runOnNetwork(command, 0, func(ctx context.Context, network *apply.Executor) error {
			options.Seed = getSeed()
			report, err := cluster.Churn(ctx, network, options)
			if report == nil {
				return err
			}
			return errors.Join(err, app.printResult(report, fmt.Sprintf(
				"%s (%.2f actions/s); %d skipped to stay within --max-down; %d abandoned on dead hosts; %d failed\n",
				report.FormatCompleted(), report.ActionsPerSecond, report.Skipped, report.Abandoned, len(report.Failures))))
		})
	}
	return command
}
