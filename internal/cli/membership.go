package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/cluster"
)

// membershipTimeout allows for an archive's history to be copied, and for large roster changes.
const membershipTimeout = 15 * time.Minute

func newAddCommand(app *application) *cobra.Command {
	var options cluster.AddOptions
	command := &cobra.Command{
		Use:   "add",
		Short: "Add fresh nodes, and wait until they vote and serve",
		Long: `Creates nodes that sync from a snapshot and recent history, and then join the roster. After an
interruption, the same command takes over the unfinished nodes instead of creating more.`,
		Example: `  snownet add
  snownet add --count 20 --site site1
  snownet add --archive --release v2 --snapshot state.snapshot`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := refuseZeroFlags(command, "count", "site", "release", "snapshot", "partition-of"); err != nil {
				return err
			}
			return app.runOnNodes(command, membershipTimeout, func(ctx context.Context, network *cluster.Network) ([]string, error) {
				return network.Add(ctx, options)
			})
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.Count, "count", 1, "number of nodes")
	flags.StringVar(&options.Site, "site", "", "site of the nodes (default: spread evenly)")
	flags.BoolVar(&options.Archive, "archive", false, "backfill and keep all history")
	flags.StringVar(&options.Release, "release", "", "release to run (default: the one that most nodes run)")
	flags.StringVar(&options.SnapshotFile, "snapshot", "", "`file` from 'snownet snapshot save', instead of a download")
	flags.StringVar(&options.PartitionOf, "partition-of", "", "put the nodes on this `node`'s side of the current partitions")
	flags.BoolVar(&options.NoWait, "no-wait", false, "return once the processes have started")
	return command
}

func newDrainCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "drain SELECTOR",
		Short: "Remove nodes from the network without losing a transfer",
		Long: `Makes nodes stop taking clients, finish their pending transfers, leave the roster and exit. An
archive node first hands its role and history to another node. A drain that would cost the quorum
is refused.`,
		Example: `  snownet drain n3 n4
  snownet drain --site site2 --count 5`,
	}
	setSelectorRun(command, func(selector cluster.Selector) error {
		return app.runOnNodes(command, membershipTimeout, func(ctx context.Context, network *cluster.Network) ([]string, error) {
			return network.Drain(ctx, selector)
		})
	})
	return command
}

func newRestartCommand(app *application) *cobra.Command {
	var options cluster.RestartOptions
	command := &cobra.Command{
		Use:   "restart SELECTOR",
		Short: "Restart, upgrade or roll back nodes, one batch at a time",
		Long: `Restarts nodes gracefully. A batch begins only if the other nodes are a quorum, and ends when its
nodes vote and serve again. An upgrade stops by itself if an upgraded node diverges, and skips the
nodes that already run the release, so it can be run again after an interruption.`,
		Example: `  snownet restart n3
  snownet restart --all --to-release v2
  snownet restart --release v2 --to-release default --resync`,
	}
	flags := command.Flags()
	flags.StringVar(&options.Release, "to-release", "", "restart into this release")
	flags.IntVar(&options.BatchSize, "batch", 0, "nodes that are down at once (default: 10% of the network)")
	flags.BoolVar(&options.Force, "force", false, "skip the health checks")
	flags.BoolVar(&options.Resync, "resync", false, "delete each node's chain data, so that it syncs from its peers")
	setSelectorRun(command, func(selector cluster.Selector) error {
		options.Selector = selector
		if err := refuseZeroFlags(command, "to-release", "batch"); err != nil {
			return err
		}
		return app.runOnNodes(command, time.Hour, func(ctx context.Context, network *cluster.Network) ([]string, error) {
			return network.Restart(ctx, options)
		})
	})
	return command
}

func newChurnCommand(app *application) *cobra.Command {
	var options cluster.ChurnOptions
	command := &cobra.Command{
		Use:   "churn",
		Short: "Join, drain, restart and crash nodes continuously",
		Long: `Begins random actions at a fixed rate, keeps the network near its present size, and deletes the
data of the nodes that it drains. At the end, or on an interrupt, it finishes the actions in
progress. The exit status is 1 if an action failed.`,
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
		return app.runOnNetwork(command, 0, func(ctx context.Context, network *cluster.Network) error {
			options.Seed = getSeed()
			report, err := network.Churn(ctx, options)
			if report == nil {
				return err
			}
			return errors.Join(err, app.printResult(report, fmt.Sprintf(
				"%s (%.2f actions/s); %d skipped to stay within --max-down; %d failed\n",
				report.FormatCompleted(), report.ActionsPerSecond, report.Skipped, len(report.Failures))))
		})
	}
	return command
}
