package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/cleanup"
	"rowena.example/snownet/internal/verify/conformance"
	"rowena.example/snownet/internal/verify/finding"
)

const (
	defaultCheckTimeout = 10 * time.Minute
	checkCleanupTimeout = 10 * time.Second
)

func newCheckCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "check [SELECTOR]",
		Short: "Run the conformance checks of the ledger and the API against live nodes",
		Long: `Sends valid and invalid requests, at the boundaries of what the API documents, to one node of each
release, or to every selected node. It takes about 3 s a node, and moves money only between spare
accounts, whose balances it restores. The exit status is 1 if an answer is wrong, and 3 if a node
stopped serving during the checks.`,
		Example: `  snownet check
  snownet check --release candidate --count 3`,
	}
	setSelectorRun(command, func(selector plan.Selector) error {
		network, err := app.openNetwork()
		if err != nil {
			return newUncheckedError("%w", err)
		}
		ctx, cancel := app.applyTimeout(command, defaultCheckTimeout)
		defer cancel()
		return runConformanceChecks(ctx, app, network, selector)
	})
	return command
}

// selectCheckedNodes returns one node of each release, also of a release none of whose nodes answers,
// or nothing if no node answers.
func selectCheckedNodes(nodes []inventory.NodeStatus) []inventory.NodeStatus {
	selected := conformance.SelectByRelease(nodes)
	for _, node := range nodes {
		if len(selected) > 0 && node.Release != "" && !slices.ContainsFunc(selected, func(other inventory.NodeStatus) bool { return other.Release == node.Release }) {
			selected = append(selected, node)
		}
	}
	return selected
}

// listUnconfirmedReleases returns the releases that no node reports, if a node on an unreachable host may run them.
func listUnconfirmedReleases(nodes []inventory.NodeStatus, releases []observe.ReleaseSummary) (names []string) {
	for _, release := range releases {
		if slices.ContainsFunc(nodes, isOnDeadHost) && !slices.ContainsFunc(nodes, func(node inventory.NodeStatus) bool { return node.Release == release.Name }) {
			names = append(names, release.Name)
		}
	}
	return names
}

func isOnDeadHost(node inventory.NodeStatus) bool { return node.HostUnreachable && node.Detail == nil }

func runConformanceChecks(ctx context.Context, app *application, network *apply.Executor, selector plan.Selector) error {
	statuses, err := network.GetStatus(ctx, selector)
	if _, isOptionError := errors.AsType[plan.OptionError](err); isOptionError {
		return err
	} else if err != nil {
		return newUncheckedError("%w", err)
	}
	nodes := slices.DeleteFunc(statuses.Nodes, func(status inventory.NodeStatus) bool { return !status.IsPresent() })
	var unconfirmedReleases []string
	if selector.IsEmpty() {
		if slices.ContainsFunc(nodes, isOnDeadHost) {
			releases, err := network.ListReleases(ctx)
			if err != nil {
				return newUncheckedError("%w", err)
			}
			unconfirmedReleases = listUnconfirmedReleases(nodes, releases)
		}
		nodes = selectCheckedNodes(nodes)
	}
	if len(nodes) == 0 {
		return newUncheckedError("no node answers: run 'snownet up'")
	}
	suite, err := conformance.Open(ctx, network, nil)
	if err != nil {
		return newUncheckedError("%w", err)
	}
	report := suite.CheckNodes(ctx, nodes)
	defer cleanup.Begin(ctx)()
	cleanupCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), checkCleanupTimeout)
	defer cancel()
	if err := suite.Close(cleanupCtx); err != nil {
		app.reportProgress("%v; the next command that uses the account completes them", err)
	}
	isIncomplete := report.Verdict == finding.Pass && len(unconfirmedReleases) > 0
	if isIncomplete {
		report.Verdict = finding.Unchecked
	}
	if err := app.printResult(report, report.Format()); err != nil {
		return err
	}
	if isIncomplete {
		return newUncheckedError("nodes on an unreachable host may run release %s, which was not checked: start that host, or select the nodes to check", inventory.FormatNames(unconfirmedReleases))
	}
	if report.Verdict == finding.Unchecked {
		return getVerdictError(report.Verdict, "some checks got no answer")
	}
	return getVerdictError(report.Verdict, "a node gave a wrong answer")
}
