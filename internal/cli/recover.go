package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/recovery"
	"rowena.example/snownet/internal/payments/ledger"
)

const recoverTimeout = 15 * time.Minute

func newRecoverCommand(app *application) *cobra.Command {
	var options recovery.Options
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "recover [--destroyed HOST...] [--keep BLOCK_ID]",
		Short: "Restart a chain that has lost the disks of a quorum",
		Long: `Stops every node, extends the surviving chain by the blocks that any other disk or running
validator holds, begins a new epoch whose roster is the survivors, and starts every node on --release.
Transfers that only the lost disks knew are gone, even if clients were told "accepted", so the
command asks first.

The command refuses while the nodes that it cannot stop may be a quorum, since two chains would then
run, and while a disk that it cannot read may hold the only copy of accepted blocks. --destroyed
declares that the named hosts, nodes or keys are lost, and never run again.

It never chooses between chains. Unless the disks prove that they hold one, it lists the branches,
and --keep names the one to continue.

If a quorum's disks are intact, the network is only restarted. If a quorum is serving, nothing changes.`,
		Example: "  snownet recover\n  snownet recover --yes --destroyed 10.0.3.7 10.0.3.8 --release v1",
		Args: func(command *cobra.Command, arguments []string) error {
			if len(options.Destroyed) > 0 {
				return nil
			}
			return cobra.NoArgs(command, arguments)
		},
	}
	command.AddCommand(newRecoveryTipCommand(app), newReplayLogCommand(app))
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "accept the loss without a prompt")
	command.Flags().BoolVar(&options.Force, "force", false, "begin a new epoch even if a quorum's disks are intact")
	command.Flags().StringSliceVar(&options.Destroyed, "destroyed", nil, "`hosts`, nodes, keys or history stores that are lost and never return")
	command.Flags().Func("keep", "the `ID` of the last block of the branch to keep, if the disks hold several", func(text string) error {
		return options.Keep.UnmarshalText([]byte(text))
	})
	command.Flags().BoolVar(&options.TrustSnapshot, "trust-snapshot", false, "begin a new epoch even on a snapshot that the surviving blocks cannot prove")
	command.Flags().StringVar(&options.Release, "release", "", "the correct `release`, which verifies the undecided blocks and runs a new epoch (default: the only one in use)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options.Destroyed = append(options.Destroyed, arguments...)
		return app.runOnNetwork(command, recoverTimeout, func(ctx context.Context, network *apply.Executor) error {
			options.Confirm = func(ctx context.Context, report *recovery.Report) error {
				app.reportProgress("%s", formatRecoveryPlan(report))
				if isConfirmed {
					return nil
				}
				return confirmRecovery(ctx, app)
			}
			report, err := recovery.Recover(ctx, network, options)
			if err != nil {
				return err
			}
			if report.Plan != nil && len(options.Destroyed) > 0 {
				app.reportProgress("'snownet host remove' makes the network forget a destroyed host that was not reinstalled")
			}
			return app.printResult(report, formatRecoveryResult(report))
		})
	}
	return command
}

// newRecoveryTipCommand returns the command with which recover makes the named release verify a chain.
func newRecoveryTipCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use: recovery.TipCommandName, Hidden: true, Args: cobra.NoArgs,
		Short: "Verify a stopped node's chain for another process's recover", Example: "  snownet recover " + recovery.TipCommandName + " --dir /var/lib/snownet < request.json",
		RunE: func(*cobra.Command, []string) error {
			return recovery.ServeTip(app.environment, ledger.DefaultRuleTable(), app.directory, app.stdin, app.stdout)
		},
	}
}

// newReplayLogCommand returns the command with which a host makes a release execute the blocks of a log.
func newReplayLogCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use: host.ReplayLogCommandName, Hidden: true, Args: cobra.NoArgs,
		Short: "Add the blocks of a stopped node's log to its history, for another process", Example: "  snownet recover " + host.ReplayLogCommandName + " --dir /var/lib/snownet < request.json",
		RunE: func(command *cobra.Command, _ []string) error {
			return host.NewLocal(host.Options{RootDirectory: app.directory, Environment: app.environment}).ServeReplayLog(command.Context(), app.stdin, app.stdout)
		},
	}
}

func formatRecoveryResult(report *recovery.Report) string {
	switch {
	case report.Plan == nil:
		return "a quorum is serving, so there is nothing to recover; 'snownet up' starts stopped nodes\n"
	case report.StartsEpoch:
		return fmt.Sprintf("recovered into epoch %d at height %d with %s\n", report.Epoch, report.Height, inventory.FormatNames(report.Survivors))
	}
	return fmt.Sprintf("%d of %d validators have their disks, which is a quorum; restarted the network in epoch %d\n", report.IntactCount, report.RosterSize, report.Epoch)
}

func formatRecoveryPlan(report *recovery.Report) string {
	lines := []string{
		fmt.Sprintf("%d of %d validators have their disks.", report.IntactCount, report.RosterSize),
		fmt.Sprintf("The kept chain, on %s, ends at height %d, and %d locked blocks extend it.", report.Source, report.SurvivingHeight, report.LockedBlockCount),
	}
	if report.InvalidReason != "" {
		lines = append(lines, fmt.Sprintf("Release %s finds the next locked block invalid, so it is left out: %s.", report.Release, report.InvalidReason))
	}
	for _, group := range []struct {
		title string
		names []string
	}{
		{fmt.Sprintf("Roster of epoch %d", report.Epoch), report.Survivors},
		{"Empty or far behind, will rejoin", report.Rejoining},
		{"Not proven to be on that chain; they stay out and keep their blocks, which may be the only copy of acknowledged transfers", report.Forked},
		{"With accepted blocks above a gap that no disk can fill; those blocks move to quarantine/", report.Truncated},
		{"Will move to release " + report.Release, report.Moved},
		{"Unreadable, counted as lost", slices.Sorted(maps.Keys(report.Unreadable))},
	} {
		if len(group.names) > 0 {
			lines = append(lines, fmt.Sprintf("%s: %s", group.title, inventory.FormatNames(group.names)))
		}
	}
	lines = append(lines, fmt.Sprintf("The last kept height is %d. Any transfer above it is gone, even if it was reported accepted.", report.Height-1),
		"Make sure that no validator runs which this directory does not list.")
	return strings.Join(lines, "\n")
}

// confirmRecovery reads the answer from standard input. A read of it cannot be canceled, so after
// ctx ends the reading goroutine lasts until the process exits.
func confirmRecovery(ctx context.Context, app *application) error {
	app.reportProgress("Type 'yes' to continue:")
	answers := make(chan string, 1)
	go func() {
		scanner := bufio.NewScanner(app.stdin)
		scanner.Scan()
		answers <- strings.ToLower(strings.TrimSpace(scanner.Text()))
	}()
	select {
	case answer := <-answers:
		if answer == "yes" || answer == "y" {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("not confirmed, so no chain was changed and the nodes stay stopped: pass --yes, or run 'snownet up'")
}
