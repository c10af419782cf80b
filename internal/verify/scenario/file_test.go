package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/plan"
)

const completeScenario = `version: 1
name: "A <b>complete</b> scenario"
seed: 7
timeline:
  - wait: 10s
  - name: upgrade
    restart: {site: site2, to_release: v2, batch: 2}
    timeout: 1m
  - at: 4s
    pause:
      nodes: [n1, n7]
    for: 2s
    limits: {max: 2s}
  - add: {count: 2}
  - wait: 1s
  - heal:
network:
  nodes: 6
  accounts: 1_000
  site_rtt: [30ms, 50ms, 70ms]
releases:
  v2: self
load: {rate: 100, double_spend: 0}
limits:
  memory: 1KiB
`

func TestDecodeCompleteScenario(t *testing.T) {
	windowsText := "\uFEFF" + strings.ReplaceAll(completeScenario, "\n", "\r\n")
	for _, text := range []string{completeScenario, windowsText} {
		scenario, err := decodeScenario([]byte(text), ".", Overrides{TimeScale: 0.5, Rate: 50})
		if err != nil {
			t.Fatal(err)
		}
		expectedTimeline := []Step{
			{Name: "wait", Line: 5, Key: "wait", Action: &WaitAction{}, Duration: 5 * time.Second, Timeout: defaultStepTimeout},
			{Name: "upgrade", Index: 1, Line: 6, Key: "restart", Timeout: time.Minute, releases: []string{"v2"}, sites: []string{"site2"},
				Action: &RestartAction{plan.RestartOptions{Selector: plan.Selector{Site: "site2"}, Release: "v2", BatchSize: 2}}},
			{Name: "pause", Index: 2, Line: 9, Key: "pause", At: new(2 * time.Second), Duration: time.Second, Timeout: defaultStepTimeout, Limits: []Limit{{"max", 2000}},
				Action: &FaultAction{cluster.FaultOptions{Action: host.Pause, Selector: plan.Selector{Names: []string{"n1", "n7"}}}}},
			{Name: "add", Index: 3, Line: 14, Key: "add", Timeout: defaultStepTimeout, Action: &AddAction{cluster.AddOptions{Count: 2}}},
			{Name: "wait 2", Index: 4, Line: 15, Key: "wait", Action: &WaitAction{}, Duration: 500 * time.Millisecond, Timeout: defaultStepTimeout},
			{Name: "heal", Index: 5, Line: 16, Key: "heal", Action: &FaultAction{cluster.FaultOptions{Action: host.Heal}}, Timeout: defaultStepTimeout},
		}
		if !reflect.DeepEqual(scenario.Timeline, expectedTimeline) {
			t.Errorf("timeline\n%+v, expected\n%+v", scenario.Timeline, expectedTimeline)
		}
		if scenario.Name != "A <b>complete</b> scenario" || scenario.Seed != 7 || scenario.Network.AccountCount != 1000 ||
			scenario.Load.Rate != 50 || scenario.Load.DoubleSpend != 0 || !reflect.DeepEqual(scenario.Limits, []Limit{{"memory", 1024}}) {
			t.Errorf("the scenario %+v differs from the file and the overrides", scenario)
		}
	}
}

func TestMistakesAreReportedWithTheirLine(t *testing.T) {
	const timeline = "timeline:\n  - wait: 1s\n"
	for _, mistake := range []struct {
		text            string
		expectedLine    int
		expectedMessage string
	}{
		{"", 1, "empty"},
		{"# only a comment\n", 1, "empty"},
		{"- a list\n", 1, "expected a mapping"},
		{"name: no length\n", 1, "length is unknown"},
		{timeline + "version: 2\n", 3, "expected 1"},
		{timeline + "netwrk: {}\n", 3, "unknown key; expected one of conformance, description"},
		{timeline + "name: a\nname: b\n", 4, "already defined"},
		{timeline + "name: [unclosed\n", 3, "invalid YAML"},
		{timeline + "---\nname: second\n", 4, "second YAML document"},
		{timeline + "name: &anchor a\n", 3, "anchors"},
		{timeline + "network:\n  sites: 2\n  nodes: 0\n", 5, "at least 1"},
		{timeline + "network:\n  sites: 2\n  nodes: 1.5\n", 5, "an integer"},
		{timeline + "network:\n  sites: 2\n  nodes: 9223372036854775808\n", 5, "an integer"},
		{timeline + "network:\n  sites: 2\n  nodes: 1000000\n", 5, "node count"},
		{timeline + "network:\n  nodes:\n", 4, "missing"},
		{timeline + "network:\n  site_rtt:\n    - 30ms\n    - 50\n", 6, "a duration"},
		{timeline + "network:\n  site_rtt: [30ms, 50ms]\n", 4, "do not fit"},
		{timeline + "network:\n  release: v9\n", 4, "not declared"},
		{timeline + "releases:\n  v2: missing\n", 4, "no such file"},
		{timeline + "releases:\n  ../v2: self\n", 4, "release name"},
		{timeline + "load:\n  rate: .nan\n", 4, "a number"},
		{timeline + "load:\n  rate: 10\n  double_spend: 3\n", 5, "0 to 0.5"},
		{timeline + "load:\n  trace: missing.csv\n", 4, "no such file"},
		{timeline + "load:\n  from_sites: true\n", 4, "--hosts"},
		{timeline + "load:\n  ordered: true\n", 3, "--ordered"},
		{timeline + "limits:\n  p99: 1000\n", 4, "a duration"},
		{timeline + "  - name: idle\n", 3, "no action"},
		{timeline + "  - pause\n", 3, "expected a mapping"},
		{timeline + "  - wait: -1s\n", 3, "a duration"},
		{timeline + "  - wait: 1s\n    kill: {all: true}\n", 4, "already has the action wait"},
		{timeline + "  - wait: 1s\n    name: wait\n", 3, "another step"},
		{timeline + "  - wait: 1s\n    limits: {conflict_p99: 1s}\n", 4, "unknown key"},
		{timeline + "  - kill: {}\n", 3, "selector is required"},
		{timeline + "  - kill:\n      all: true\n      fraction: 20\n", 5, "at most 1"},
		{timeline + "  - kill:\n      nodes: [n6]\n", 4, "expected n0 to n5"},
		{timeline + "  - kill:\n      count: 7\n", 4, "6 nodes"},
		{timeline + "  - kill:\n      site: site1\n", 4, "expected site0 to site0"},
		{timeline + "  - drain: {count: 1}\n    for: 1s\n", 3, "does not apply"},
		{timeline + "  - churn: {rate: 1}\n", 3, "requires the key for"},
		{timeline + "  - for: 1s\n    churn: {max_down: 0.9}\n", 4, "quorum"},
		{timeline + "  - restart:\n      all: true\n      to_release: v2\n", 5, "not declared"},
		{timeline + strings.Repeat("  - wait: 1s\n", maxStepCount), maxStepCount + 2, "exceeds 200 steps"},
		{timeline + "  - wait_for: rain\n", 3, "one of history, roster, snapshot, stall"},
		{timeline + "  - slow: {count: 1}\n", 3, "needs a delay, a loss or a rate"},
		{timeline + "  - slow: {count: 1, loss: 10}\n", 3, "fraction from 0 to 1"},
		{timeline + "  - partition: {count: 1, one_way: up}\n", 3, "inbound or outbound"},
		{timeline + "  - partition: {count: 1, from_site: [site4]}\n", 3, "expected site0 to site0"},
		{timeline + "  - partition: {count: 1, from: n9}\n", 3, "expected n0 to n5"},
		{timeline + "  - activate: 256\n", 3, "a rule version from 2 to 255"},
		{timeline + "  - command: true\n    for: 1s\n", 3, "does not apply"},
		{timeline + "require:\n  default: [write_snapshot, fly]\n", 4, "one of all, run_beside"},
		{timeline + "require:\n  v9: all\n", 4, "never runs"},
		{timeline + "network:\n  from: absent\n", 4, "no network"},
		{timeline + "network:\n  from: absent\n  nodes: 3\n", 4, "no other key than release"},
		{strings.Repeat("[", maxTokenCount+1), 1, "YAML tokens"},
		{strings.Repeat("#", maxFileBytes+1), 1, "bytes"},
	} {
		_, err := decodeScenario([]byte(mistake.text), t.TempDir(), Overrides{})
		if lineError, ok := errors.AsType[*LineError](err); !ok || lineError.Line != mistake.expectedLine || !strings.Contains(err.Error(), mistake.expectedMessage) {
			t.Errorf("%.120q: got %v, expected line %d and %q", mistake.text, err, mistake.expectedLine, mistake.expectedMessage)
		}
	}
}

func TestPathsAreRelativeToTheFile(t *testing.T) {
	directory := t.TempDir()
	for name, contents := range map[string]string{"trace.csv": "", "v2": "", "nightly.yaml": "load: {trace: trace.csv}\nreleases: {v2: v2}\n"} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	scenario, err := ReadFile(filepath.Join(directory, "nightly.yaml"), Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	if scenario.Name != "nightly" || scenario.Load.TracePath != filepath.Join(directory, "trace.csv") ||
		scenario.Releases["v2"] != filepath.Join(directory, "v2") || scenario.Load.DoubleSpend != 0 {
		t.Errorf("got %+v, expected the file's name, its directory in each path, and no injected double-spends", scenario)
	}
}

func TestUnusedReleaseOverrideIsRefused(t *testing.T) {
	data := []byte("releases: {candidate: self}\ntimeline:\n  - restart: {all: true, to_release: candidate}\n")
	for name, isUsed := range map[string]bool{"default": true, "candidate": true, "v2": false} {
		_, err := decodeScenario(data, t.TempDir(), Overrides{Releases: map[string]string{name: selfPath}})
		if (err == nil) != isUsed || err != nil && !strings.Contains(err.Error(), "candidate, default") {
			t.Errorf("--release %s returned %v; expected only an unused name to fail, with the used names", name, err)
		}
	}
}

func FuzzDecodeScenario(f *testing.F) {
	f.Add([]byte(completeScenario))
	f.Add([]byte("name: |\n  a\n? b\n: !!str *c\n<<: {d}\n"))
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, data []byte) {
		if strings.Contains(string(data), "balances") {
			t.Skip("this key reads a file")
		}
		scenario, err := decodeScenario(data, directory, Overrides{})
		if lineError, ok := errors.AsType[*LineError](err); err != nil && (!ok || lineError.Line < 1) {
			t.Fatalf("the error %q has no line", err)
		} else if err == nil && scenario.Network.NodeCount < 1 {
			t.Fatalf("accepted a network of %d nodes", scenario.Network.NodeCount)
		}
	})
}

func TestBooleansHaveEachSpellingOfYAML(t *testing.T) {
	for text, expected := range map[string]bool{"true": true, "True": true, "TRUE": true, "false": false, "False": false, "FALSE": false} {
		scenario, err := decodeScenario([]byte("load: {duration: 1s}\nconformance: "+text), ".", Overrides{})
		require.NoError(t, err)
		require.Equal(t, expected, !scenario.SkipsConformance, text)
	}
	_, err := decodeScenario([]byte("load: {duration: 1s}\nconformance: fALSE"), ".", Overrides{})
	require.ErrorContains(t, err, "expected true or false")
}
