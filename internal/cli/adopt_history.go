package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/inventory"
)

func newAdoptHistoryCommand(app *application) *cobra.Command {
	var heights inventory.Heights
	command := &cobra.Command{
		Use:   "adopt-history NODE FIRST-LAST",
		Short: "Vouch for old blocks that a node withholds because a later block is lost",
		Long: `Only parent links prove the blocks from before the chain's format switch, so a node withholds those below
a lost block. This command records their IDs on the chain, as NODE stores them, and they are then served.
If NODE has drained, an archive node restarts to take its blocks.
It cannot be undone. Use it only if NODE's history is not from an abandoned run of the network.`,
		Example: "  snownet adopt-history n0 1-4096",
		Args: func(command *cobra.Command, arguments []string) (err error) {
			if err = cobra.ExactArgs(2)(command, arguments); err == nil {
				heights, err = parseHeights(arguments[1:])
			}
			return err
		},
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return app.runOnNetwork(command, 10*time.Minute, func(ctx context.Context, network *apply.Executor) error {
			if err := cluster.AdoptHistory(ctx, network, arguments[0], heights[0]); err != nil {
				return err
			}
			return app.printResult(map[string]any{"node": arguments[0], "adopted": heights}, fmt.Sprintf("the blocks of %s at heights %s are served\n", arguments[0], heights))
		})
	}
	return command
}
