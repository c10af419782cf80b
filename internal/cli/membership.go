package cli

import (
	"context"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/plan"
)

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
			return app.runOnNodes(command, untilNoProgress, func(ctx context.Context, network *apply.Executor) ([]string, error) {
				return cluster.Add(ctx, network, options)
			})
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.Count, "count", 1, "number of nodes")
	flags.StringVar(&options.Site, "site", "", "site of the nodes (default: spread evenly)")
	flags.BoolVar(&options.Archive, "archive", false, "backfill and keep all history")
	flags.StringVar(&options.Release, "release", "", "release to run (default: that of a rollout in progress, or the one that most nodes run)")
	flags.StringVar(&options.SnapshotFile, "snapshot", "", "`file` from 'snownet snapshot save', instead of a download")
	flags.StringVar(&options.PartitionOf, "partition-of", "", "put the nodes on this `node`'s side of the current partitions")
	flags.BoolVar(&options.NoWait, "no-wait", false, "return once the processes have started")
	return command
}

func newDrainCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "drain SELECTOR",
		Short: "Remove nodes from the network without losing a transfer",
		Long: `Makes nodes stop taking clients, finish their pending transfers, leave the roster and exit. They
leave only when other nodes hold all their blocks, and an archive node first hands over its role.
A drain that would cost the quorum is refused.`,
		Example: `  snownet drain n3 n4
  snownet drain --site site2 --count 5`,
	}
	setSelectorRun(command, func(selector plan.Selector) error {
		return app.runOnNodes(command, untilNoProgress, func(ctx context.Context, network *apply.Executor) ([]string, error) {
			return cluster.Drain(ctx, network, selector)
		})
	})
	return command
}
