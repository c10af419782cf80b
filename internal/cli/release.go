package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/inventory"
)

func newReleaseCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "release",
		Short: "Add, push, list and remove the binaries that nodes can run",
		Example: `  snownet release add v2 ./snownet-v2
  snownet release list
  snownet restart --all --to-release v2`,
	}
	command.AddCommand(newReleaseAddCommand(app), newReleaseKeygenCommand(app), newReleasePushCommand(app), newReleaseListCommand(app), newReleaseRemoveCommand(app))
	return command
}

func newReleaseAddCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "add NAME BINARY",
		Short: "Copy a snownet binary into --dir as a release",
		Long: `Copies a snownet binary into --dir. For a network on hosts, run this command on each host with
the agent's --dir, or use 'snownet release push'.`,
		Example: `  snownet release add v2 ./snownet-v2
  snownet release add v2 ./snownet-v2 --dir /var/lib/snownet`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.runOnDirectory(command, time.Minute, func(ctx context.Context, network *apply.Executor) error {
				name, binaryPath := arguments[0], arguments[1]
				isChanged, err := cluster.RegisterRelease(ctx, network, name, binaryPath)
				if err != nil {
					return err
				}
				return app.printResult(map[string]any{"release": name, "changed": isChanged}, fmt.Sprintf("added release %s\n", name))
			})
		},
	}
}

func newReleaseListCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the releases with their SHA-256, and how many nodes run each",
		Example: "  snownet release list --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.runOnDirectory(command, time.Minute, func(ctx context.Context, network *apply.Executor) error {
				releases, err := network.ListReleases(ctx)
				if err != nil {
					return err
				}
				rows := []string{"NAME\tNODES\tSIZE\tADDED\tSHA-256\tPEER PROTOCOL\tHOSTS WITHOUT IT\tHOSTS WITH ANOTHER BINARY"}
				for _, release := range releases {
					rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%s\t%s\t%d\t%s\t%s", release.Name, release.NodeCount, humanize.IBytes(uint64(release.SizeBytes)),
						release.AddedAt.Format(time.DateTime), release.SHA256, release.PeerProtocol,
						inventory.FormatNames(release.MissingHosts), inventory.FormatNames(release.DifferingHosts)))
				}
				return app.printResult(map[string]any{"releases": releases}, alignColumns(rows))
			})
		},
	}
}

func newReleaseRemoveCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "remove NAME",
		Short: "Delete a release that no node uses",
		Long: `Deletes a release from every host of the network. With an agent's --dir, it deletes the release
from that host alone.`,
		Example: `  snownet release remove v1
  snownet release remove v2 --dir /var/lib/snownet`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.runOnDirectory(command, time.Minute, func(ctx context.Context, network *apply.Executor) error {
				name := arguments[0]
				if err := cluster.RemoveRelease(ctx, network, name); err != nil {
					return err
				}
				return app.printResult(map[string]string{"release": name}, fmt.Sprintf("removed release %s\n", name))
			})
		},
	}
}
