package report

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"text/tabwriter"

	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/verify/canary"
	"rowena.example/snownet/internal/verify/finding"
)

// textTable accumulates aligned rows for a terminal.
type textTable struct{ rows []string }

func (t *textTable) appendRow(cells ...string) {
	for index, cell := range cells {
		cells[index] = finding.EscapeControls(cell)
	}
	t.rows = append(t.rows, strings.Join(cells, "\t")+"\n")
}

func (t *textTable) String() string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	// A strings.Builder never fails.
	_, _ = fmt.Fprint(writer, strings.Join(t.rows, ""))
	_ = writer.Flush()
	return text.String()
}

// Format returns the phases, the checks and the verdict as text for a terminal.
func (r *Run) Format() string {
	var table textTable
	if r.Replay != nil {
		header := []string{"PHASE", "TIME", "TRANSFERS"}
		for _, metric := range phaseMetrics {
			header = append(header, strings.ToUpper(metric.Name))
		}
		table.appendRow(header...)
		for _, phase := range r.ListAllPhases() {
			cells := []string{shortenName(phase.Name), phase.FormatInterval(), formatNumber(float64(phase.LatencyMs.Count))}
			for _, metric := range phaseMetrics {
				cells = append(cells, metric.FormatPhase(phase))
			}
			table.appendRow(cells...)
		}
		table.appendRow()
	}
	for _, comparison := range r.ReleaseComparisons {
		appendReleaseComparison(&table, comparison)
	}
	for _, check := range r.Checks {
		table.appendRow(check.Verdict.String(), string(check.Group), strings.TrimSuffix(check.GetHeadline()+": "+check.Detail, ": "))
		for _, found := range check.Findings {
			table.appendRow("", "", "- "+r.FormatFinding(check, found))
		}
	}
	for _, release := range r.listExercisesByRelease() {
		done, omitted := release.listNames(true), release.listNames(false)
		table.appendRow("exercised", release.Name, cmp.Or(done, "nothing")+"; not exercised: "+cmp.Or(omitted, "nothing"))
	}
	if r.WorstPhase != "" {
		table.appendRow("note", "", r.DescribeWorstPhase())
	}
	for _, note := range r.Notes {
		table.appendRow("note", "", note)
	}
	table.appendRow()
	table.appendRow(strings.ToUpper(r.GetOutcome()) + ": " + r.Name)
	for _, problem := range r.SummarizeProblems() {
		table.appendRow(problem.GetHeadline() + ": " + r.FormatFinding(problem.Check, problem.First))
	}
	if r.Verdict != finding.Pass && r.RepeatCommand != "" {
		table.appendRow("repeat: " + r.RepeatCommand)
	}
	if r.KeptDirectory != "" {
		table.appendRow("the network still runs; delete it with: " + r.FormatDeleteCommand())
	}
	return table.String()
}

func appendReleaseComparison(table *textTable, comparison canary.Comparison) {
	table.appendRow(shortenName(comparison.Step)+", with 95% intervals", comparison.Baseline, comparison.Candidate, "CHANGE", "LIMIT")
	for _, metric := range comparison.Metrics {
		table.appendRow(metric.Name, metric.FormatValue(metric.Baseline), metric.FormatValue(metric.Candidate), metric.FormatChange(), metric.FormatLimit())
		for _, function := range metric.Functions {
			table.appendRow("  in "+function.Name, fmt.Sprintf("%.1f %s", function.Baseline, metric.Unit), fmt.Sprintf("%.1f %s", function.Candidate, metric.Unit), metric.FormatIncrease(function), "")
		}
	}
	table.appendRow()
	for _, omission := range comparison.Omissions[:min(len(comparison.Omissions), maxListedOmissionCount)] {
		table.appendRow("omitted", "", omission)
	}
}

// maxListedOmissionCount bounds the omissions in the text. run.json has all.
const maxListedOmissionCount = 10

// releaseExercises has the exercises of one release.
type releaseExercises struct {
	Name      string
	Exercises []Exercise
}

func (r *Run) listExercisesByRelease() (releases []releaseExercises) {
	for _, exercise := range r.Exercises {
		if len(releases) == 0 || releases[len(releases)-1].Name != exercise.Release {
			releases = append(releases, releaseExercises{Name: exercise.Release})
		}
		last := &releases[len(releases)-1]
		last.Exercises = append(last.Exercises, exercise)
	}
	return releases
}

func (e releaseExercises) listNames(isDone bool) string {
	var names []string
	for _, exercise := range e.Exercises {
		if (exercise.Seconds != nil) == isDone {
			names = append(names, exercise.Name)
		}
	}
	return strings.Join(names, ", ")
}

// GetOutcome returns the verdict's name, or "interrupted" if that is the only failure.
func (r *Run) GetOutcome() string {
	if r.IsOnlyInterrupted() {
		return "interrupted"
	}
	return r.Verdict.String()
}

// DescribeWorstPhase returns a sentence about WorstPhase.
func (r *Run) DescribeWorstPhase() string {
	if r.Total.LatencyMs.Max == nil {
		return fmt.Sprintf(`The worst phase is "%s": the first transfer that stayed pending was due in it.`, r.WorstPhase)
	}
	return fmt.Sprintf(`The worst phase is "%s": the slowest transfer (%s) was due in it.`, r.WorstPhase, MaxLatency.FormatPhase(r.Total))
}

// FormatDeleteCommand returns the command that deletes the network in KeptDirectory.
func (r *Run) FormatDeleteCommand() string {
	return FormatCommand("snownet", "down", "--delete", "--dir", r.KeptDirectory)
}

var plainWordPattern = regexp.MustCompile(`^[A-Za-z0-9_./=:+-]+$`)

// FormatCommand quotes words for a POSIX shell.
func FormatCommand(words ...string) string {
	return strings.Join(collections.Map(words, func(word string) string {
		if plainWordPattern.MatchString(word) {
			return word
		}
		return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
	}), " ")
}

// FormatInterval returns the phase's start and end.
func (p Phase) FormatInterval() string {
	return fmt.Sprintf("%.0f-%.0f s", p.BeginSeconds, p.EndSeconds)
}

// Format returns the two runs side by side, as text for a terminal.
func (c *Comparison) Format() string {
	var table textTable
	table.appendRow("PHASE", "METRIC", "A", "B", "CHANGE", "")
	for _, row := range c.Rows {
		table.appendRow(shortenName(row.Phase), row.Metric, row.TextA, row.TextB, row.FormatChange(), strings.ToUpper(string(row.Finding)))
	}
	table.appendRow()
	for _, regression := range c.Regressions {
		table.appendRow("regression: " + regression)
	}
	for _, difference := range c.Differences {
		table.appendRow("not comparable: " + difference)
	}
	for _, note := range c.Notes {
		table.appendRow("note: " + note)
	}
	table.appendRow(strings.ToUpper(c.Verdict.String()) + ": " + c.GetConclusion())
	return table.String()
}
