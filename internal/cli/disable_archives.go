package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
)

func newDisableArchivesCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "disable-archives",
		Short: "Confirm that an upgraded network has no archive node",
		Long: `A network that release 1, 2 or 3 created with --archive 0 may have an evicted archive node that was started
by hand, and that no other node remembers. So three nodes keep each block. After this command the nodes
discard the blocks beyond their retention, which cannot be undone. It is refused if an archive node is known.`,
		Example: "  snownet disable-archives",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.runOnNetwork(command, time.Minute, func(ctx context.Context, network *apply.Executor) error {
				if err := cluster.DisableArchives(ctx, network); err != nil {
					return err
				}
				return app.printResult(map[string]any{"disabled": true}, "the nodes now discard the blocks beyond their retention\n")
			})
		},
	}
}
