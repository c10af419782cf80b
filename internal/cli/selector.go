package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/cluster"
)

const selectorHelp = `
A SELECTOR is node names (n0 n17) or --all, --site, --host, --health and --release, which
intersect. --fraction or --count then draws among the nodes that the action applies to.`

// addSelectorFlags returns a function that builds the selector from the flags and the node names.
func addSelectorFlags(command *cobra.Command) func(names []string) (cluster.Selector, error) {
	var selector cluster.Selector
	flags := command.Flags()
	flags.BoolVar(&selector.All, "all", false, "select all nodes")
	flags.StringVar(&selector.Site, "site", "", "select the nodes of this site")
	flags.StringVar(&selector.Host, "host", "", "select the nodes of this host, or of a comma-separated list of hosts")
	flags.StringVar(&selector.Health, "health", "", "select the nodes with this health: "+strings.Join(cluster.HealthValues, ", "))
	flags.StringVar(&selector.Release, "release", "", "select the nodes that run this release")
	flags.Float64Var(&selector.Fraction, "fraction", 0, "draw this share of the selected nodes, rounded down")
	flags.IntVar(&selector.Count, "count", 0, "draw this many of the selected nodes")
	getSeed := addSeedFlag(command)
	command.Long = strings.TrimSpace(command.Long + "\n" + selectorHelp)
	return func(names []string) (cluster.Selector, error) {
		selector.Names, selector.Seed = names, getSeed()
		return selector, refuseZeroFlags(command, "site", "host", "health", "release", "fraction", "count")
	}
}
