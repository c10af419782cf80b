package report

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"unicode"
)

// textTable accumulates aligned rows for a terminal.
type textTable struct{ rows []string }

// EscapeControls makes text safe for one line of a terminal. Runs of white space become one space.
func EscapeControls(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) || unicode.Is(unicode.Bidi_Control, character) {
			return unicode.ReplacementChar
		}
		return character
	}, strings.Join(strings.Fields(text), " "))
}

func (t *textTable) appendRow(cells ...string) {
	for index, cell := range cells {
		cells[index] = EscapeControls(cell)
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
			cells := []string{phase.Name, phase.FormatInterval(), formatNumber(float64(phase.LatencyMs.Count))}
			for _, metric := range phaseMetrics {
				cells = append(cells, metric.FormatPhase(phase))
			}
			table.appendRow(cells...)
		}
		table.appendRow()
	}
	for _, check := range r.Checks {
		table.appendRow(string(check.Verdict), string(check.Group), check.Name+": "+check.Detail)
		for _, evidence := range check.Evidence {
			table.appendRow("", "", "- "+evidence)
		}
	}
	for _, note := range r.Notes {
		table.appendRow("note", "", note)
	}
	table.appendRow()
	table.appendRow(strings.ToUpper(string(r.Verdict)) + ": " + r.Name)
	return table.String()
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
		table.appendRow(row.Phase, row.Metric, row.TextA, row.TextB, row.FormatChange(), strings.ToUpper(string(row.Finding)))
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
	table.appendRow(strings.ToUpper(string(c.Verdict)) + ": " + c.GetConclusion())
	return table.String()
}
