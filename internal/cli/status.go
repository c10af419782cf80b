package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
)

const watchInterval = time.Second

func newStatusCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "status [SELECTOR]",
		Short: "Summarize the nodes' health, and name the outliers",
		Long: `Prints a summary, then the nodes that need attention, grouped by cause. With a selector or
--json it lists each node. The exit status is 0 whenever a report is printed.`,
		Example: `  snownet status
  snownet status --all
  snownet status --site site1 --watch
  snownet status --prometheus-targets > targets.json`,
	}
	watch := command.Flags().Bool("watch", false, "print a report every second until interrupted; with --json, one document a line")
	printTargets := command.Flags().Bool("prometheus-targets", false, "print the nodes as a Prometheus file_sd or http_sd document")
	command.MarkFlagsMutuallyExclusive("watch", "prometheus-targets")
	setSelectorRun(command, func(selector plan.Selector) error {
		return app.runOnNetwork(command, 0, func(ctx context.Context, network *apply.Executor) error {
			if *watch {
				return watchStatus(ctx, app, network, selector)
			}
			report, err := network.GetStatus(ctx, selector)
			if err != nil {
				return err
			}
			if *printTargets {
				app.json = true
				return app.printResult(report.ListPrometheusTargets(), "")
			}
			return app.printResult(report, formatReport(report, !selector.IsEmpty()))
		})
	})
	return command
}

func watchStatus(ctx context.Context, app *application, network *apply.Executor, selector plan.Selector) error {
	ticker := time.NewTicker(watchInterval)
	defer ticker.Stop()
	for {
		report, err := network.GetStatus(ctx, selector)
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil:
			return err
		case app.json:
			err = json.NewEncoder(app.stdout).Encode(report)
		default:
			_, err = fmt.Fprintf(app.stdout, "%s %s", time.Now().Format(time.TimeOnly), formatReport(report, !selector.IsEmpty()))
		}
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

// formatReport returns the summary and the outliers, and a table of the nodes if listNodes is set.
func formatReport(report *observe.Report, listNodes bool) string {
	var text strings.Builder
	var healthCounts []string
	for _, health := range plan.HealthValues {
		if count := report.HealthCounts[health]; count > 0 {
			healthCounts = append(healthCounts, fmt.Sprintf("%d %s", count, health))
		}
	}
	fmt.Fprintf(&text, "%s: %s", inventory.FormatNodeCount(len(report.Nodes)), strings.Join(healthCounts, ", "))
	if report.RosterSize > 0 {
		fmt.Fprintf(&text, "; accepted height %d; roster %d", report.AcceptedHeight, report.RosterSize)
	}
	text.WriteString(formatReleaseCounts(report.Nodes) + "\n")
	for _, group := range report.Outliers {
		fmt.Fprintf(&text, "  %s\n", group)
	}
	for _, finding := range report.Findings {
		text.WriteString(finding + "\n")
	}
	if report.Advice != "" {
		text.WriteString(report.Advice + "\n")
	}
	if listNodes {
		rows := []string{"NAME\tSITE\tHOST\tPID\tHEALTH\tHEIGHT\tLAG_MS\tRELEASE\tARCHIVE\tAPI"}
		for _, node := range report.Nodes {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%d\t%s\t%d\t%d\t%s\t%t\t%s",
				node.Name, node.Site, node.Host, node.PID, node.Health, node.AcceptedHeight, node.LagMs, cmp.Or(node.Release, "-"), node.Archive, node.APIURL))
		}
		text.WriteString("\n" + alignColumns(rows))
	}
	return text.String()
}

// formatReleaseCounts returns "" unless the nodes run different releases.
func formatReleaseCounts(nodes []inventory.NodeStatus) string {
	counts := map[string]int{}
	for _, node := range nodes {
		if node.Release != "" && node.State != inventory.Drained {
			counts[node.Release]++
		}
	}
	if len(counts) < 2 {
		return ""
	}
	var parts []string
	for _, release := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d on %s", counts[release], release))
	}
	return "; " + strings.Join(parts, ", ")
}

// alignColumns returns rows of tab-separated cells as a table.
func alignColumns(rows []string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	// A strings.Builder never fails.
	_, _ = fmt.Fprintln(table, strings.Join(rows, "\n"))
	_ = table.Flush()
	return text.String()
}
