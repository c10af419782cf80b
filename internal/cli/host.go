package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
)

func newHostCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "host",
		Short: "List or remove the hosts of a network",
		Example: `  snownet host list
  snownet host remove 10.0.0.7`,
	}
	command.AddCommand(newHostListCommand(app), newHostRemoveCommand(app))
	return command
}

func newHostListCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the hosts, with their agents' versions",
		Example: "  snownet host list",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.runOnNetwork(command, time.Minute, func(ctx context.Context, network *apply.Executor) error {
				hosts, err := network.SummarizeHosts(ctx)
				if err != nil {
					return err
				}
				return app.printResult(map[string]any{"hosts": hosts}, formatHosts(hosts))
			})
		},
	}
}

func formatHosts(hosts []observe.HostSummary) string {
	if len(hosts) == 0 {
		return "the network runs on this machine, without agents\n"
	}
	rows := []string{"ADDRESS\tID\tSITE\tNODES\tAGENT\tSTATE"}
	for _, summary := range hosts {
		state := "up"
		switch {
		case summary.Error != "":
			state = "unreachable: " + strings.Join(strings.Fields(summary.Error), " ")
		case summary.Retiring:
			state = "being removed"
		case summary.LoadOnly:
			state = "load only"
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%d\t%s\t%s",
			summary.Address, cmp.Or(summary.ID, "-"), cmp.Or(summary.Site, "-"), summary.NodeCount, cmp.Or(summary.AgentVersion, "-"), state))
	}
	return alignColumns(rows)
}

func newHostRemoveCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "remove HOST...",
		Short: "Retire hosts, dead or alive, with their validators",
		Long: `Drains the hosts' validators, deletes the network's files on the hosts that answer, and forgets the
hosts. For validators that do not answer, it waits until the network has evicted them. HOST is an
address, with or without its port, or an ID from 'snownet host list'.`,
		Example: "  snownet host remove 10.0.0.7 10.0.0.8:7400",
		Args:    cobra.MinimumNArgs(1),
	}
	force := command.Flags().Bool("force", false, "skip the drain, even if that costs the quorum or the only copy of accepted blocks")
	command.RunE = func(command *cobra.Command, references []string) error {
		return app.runOnNetwork(command, untilNoProgress, func(ctx context.Context, network *apply.Executor) error {
			removed, err := cluster.RemoveHosts(ctx, network, references, *force)
			if err != nil {
				return err
			}
			removed.Nodes = append([]string{}, removed.Nodes...)
			return app.printResult(removed, fmt.Sprintf("removed %s, with %s\n", strings.Join(removed.Hosts, " "), inventory.FormatNodeCount(len(removed.Nodes))))
		})
	}
	return command
}
