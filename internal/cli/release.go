package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/cluster"
)

func newReleaseCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "release",
		Short: "Add and list the binaries that nodes can run",
		Example: `  snownet release add v2 ./snownet-v2
  snownet release list
  snownet restart --all --to-release v2`,
	}
	command.AddCommand(newReleaseAddCommand(app), newReleaseListCommand(app))
	return command
}

func newReleaseAddCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "add NAME BINARY",
		Short: "Copy a snownet binary into --dir as a release",
		Long: `Copies a snownet binary into --dir. Agents accept no programs, so for a network on hosts, run
this command on each host, with the agent's --dir.`,
		Example: `  snownet release add v2 ./snownet-v2
  snownet release add v2 ./snownet-v2 --dir /var/lib/snownet`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.runOnDirectory(command, time.Minute, func(ctx context.Context, network *cluster.Network) error {
				name, binaryPath := arguments[0], arguments[1]
				if err := network.AddRelease(ctx, name, binaryPath); err != nil {
					return err
				}
				return app.printResult(map[string]string{"release": name}, fmt.Sprintf("added release %s\n", name))
			})
		},
	}
}

func newReleaseListCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the releases, and how many nodes run each",
		Example: "  snownet release list --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.runOnDirectory(command, time.Minute, func(ctx context.Context, network *cluster.Network) error {
				releases, err := network.ListReleases(ctx)
				if err != nil {
					return err
				}
				rows := []string{"NAME\tNODES\tSIZE\tADDED\tHOSTS WITHOUT IT"}
				for _, release := range releases {
					rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%s\t%s", release.Name, release.NodeCount, humanize.IBytes(uint64(release.SizeBytes)),
						release.AddedAt.Format(time.DateTime), cluster.FormatNames(release.MissingHosts)))
				}
				return app.printResult(map[string]any{"releases": releases}, alignColumns(rows))
			})
		},
	}
}
