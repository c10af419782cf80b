package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/inventory"
)

const rulesTimeout = time.Minute

func newRulesCommand(app *application) *cobra.Command {
	printRules := func(ctx context.Context, network *apply.Executor) error {
		report, err := cluster.GetRules(ctx, network)
		if err != nil {
			return err
		}
		return app.printResult(report, formatRules(report))
	}
	command := &cobra.Command{
		Use:     "rules",
		Short:   "Show the rule version in force, and how much of the roster can run each",
		Example: "  snownet rules\n  snownet rules activate 3",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.runOnNetwork(command, rulesTimeout, printRules)
		},
	}
	command.AddCommand(&cobra.Command{
		Use:   "activate VERSION",
		Short: "Request a rule version, and wait until it is in force",
		Long: `Puts a request on the chain. The version comes into force as soon as nine tenths of the roster can
run it, even after this command has timed out. The other nodes then stop, and there is no way back.
Requesting the version in force withdraws a request that is still waiting.`,
		Example: "  snownet restart --all --to-release fee && snownet rules activate 3",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			version, err := strconv.ParseUint(arguments[0], 10, 8)
			if err != nil || version == 0 {
				return newUsageError("rule version %q must be a number from 1 to 255", arguments[0])
			}
			return app.runOnNetwork(command, rulesTimeout, func(ctx context.Context, network *apply.Executor) error {
				if err := cluster.ActivateRules(ctx, network, chain.RuleVersion(version)); err != nil {
					return err
				}
				return printRules(ctx, network)
			})
		},
	})
	return command
}

func formatRules(report *cluster.RuleReport) string {
	var text strings.Builder
	fmt.Fprintf(&text, "rule version %d is in force", report.InForce)
	if report.FromHeight > 0 {
		fmt.Fprintf(&text, " from height %d", report.FromHeight)
	}
	if report.Requested > 0 {
		fmt.Fprintf(&text, "; version %d is requested, and comes into force once %d validators can run it", report.Requested, report.RequiredCount)
	}
	for _, support := range report.Support {
		fmt.Fprintf(&text, "\nversion %d: %d of %d validators can run it", support.Version, support.ValidatorCount, report.RosterSize)
	}
	for _, highest := range slices.Sorted(maps.Keys(report.NodesByHighest)) {
		if highest < report.Highest {
			fmt.Fprintf(&text, "\nstill on a release that ends at version %d: %s", highest, inventory.FormatNames(report.NodesByHighest[highest]))
		}
	}
	return text.String() + "\n"
}
