package cli

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/events"
)

func newReplayCommand(app *application) *cobra.Command {
	var options replay.Options
	var startUnixMs int64
	command := &cobra.Command{
		Use:   "replay [TRACE.csv]",
		Short: "Send a generated load or a trace, and measure the answers",
		Long: `Send transfers open loop, with failover between nodes. Latency runs from each transfer's scheduled
time. A trace is CSV with the header time_ms,from,to,amount,nonce; time_ms and nonce are optional.
The exit status is 1 if a transfer stays pending, an answer is wrong or --max-p99 is exceeded.`,
		Example: `  snownet replay --rate 5000 --duration 60s --max-p99 1s --results results.csv
  snownet replay --senders uniform --schedule 0:5s,50000:30s,50000-1000:10s
  snownet replay trace.csv --rate 2000 --manifest trace.manifest
  snownet replay --resume trace.manifest
  snownet replay --from-sites --rate 5000 --duration 3m`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := command.Flags()
	flags.Float64Var(&options.Rate, "rate", 0, "transfers a second; rescales a trace's times (default 1000, or the trace's times)")
	flags.DurationVar(&options.Duration, "duration", 0, "length of the schedule (default 10s, or the whole trace)")
	flags.TextVar(&options.Schedule, "schedule", options.Schedule, "steps and ramps of the rate, as `RATE:DURATION` and FIRST-LAST:DURATION with commas")
	addSendersFlag(command, &options.Senders)
	flags.Float64Var(&options.DoubleSpend, "double-spend", replay.DefaultDoubleSpend, "conflict groups per transfer; a trace gets none unless this is given")
	flags.Float64Var(&options.Recheck, "recheck", 0, "share of the answered transfers to look up and send again; a different answer fails the run")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the generated load (default: a new one)")
	flags.StringVar(&options.ResultsPath, "results", "", "write every transfer's answer to this CSV `file`")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", replay.DefaultDrainTimeout, "how long to wait for answers after the last send")
	flags.IntVar(&options.MaxUnanswered, "max-unanswered", replay.DefaultMaxUnanswered, "transfers in flight at once, about 1.1 KB each; later ones wait")
	flags.DurationVar(&options.MaxP99, "max-p99", 0, "fail if the p99 of conflict-free transfers or of conflict groups exceeds this")
	flags.BoolVar(&options.KeepNonces, "keep-nonces", false, "send a trace's nonces as they are, instead of shifting them to unused ones")
	flags.StringVar(&options.ManifestPath, "manifest", "", "new `file` for the manifest of a trace's replay (default: one in replays/ of --dir)")
	flags.StringVar(&options.ResumePath, "resume", "", "finish the replay that wrote this `manifest`, without paying a row twice")
	flags.BoolVar(&options.Ordered, "ordered", false, "hold each row of a trace until the earlier rows that fund it are answered")
	flags.BoolVar(&options.FromSites, "from-sites", false, "send from an agent in every site")
	flags.Int64Var(&startUnixMs, "start-at", 0, "time zero, in Unix milliseconds")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := refuseZeroFlags(command, "rate", "duration", "max-p99", "max-unanswered", "seed", "manifest", "resume", "senders"); err != nil {
			return err
		}
		// Options reads 0 as "the default", which an explicit 0 on the command line is not.
		if options.DrainTimeout == 0 {
			options.DrainTimeout = time.Nanosecond
		}
		if len(arguments) > 0 {
			if options.TracePath = arguments[0]; options.TracePath == "" {
				return newUsageError("the trace's file name is empty")
			}
		}
		if (options.TracePath != "" || options.ResumePath != "") && !flags.Changed("double-spend") {
			options.DoubleSpend = 0
		}
		if flags.Changed("start-at") {
			options.StartAt = time.UnixMilli(startUnixMs)
		}
		return runReplay(app, command, options)
	}
	return command
}

func addSendersFlag(command *cobra.Command, senders *replay.Senders) {
	command.Flags().StringVar((*string)(senders), "senders", "", "`distribution` of a generated load's accounts: zipf, uniform or moving (default zipf)")
}

func runReplay(app *application, command *cobra.Command, options replay.Options) error {
	if err := options.Validate(); err != nil {
		return newUsageError("%w", err)
	}
	return app.runOnNetwork(command, 0, func(ctx context.Context, network *apply.Executor) error {
		options.ReportProgress = app.reportProgress
		if options.ResumePath == "" {
			options.Seed = cmp.Or(options.Seed, replay.DrawSeed())
			network.Origin.Seed = &options.Seed
		}
		if err := network.RecordEvent(events.Event{Action: events.Command}); err != nil {
			return err
		}
		summary, err := replay.Run(ctx, network, options)
		if summary == nil {
			return err
		}
		if err := errors.Join(err, app.printResult(summary, summary.Format())); err != nil {
			return err
		}
		if err := summary.Check(); err != nil || summary.Unverified == 0 {
			return err
		}
		return newUncheckedError("the nonces of %d rows are used, and no node still stores by which transfers", summary.Unverified)
	})
}
