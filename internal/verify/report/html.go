package report

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"errors"
	"fmt"
	"html/template"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/webassets"
	"rowena.example/snownet/internal/verify/finding"
)

// maxListedEventCount bounds the events in a page. run.json has all.
const maxListedEventCount = 1000

var (
	//go:embed page/*.html
	templateFiles embed.FS
	//go:embed page/charts.js
	pageScript string
	//go:embed page/report.css
	pageStylesheet string

	verdictClasses = map[finding.Verdict]string{finding.Pass: "good", finding.Fail: "bad", finding.Unchecked: "warning"}

	templates = template.Must(template.New("").Funcs(template.FuncMap{
		"formatNames":   inventory.FormatNames,
		"formatCount":   func(count int64) string { return formatNumber(float64(count)) },
		"formatNumber":  formatNumber,
		"formatPercent": func(share float64) string { return humanize.FtoaWithDigits(100*share, 2) + "%" },
		"shortenName":   shortenName,
		"formatSeconds": func(seconds *float64) string { return fmt.Sprintf("%.0f s", *seconds) },
		"join":          strings.Join,
		"getOutcomeClass": func(run *Run) string {
			if run.IsOnlyInterrupted() {
				return verdictClasses[finding.Unchecked]
			}
			return verdictClasses[run.Verdict]
		},
		"getVerdictClass": func(verdict finding.Verdict) string { return verdictClasses[verdict] },
	}).ParseFS(templateFiles, "page/*.html"))
)

// ErrRunReport is the cause of the error for a comparison that would replace the report of a run.
var ErrRunReport = errors.New("is the report of a run, and would be overwritten")

// page holds what the templates of both pages share.
type page struct {
	Title      string
	Stylesheet template.CSS
	Script     template.JS
	// ScriptHash lets the page's content security policy permit Script and nothing else.
	ScriptHash string
	License    string
	Charts     chartData
}

func newPage(title string, charts chartData) page {
	script := webassets.ChartScript + "\n" + pageScript
	hash := sha256.Sum256([]byte(script))
	return page{
		Title: title, Charts: charts, License: webassets.ChartLicense,
		Stylesheet: template.CSS(webassets.ChartStylesheet + webassets.BaseStylesheet + pageStylesheet),
		Script:     template.JS(script), ScriptHash: base64.StdEncoding.EncodeToString(hash[:]),
	}
}

// checkSection is one table of checks.
type checkSection struct {
	Title  string
	Checks []Check
}

func (r *Run) listCheckSections() (sections []checkSection) {
	titles := map[Group]string{PromiseGroup: "Promises", ConformanceGroup: "Releases", ComparisonGroup: "Candidate against baseline", LimitGroup: "Limits", StepGroup: "Steps", RunGroup: "Network and load"}
	for _, group := range []Group{PromiseGroup, ConformanceGroup, ComparisonGroup, LimitGroup, StepGroup, RunGroup} {
		if checks := slices.DeleteFunc(slices.Clone(r.Checks), func(check Check) bool { return check.Group != group }); len(checks) > 0 {
			sections = append(sections, checkSection{titles[group], checks})
		}
	}
	return sections
}

func (r *Run) writeHTML(output io.Writer) error {
	return templates.ExecuteTemplate(output, "run.html", struct {
		page
		Run                           *Run
		Sections                      []checkSection
		Releases                      []releaseExercises
		Events                        []Event
		HeadlineMetrics, PhaseMetrics []Metric
	}{
		newPage(r.Name, r.buildCharts()), r, r.listCheckSections(), r.listExercisesByRelease(), r.Events[:min(len(r.Events), maxListedEventCount)],
		[]Metric{P50, P99, MaxLatency, ConflictP99, Throughput}, phaseMetrics,
	})
}

// WriteHTMLFile writes the comparison as one self-contained page. It never replaces the report of a run.
func (c *Comparison) WriteHTMLFile(path string) error {
	resolved, err := filepath.EvalSymlinks(path)
	if err == nil && strings.EqualFold(filepath.Base(resolved), HTMLFileName) && statefile.Exists(filepath.Join(filepath.Dir(resolved), JSONFileName)) {
		return fmt.Errorf("%s %w", path, ErrRunReport)
	}
	return writeMarkup(path, func(output io.Writer) error {
		return templates.ExecuteTemplate(output, "comparison.html", struct {
			page
			Comparison *Comparison
			Runs       map[string]*Run
		}{newPage("Comparison: "+c.runB.Name, c.buildCharts()), c, map[string]*Run{"A": c.runA, "B": c.runB}})
	})
}
