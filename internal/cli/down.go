package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
)

func newDownCommand(app *application) *cobra.Command {
	var options cluster.DownOptions
	command := &cobra.Command{
		Use:   "down",
		Short: "Stop all nodes",
		Long:  "Stops all nodes and ends all partitions. 'snownet up' restores the same identities, endpoints and chain.",
		Example: `  snownet down
  snownet down --delete`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Force && !options.Delete {
				return newUsageError("--force has no effect without --delete")
			}
			return app.runOnDirectory(command, 2*time.Minute, func(ctx context.Context, network *apply.Executor) error {
				stopped, err := cluster.Down(ctx, network, options)
				text := "stopped " + inventory.FormatNodeCount(len(stopped)) + "\n"
				switch {
				case errors.Is(err, spec.ErrNoNetwork):
					text = fmt.Sprintf("there is no network in %s\n", network.GetDirectory())
				case errors.Is(err, plan.ErrUnchecked):
					return newUncheckedError("%w", err)
				case err != nil:
					return err
				case options.Delete:
					text += fmt.Sprintf("deleted the network in %s\n", network.GetDirectory())
				}
				return app.printResult(nodesResult{Action: "down", Nodes: append([]string{}, stopped...)}, text)
			})
		},
	}
	command.Flags().BoolVar(&options.Delete, "delete", false, "also delete the chain and the network's other files")
	command.Flags().BoolVar(&options.Force, "force", false, "with --delete, give up the hosts and validators that cannot be reached")
	return command
}
