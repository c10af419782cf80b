package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/plan"
)

func newFaultCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "fault",
		Short: "Pause, kill, wipe, partition or slow down nodes, and undo that",
		Example: `  snownet fault pause --fraction 0.2 --for 30s
  snownet fault kill n3 && snownet fault start n3
  snownet fault partition --site site2 && snownet fault heal
  snownet fault slow n0 --delay 200ms --loss 0.1 --for 1m`,
	}
	command.AddCommand(
		newFaultActionCommand(app, host.Pause, "Freeze nodes with SIGSTOP", "--fraction 0.2 --for 30s"),
		newFaultActionCommand(app, host.Resume, "Continue paused nodes", "--all"),
		newFaultActionCommand(app, host.Kill, "Kill nodes with SIGKILL", "n3 n4 --for 10s"),
		newFaultActionCommand(app, host.Start, "Start stopped nodes, and wait until their APIs answer", "--health stopped"),
		newFaultActionCommand(app, host.Wipe, "Kill nodes and delete their keys and chain data", "n3 --for 1s"),
		newPartitionCommand(app),
		newSlowCommand(app),
		newFaultActionCommand(app, host.Heal, "End the partitions and slow links of the selected nodes, or of all", "--site site2"),
	)
	return command
}

func newFaultActionCommand(app *application, action host.Action, summary, exampleArguments string) *cobra.Command {
	command := &cobra.Command{
		Use: string(action) + " SELECTOR", Short: summary, Long: summary + ".",
		Example: "  snownet fault " + string(action) + " " + exampleArguments,
	}
	return setFaultRun(app, command, action, func(*cluster.FaultOptions) error { return nil })
}

func newPartitionCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "partition SELECTOR", Short: "Cut nodes off from other nodes, but not from clients",
		Long: `Cuts the selected nodes off from all other nodes, but not from clients. --from and --from-site limit
the cut to some peers, and --one-way to one direction.`,
		Example: `  snownet fault partition --site site2 --for 1m
  snownet fault partition n0 --from-site site1
  snownet fault partition n3 --one-way outbound`,
	}
	cut := nodeconfig.LinkFault{IsCut: true}
	flags := command.Flags()
	flags.StringSliceVar(&cut.Peers, "from", nil, "cut only the traffic with these comma-separated `nodes`")
	flags.StringSliceVar(&cut.Sites, "from-site", nil, "cut only the traffic with these comma-separated `sites`")
	flags.StringVar((*string)(&cut.Direction), "one-way", "", "cut only this `direction` of the selected nodes' traffic: inbound or outbound")
	return setFaultRun(app, command, host.Partition, func(options *cluster.FaultOptions) error {
		if flags.Changed("from") && len(cut.Peers) == 0 || flags.Changed("from-site") && len(cut.Sites) == 0 || flags.Changed("one-way") && cut.Direction == "" {
			return newUsageError("--from, --from-site and --one-way must not be empty")
		}
		if len(cut.Peers)+len(cut.Sites) > 0 || cut.Direction != "" {
			options.Action, options.LinkFault = host.Degrade, cut
		}
		return nil
	})
}

func newSlowCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "slow SELECTOR", Short: "Delay, drop or throttle the peer traffic of nodes",
		Long: `Degrades the selected nodes' traffic with all peers, in each direction, until 'snownet fault heal'.
Traffic with clients is not affected.`,
		Example: "  snownet fault slow n0 --delay 200ms --loss 0.1 --rate 10 --for 1m",
	}
	delay := command.Flags().Duration("delay", 0, "added to each direction, so twice to a round trip")
	loss := command.Flags().Float64("loss", 0, "`fraction` of the packets that are lost in each direction")
	rate := command.Flags().Float64("rate", 0, "limit of each direction, in `Mbit/s`")
	return setFaultRun(app, command, host.Degrade, func(options *cluster.FaultOptions) error {
		options.LinkFault = nodeconfig.LinkFault{DelayMs: float64(*delay) / float64(time.Millisecond), Loss: *loss, RateMbit: *rate}
		return refuseZeroFlags(command, "rate")
	})
}

// setFaultRun makes command apply action to a selector. applyFlags completes the options.
func setFaultRun(app *application, command *cobra.Command, action host.Action, applyFlags func(*cluster.FaultOptions) error) *cobra.Command {
	options := cluster.FaultOptions{Action: action}
	if cluster.CanUndoFault(action) {
		command.Flags().DurationVar(&options.Duration, "for", 0, "wait this long, then undo the fault; an interrupt undoes it early")
	}
	setSelectorRun(command, func(selector plan.Selector) error {
		options.Selector = selector
		if err := applyFlags(&options); err != nil {
			return err
		}
		return app.runOnNodes(command, max(0, options.Duration)+2*time.Minute, func(ctx context.Context, network *apply.Executor) ([]string, error) {
			return cluster.Fault(ctx, network, options)
		})
	})
	return command
}
