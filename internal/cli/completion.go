package cli

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
)

// completionTimeout bounds the time for which a shell waits on hosts.
const completionTimeout = time.Second

// registerCompletions makes the shell complete node, site, host and release names from the network
// in --dir, for command and its subcommands. Without a network, they have no candidates.
func registerCompletions(app *application, command *cobra.Command) {
	completeReleases := app.completeFromNetwork(func(ctx context.Context, network *apply.Executor) (names []string) {
		releases, _ := network.ListReleases(ctx)
		for _, release := range releases {
			names = append(names, release.Name)
		}
		return names
	})
	for name, complete := range map[string]cobra.CompletionFunc{
		"dir":        cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs),
		"health":     cobra.FixedCompletions(plan.HealthValues, cobra.ShellCompDirectiveNoFileComp),
		"consensus":  cobra.FixedCompletions([]string{string(chain.Locking)}, cobra.ShellCompDirectiveNoFileComp),
		"site":       app.completeNodeField(func(node inventory.Node) string { return node.Site }),
		"host":       app.completeNodeField(func(node inventory.Node) string { return node.Host }),
		"release":    completeReleases,
		"to-release": completeReleases,
	} {
		// It fails only if the command lacks the flag, or inherits it with its completion.
		_ = command.RegisterFlagCompletionFunc(name, complete)
	}
	if takesSelector := command.Flags().Lookup("health") != nil; takesSelector {
		command.ValidArgsFunction = app.completeNodeField(func(node inventory.Node) string { return node.Name })
	}
	for _, subcommand := range command.Commands() {
		registerCompletions(app, subcommand)
	}
}

func (a *application) completeNodeField(getField func(inventory.Node) string) cobra.CompletionFunc {
	return a.completeFromNetwork(func(_ context.Context, network *apply.Executor) (values []string) {
		nodes, _ := network.ListNodes()
		for _, node := range nodes {
			values = append(values, getField(node))
		}
		return values
	})
}

func (a *application) completeFromNetwork(listCandidates func(context.Context, *apply.Executor) []string) cobra.CompletionFunc {
	return func(command *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
		network, err := apply.NewExecutor(a.directory)
		if err != nil {
			return nil, cobra.ShellCompDirectiveError
		}
		ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
		defer cancel()
		return slices.Compact(slices.Sorted(slices.Values(listCandidates(ctx, network)))), cobra.ShellCompDirectiveNoFileComp
	}
}
