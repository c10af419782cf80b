package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/load/benchmark"
	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
)

func newBenchmarkCommand(app *application) *cobra.Command {
	options := benchmark.Options{ReportProgress: app.reportProgress}
	command := &cobra.Command{
		Use:   "benchmark",
		Short: "Find the highest rate that keeps a p99, and name the bottleneck",
		Long: `Send generated load at rising rates, bisect between the highest that keeps --max-p99 and the lowest
that does not, and confirm the result with a probe that lasts three times as long. It overloads the network.`,
		Example: `  snownet benchmark --max-p99 1s
  snownet benchmark --from-sites --senders uniform --start-rate 20000`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.DurationVar(&options.Load.MaxP99, "max-p99", benchmark.DefaultMaxP99, "limit on the p99 of conflict-free transfers and of conflict groups")
	flags.Float64Var(&options.Load.Rate, "start-rate", benchmark.DefaultStartRate, "transfers a second in the first probe")
	flags.DurationVar(&options.Load.Duration, "probe-duration", benchmark.DefaultProbeDuration, "length of one probe")
	flags.Float64Var(&options.Load.DoubleSpend, "double-spend", replay.DefaultDoubleSpend, "conflict groups per transfer")
	flags.BoolVar(&options.Load.FromSites, "from-sites", false, "send from an agent in every site")
	addSendersFlag(command, &options.Load.Senders)

	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := refuseZeroFlags(command, "max-p99", "senders"); err != nil {
			return err
		} else if err := options.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		return app.runOnNetwork(command, 0, func(ctx context.Context, network *apply.Executor) error {
			if err := network.RecordEvent(events.Event{Action: events.Command}); err != nil {
				return err
			}
			options.RunReplay = func(ctx context.Context, load replay.Options) (*replay.Summary, error) {
				return replay.Run(ctx, network, load)
			}
			options.ListStatuses = func(ctx context.Context) ([]inventory.NodeStatus, error) {
				report, err := network.GetStatus(ctx, plan.Selector{})
				if err != nil {
					return nil, err
				}
				return report.Nodes, nil
			}
			result, err := benchmark.Run(ctx, options)
			if len(result.Probes) == 0 {
				return err
			}
			return errors.Join(err, app.printResult(result, result.Format()))
		})
	}
	return command
}
