package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/storage/objectstore"
)

func newRestartCommand(app *application) *cobra.Command {
	var options plan.RestartOptions
	command := &cobra.Command{
		Use:   "restart SELECTOR",
		Short: "Restart, upgrade or roll back nodes, one batch at a time",
		Long: `Restarts nodes gracefully. A batch begins only if the other nodes are a quorum, and ends when its
nodes vote and serve again. An upgrade stops by itself if an upgraded node diverges, and skips the
nodes that already run the release, so it can be run again after an interruption. With --all,
nodes that join meanwhile get the release too.`,
		Example: `  snownet restart n3
  snownet restart --all --to-release v2
  snownet restart --release v2 --to-release default
  snownet restart --all --retention 2GiB
  snownet restart --all --verify budgeted`,
	}
	flags := command.Flags()
	flags.StringVar(&options.Release, "to-release", "", "restart into this release")
	flags.IntVar(&options.BatchSize, "batch", 0, "nodes that are down at once (default: 15% of the network, down to 10% while others are down, and 15% of the hosts under a high load)")
	flags.BoolVar(&options.Force, "force", false, "skip the health checks; with --resync, this quarantines a forked node's history")
	flags.BoolVar(&options.Resync, "resync", false, "delete each node's key, log and snapshots, so that it syncs from its peers")
	flags.StringVar((*string)(&options.Verify), "verify", "", "with --all, the `mode` of signature checks from now on: shared, all or budgeted")
	retention := flags.String("retention", "", "`size` of the history that the nodes keep from now on; with --all, new nodes too")
	completeStores := addHistoryStoreFlags(command, &options.HistoryStores)
	destroyedStores := flags.StringArray("destroyed-store", nil, "`URL` of a history store whose objects are gone for good; if --history-store names it too, it starts anew")
	setSelectorRun(command, func(selector plan.Selector) error {
		options.Selector = selector
		if err := cmp.Or(refuseZeroFlags(command, "to-release", "batch", "retention", "verify"), completeStores()); err != nil {
			return err
		}
		var err error
		if options.DestroyedStoreURLs, err = objectstore.NormalizeLocations(*destroyedStores); err != nil {
			return newUsageError("--destroyed-store: %w", err)
		}
		if options.RetentionBytes, err = parseRetention(*retention); err != nil {
			return err
		}
		return app.runOnNodes(command, untilNoProgress, func(ctx context.Context, network *apply.Executor) ([]string, error) {
			return cluster.Restart(ctx, network, options)
		})
	})
	return command
}
