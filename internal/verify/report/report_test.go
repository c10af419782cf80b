package report

import (
	"context"
	"encoding/xml"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"golang.org/x/net/html"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/verify/finding"
)

const (
	hostileText = `</script></title>"'><img src=x onerror="document.body.remove()"><!--]]>&amp;{{.}}`
	// controlText clears a terminal, forges a line and reverses the text after it.
	controlText = "\x1b[2J\nPASS: forged\u202e"
)

// newRun returns a passing run with one phase, and one second for each value of p50Ms. Each
// second's p99 is twice its p50.
func newRun(p50Ms ...float64) *Run {
	newLatency := func(p50, p99 float64) replay.Latency {
		return replay.Latency{Count: 100, P50: &p50, P99: &p99, Max: &p99}
	}
	sorted := slices.Sorted(slices.Values(p50Ms))
	run := &Run{
		Version: FormatVersion, Name: "test", Verdict: finding.Pass, Replay: &replay.Summary{}, Setup: Setup{Settings: map[string]string{"step 1": "wait"}},
		Checks: []Check{{Group: PromiseGroup, Name: "P1", Verdict: finding.Pass}},
		Total:  Phase{Name: "whole run", EndSeconds: float64(len(p50Ms)), LatencyMs: newLatency(sorted[len(sorted)/2], 2*slices.Max(sorted))},
	}
	for second, p50 := range p50Ms {
		run.Replay.Series = append(run.Replay.Series, replay.Second{Second: int64(second), LatencyMs: newLatency(p50, 2*p50)})
		run.Samples = append(run.Samples, Sample{Seconds: float64(second), Height: NewSpread([]float64{float64(second)})})
	}
	run.Phases = []Phase{run.Total}
	run.Phases[0].Name = "phase"
	return run
}

func newHostileRun(text string) *Run {
	run := newRun(100, 110, 120, 100, 100)
	run.Name, run.Description, run.Notes, run.Verdict = text, text, []string{text}, finding.Fail
	run.Setup = Setup{Release: text, Trace: text, BinaryHashes: map[string]chain.Hash{text: {}}}
	run.Phases[0].Name, run.Phases[0].Action, run.Phases[0].Detail = text, text, text
	run.Logs, run.Exercises = []string{text}, []Exercise{{text, text, new(1.0), text}, {text, "other", nil, ""}}
	run.Events = []Event{{1, text, []string{text}}}
	run.Samples[0].HealthCounts, run.Samples[0].ReleaseCounts = map[string]int{text: 1}, map[string]int{text: 1, "__proto__": 1}
	run.Checks = append(run.Checks,
		Check{Group: RunGroup, Name: text, Verdict: finding.Fail, Detail: text, Findings: []finding.Finding{{Check: text, Verdict: finding.Fail, Message: text, Location: finding.Location{Log: "javascript:" + text}}}},
		Check{Group: LimitGroup, Name: "missing", Verdict: finding.Unchecked, IsEvidenceMissing: true},
		Check{Group: StepGroup, Name: "skipped", Verdict: finding.Unchecked})
	return run
}

func writeRun(t *testing.T, run *Run) (directory string) {
	t.Helper()
	directory = t.TempDir()
	require.NoError(t, run.WriteFiles(directory))
	return directory
}

func readFile(t *testing.T, directory, name string) string {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(t, err)
	return string(data)
}

// checkPage fails if the page has an element that loads a resource, and returns the number of
// elements of each tag and the number of text nodes outside scripts that contain hostileText.
func checkPage(t *testing.T, source string) (countsByTag map[string]int, hostileTextCount int) {
	t.Helper()
	document, err := html.Parse(strings.NewReader(source))
	require.NoError(t, err)
	countsByTag = map[string]int{}
	for node := range document.Descendants() {
		if node.Type == html.ElementNode {
			countsByTag[node.Data]++
		} else if node.Type == html.TextNode && node.Parent.Data != "script" && strings.Contains(node.Data, hostileText) {
			hostileTextCount++
		}
		for _, attribute := range node.Attr {
			if attribute.Key == "src" || attribute.Key == "href" && !strings.HasPrefix(attribute.Val, "./") || strings.HasPrefix(attribute.Key, "on") {
				t.Errorf("element %s has the attribute %s=%q", node.Data, attribute.Key, attribute.Val)
			}
		}
	}
	if countsByTag["script"] != 2 || hostileTextCount == 0 {
		t.Errorf("%d scripts and %d copies of the name as text, expected the data, the code and at least 1", countsByTag["script"], hostileTextCount)
	}
	return countsByTag, hostileTextCount
}

func TestHostileTextStaysText(t *testing.T) {
	run := newHostileRun(hostileText + controlText)
	directory := writeRun(t, run)
	comparison := Compare(newRun(100), run, DefaultThreshold)
	require.NoError(t, comparison.WriteHTMLFile(filepath.Join(directory, "comparison.html")))
	checkPage(t, readFile(t, directory, HTMLFileName))
	checkPage(t, readFile(t, directory, "comparison.html"))
	for _, name := range []string{HTMLFileName, JUnitFileName, "comparison.html"} {
		require.NotContains(t, readFile(t, directory, name), "\u202e", name)
	}
	for _, text := range []string{run.Format(), comparison.Format()} {
		if strings.ContainsAny(text, "\x1b\u202e") || strings.Contains(text, "\nPASS") {
			t.Errorf("a control character reached the terminal in %q", text)
		}
	}
	var suites junitSuites
	require.NoError(t, xml.Unmarshal([]byte(readFile(t, directory, JUnitFileName)), &suites))
	if suite := suites.Suite; !strings.HasPrefix(suite.Name, hostileText) || !strings.HasPrefix(suite.Cases[1].Failure.Text, hostileText) ||
		suite.TestCount != 4 || suite.FailureCount != 1 || suite.ErrorCount != 1 || suite.SkippedCount != 1 {
		t.Errorf("JUnit suite %+v, expected the name as text, and one case of each outcome", suite)
	}
}

func TestBrowserDrawsEveryChart(t *testing.T) {
	browserPath, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not in PATH")
	}
	run := newHostileRun(hostileText)
	directory := writeRun(t, run)
	arguments := []string{"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + t.TempDir(), "--dump-dom"}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium does not start as root with its sandbox.
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	rendered, err := exec.CommandContext(ctx, browserPath, append(arguments, "file://"+filepath.Join(directory, HTMLFileName))...).Output()
	require.NoError(t, err)
	_, staticCount := checkPage(t, readFile(t, directory, HTMLFileName))
	countsByTag, renderedCount := checkPage(t, string(rendered))
	// The script adds the name as a phase's label, and in the legends of health and of releases.
	if expected := len(run.buildCharts().Charts); countsByTag["canvas"] != expected || renderedCount != staticCount+3 {
		t.Errorf("%d charts with %d hostile labels, expected %d with 3", countsByTag["canvas"], renderedCount-staticCount, expected)
	}
}

func TestReadReturnsWhatWasWritten(t *testing.T) {
	for _, run := range []*Run{newHostileRun(controlText), {Version: FormatVersion, Checks: []Check{{Name: "The network starts", Verdict: finding.Fail}}}} {
		read, err := Read(writeRun(t, run))
		if err != nil || !reflect.DeepEqual(read, run) {
			t.Errorf("read %+v and error %v, expected %+v", read, err, run)
		}
	}
	for _, contents := range []string{"", "[]", "{}", `{"version": 2, "checks": [{}]}`} {
		path := filepath.Join(t.TempDir(), JSONFileName)
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		if _, err := Read(path); err == nil {
			t.Errorf("%q was read as a run", contents)
		}
	}
}

func TestLongLinesKeepTheirExtremes(t *testing.T) {
	points := make([]point, 86_400)
	for index := range points {
		points[index] = point{float64(index), new(100.0)}
	}
	points[123].Value, points[45_678].Value, points[80_000].Value = new(0.0), new(9000.0), nil
	kept := newLine("day", points).Points
	if len(kept) > maxPointCount || !slices.Contains(kept, points[123]) || !slices.Contains(kept, points[45_678]) || !slices.Contains(kept, points[80_000]) {
		t.Errorf("kept %d points, expected at most %d with the minimum, the maximum and the pending second", len(kept), maxPointCount)
	}
}

func TestJUnitFailureHasABody(t *testing.T) {
	run := newRun(100)
	run.Checks[0].Verdict, run.Checks[0].Detail = finding.Fail, "measured 3 s"
	require.Contains(t, readFile(t, writeRun(t, run), JUnitFileName), `<failure message="measured 3 s">measured 3 s</failure>`)
}

func TestOutageIsDrawn(t *testing.T) {
	run := newRun(100, 100)
	for index := range run.Replay.Series {
		run.Replay.Series[index].Pending, run.Replay.Series[index].LatencyMs = 100, replay.Latency{Count: 100}
	}
	require.Contains(t, run.buildCharts().Charts[0].Lines, line{"pending", []point{{0.5, new(1500.0)}, {1.5, new(500.0)}}})
}

func TestLongNameLeavesTheFiguresInView(t *testing.T) {
	run := newRun(100, 100, 100, 100, 100)
	run.Phases[0].Name = strings.Repeat("long", 200)
	for _, text := range []string{run.Format(), Compare(run, run, DefaultThreshold).Format()} {
		require.Less(t, strings.Index(strings.Split(text, "\n")[1], "100 ms"), 80, text)
		require.NotContains(t, text, run.Phases[0].Name)
		require.Contains(t, text, "longlon…")
	}
}

func TestSummaryBeginsWithTheEarliestFailure(t *testing.T) {
	run := newRun(100, 100, 900, 100)
	run.TimeZero, run.Verdict = time.UnixMilli(1_000_000), finding.Fail
	newCheck := func(name string, verdict finding.Verdict, seconds float64) Check {
		found := finding.New("check", verdict, finding.Location{Time: run.ConvertSeconds(seconds)}, "message")
		return Check{Name: name, Verdict: verdict, IsEvidenceMissing: verdict == finding.Unchecked, Findings: []finding.Finding{found}}
	}
	slowSecond, _ := run.FindFirstSecond(run.Total, P50, func(value float64) bool { return value > 500 })
	run.Checks = []Check{newCheck("missing", finding.Unchecked, 1), newCheck("effect", finding.Fail, 3), newCheck("cause", finding.Fail, slowSecond)}
	require.Contains(t, run.Format(), `FAIL: test
Violated: cause: at 2.0 s, in "phase": message
Violated: effect: at 3.0 s, in "phase": message
Not checked: missing: at 1.0 s`)
}
