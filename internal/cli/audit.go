package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/verify/audit"
	"rowena.example/snownet/internal/verify/finding"
)

const defaultAuditTimeout = 30 * time.Minute

func newAuditCommand(app *application) *cobra.Command {
	options := audit.Options{Fees: audit.FeeTable{}}
	var duration time.Duration
	command := &cobra.Command{
		Use:   "audit",
		Short: "Check the nodes' chains and the clients' answers against the five promises",
		Long: `Audit prints pass, fail or unchecked for each promise, with the nodes and heights covered.
It exits 1 on a violation, and 3 if chains could not be compared, recorded answers could not be
checked, or no known fault explains a late or pending transfer. With --follow it also polls every
node and sends probe transfers of amount 0, until SIGINT, SIGTERM or --duration, and then prints
its verdict.`,
		Example: `  snownet audit --results results.csv
  snownet audit --follow --duration 30m`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			switch flags := command.Flags(); {
			case !options.Follow && (flags.Changed("duration") || flags.Changed("probe-rate")):
				return newUsageError("--duration and --probe-rate require --follow")
			case duration < 0:
				return newUsageError("--duration %s must not be negative", duration)
			case !(options.ProbeRate >= 0 && options.ProbeRate <= audit.MaxProbeRate):
				return newUsageError("--probe-rate %g must be 0 to %d", options.ProbeRate, audit.MaxProbeRate)
			}
			return runAudit(app, command, options, duration)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.ResultsFile, "results", "", "check the answers in this results `file` of a replay")
	flags.BoolVar(&options.ReplayAll, "replay-all", false, "replay every stored block, however long the chain is")
	flags.Var(options.Fees, "rules", "the ledger of a later rule version, such as 3:fee=1,fee_basis_points=25,fee_account=0; may be repeated")
	flags.BoolVar(&options.Follow, "follow", false, "keep checking until interrupted")
	flags.DurationVar(&duration, "duration", 0, "stop following after this long (default: --timeout, or no limit)")
	flags.Float64Var(&options.ProbeRate, "probe-rate", audit.DefaultProbeRate, "probe transfers a second while following; 0 sends none")
	return command
}

func runAudit(app *application, command *cobra.Command, options audit.Options, duration time.Duration) error {
	network, err := app.openNetwork()
	if err != nil {
		return newUncheckedError("%w", err)
	}
	defaultTimeout := defaultAuditTimeout
	if options.Follow {
		defaultTimeout = 0
	}
	ctx, cancel := app.applyTimeout(command, defaultTimeout)
	defer cancel()
	if options.Follow {
		if duration > 0 {
			defer time.AfterFunc(duration, cancel).Stop()
		}
		// An interrupt or a timeout ends only the following. The last checks still run.
		options.Stop, ctx = ctx.Done(), context.WithoutCancel(ctx)
	}
	report, err := audit.Run(ctx, network, options)
	if err != nil {
		return newUncheckedError("the audit did not finish: %w", err)
	}
	if err := app.printResult(report, report.Format()); err != nil {
		return err
	}
	return getAuditError(report)
}

// getAuditError returns the error whose exit status stands for the report's verdict.
func getAuditError(report *audit.Report) error {
	if report.Verdict == finding.Unchecked {
		return getVerdictError(report.Verdict, "some evidence is missing: see the lines \"not checked\"")
	}
	return getVerdictError(report.Verdict, "a promise was violated")
}
