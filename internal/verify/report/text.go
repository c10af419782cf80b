package report

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"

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
	for _, check := range r.Checks {
		table.appendRow(check.Verdict.String(), string(check.Group), check.Name+": "+check.Detail)
		for _, found := range check.Findings {
			table.appendRow("", "", "- "+r.FormatFinding(found))
		}
	}
	for _, release := range r.listExercisesByRelease() {
		done, omitted := release.listNames(true), release.listNames(false)
		table.appendRow("exercised", release.Name, cmp.Or(done, "nothing")+"; not exercised: "+cmp.Or(omitted, "nothing"))
	}
	for _, note := range r.Notes {
		table.appendRow("note", "", note)
	}
	table.appendRow()
	table.appendRow(strings.ToUpper(r.Verdict.String()) + ": " + r.Name)
	for _, problem := range r.SummarizeProblems() {
		table.appendRow(fmt.Sprintf("%s \"%s\": %s", problem.Verdict, problem.Name, r.FormatFinding(problem.First)))
	}
	return table.String()
}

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
