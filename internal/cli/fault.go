package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
)

func newFaultCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "fault",
		Short: "Pause, kill, wipe or partition nodes, and undo that",
		Example: `  snownet fault pause --fraction 0.2 --for 30s
  snownet fault kill n3 && snownet fault start n3
  snownet fault partition --site site2 && snownet fault heal`,
	}
	command.AddCommand(
		newFaultActionCommand(app, host.Pause, "Freeze nodes with SIGSTOP", "--fraction 0.2 --for 30s"),
		newFaultActionCommand(app, host.Resume, "Continue paused nodes", "--all"),
		newFaultActionCommand(app, host.Kill, "Kill nodes with SIGKILL", "n3 n4 --for 10s"),
		newFaultActionCommand(app, host.Start, "Start stopped nodes, and wait until their APIs answer", "--health stopped"),
		newFaultActionCommand(app, host.Wipe, "Kill nodes and delete their keys and chain data", "n3 --for 1s"),
		newFaultActionCommand(app, host.Partition, "Cut nodes off from all other nodes, but not from clients", "--site site2 --for 1m"),
		newFaultActionCommand(app, host.Heal, "End the partitions of the selected nodes, or of all", "--site site2"),
	)
	return command
}

func newFaultActionCommand(app *application, action host.Action, summary, exampleArguments string) *cobra.Command {
	options := cluster.FaultOptions{Action: action}
	command := &cobra.Command{
		Use: string(action) + " SELECTOR", Short: summary, Long: summary + ".",
		Example: "  snownet fault " + string(action) + " " + exampleArguments,
	}
	if cluster.CanUndoFault(action) {
		command.Flags().DurationVar(&options.Duration, "for", 0, "wait this long, then undo the fault; an interrupt undoes it early")
	}
	setSelectorRun(command, func(selector cluster.Selector) error {
		options.Selector = selector
		return app.runOnNodes(command, max(0, options.Duration)+2*time.Minute, func(ctx context.Context, network *cluster.Network) ([]string, error) {
			return network.Fault(ctx, options)
		})
	})
	return command
}
