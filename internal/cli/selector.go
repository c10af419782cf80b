package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/plan"
)

const selectorHelp = `
A SELECTOR is node names (n0 n17) or --all, --site, --host, --health and --release, which
intersect. --fraction or --count then draws among the nodes that the action applies to.`

// setSelectorRun gives command the selector flags, and makes it call run with the selector that
// they and the node names describe.
func setSelectorRun(command *cobra.Command, run func(plan.Selector) error) {
	var selector plan.Selector
	flags := command.Flags()
	flags.BoolVar(&selector.All, "all", false, "select all nodes")
	flags.StringVar(&selector.Site, "site", "", "select the nodes of this site")
	flags.StringVar(&selector.Host, "host", "", "select the nodes of this host, or of a comma-separated list of hosts")
	flags.StringVar(&selector.Health, "health", "", "select the nodes with this health: "+strings.Join(plan.HealthValues, ", "))
	flags.StringVar(&selector.Release, "release", "", "select the nodes that run this release")
	flags.Float64Var(&selector.Fraction, "fraction", 0, "draw this share of the selected nodes, rounded down")
	flags.IntVar(&selector.Count, "count", 0, "draw this many of the selected nodes")
	getSeed := addSeedFlag(command)
	command.Long = strings.TrimSpace(command.Long + "\n" + selectorHelp)
	command.RunE = func(_ *cobra.Command, names []string) error {
		if err := refuseZeroFlags(command, "site", "host", "health", "release", "fraction", "count"); err != nil {
			return err
		}
		if flags.Changed("seed") && selector.Fraction == 0 && selector.Count == 0 {
			return newUsageError("--seed has no effect without --count or --fraction, since every selected node is taken")
		}
		selector.Names, selector.Seed = names, getSeed()
		return run(selector)
	}
}
