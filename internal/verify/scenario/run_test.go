package scenario_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/google/pprof/profile"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/cli"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/profiling"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/verify/finding"
	"rowena.example/snownet/internal/verify/report"
	"rowena.example/snownet/internal/verify/scenario"
)

// TestMain makes the test binary act as snownet when the launcher runs it as a release.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && (os.Args[1] == "node" || os.Args[1] == "version") {
		ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		exitStatus := cli.Execute(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
		stop()
		os.Exit(exitStatus)
	}
	os.Exit(m.Run())
}

// progressHook is a standard error that keeps its text, and calls action at the first line with trigger.
type progressHook struct {
	text    bytes.Buffer
	trigger string
	action  func()
}

func (h *progressHook) Write(line []byte) (int, error) {
	if h.action != nil && bytes.Contains(line, []byte(h.trigger)) {
		h.action()
		h.action = nil
	}
	return h.text.Write(line)
}

// rehearsalTest runs one scenario through the command line.
type rehearsalTest struct {
	*testing.T
	outputDirectory string
	progress        progressHook
}

func newRehearsalTest(t *testing.T) *rehearsalTest {
	if testing.Short() {
		t.Skip("starts validator processes")
	}
	t.Parallel()
	return &rehearsalTest{T: t, outputDirectory: filepath.Join(t.TempDir(), "output")}
}

func (t *rehearsalTest) writeFile(contents string) (path string) {
	path = filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

// runScenario checks that the exit status, the document and the files agree, and that no node is left.
func (t *rehearsalTest) runScenario(ctx context.Context, path string, flags ...string) *report.Run {
	t.Helper()
	var stdout bytes.Buffer
	exitStatus := cli.Execute(ctx, append([]string{"run", path, "--json", "--timeout=4m", "--output", t.outputDirectory}, flags...), nil, &stdout, &t.progress)
	run, err := report.Read(t.outputDirectory)
	if err != nil {
		t.Fatalf("exit status %d: %v\n%s", exitStatus, err, &t.progress.text)
	}
	t.Log("\n" + run.Format())
	var printed report.Run
	require.NoError(t, json.Unmarshal(stdout.Bytes(), &printed))
	if expected := map[finding.Verdict]int{finding.Pass: 0, finding.Fail: 1, finding.Unchecked: 3}[run.Verdict]; exitStatus != expected || printed.Verdict != run.Verdict {
		t.Errorf("exit status %d and printed verdict %s, expected %d and %s", exitStatus, printed.Verdict, expected, run.Verdict)
	}
	for name, isExpected := range map[string]bool{report.HTMLFileName: true, report.JUnitFileName: true, "network": false} {
		if _, err := os.Stat(filepath.Join(t.outputDirectory, name)); (err == nil) != isExpected {
			t.Errorf("the output directory's %s: error %v, expected it to exist: %t", name, err, isExpected)
		}
	}
	return run
}

// expectProblems requires that exactly the checks with the given names fail or lack evidence. It
// ignores P3's and the examples' latency limits, and the comparisons of releases, which depend on the machine's speed.
func (t *rehearsalTest) expectProblems(run *report.Run, expected ...string) {
	t.Helper()
	var names []string
	for _, check := range run.ListProblems() {
		isLate := !slices.ContainsFunc(check.Findings, func(found finding.Finding) bool { return !strings.Contains(found.Check, "latency") })
		isTimed := strings.HasPrefix(check.Name, "P3") && isLate || check.Group == report.LimitGroup && strings.HasSuffix(check.Name, " ms") || check.Group == report.ComparisonGroup
		if !isTimed || slices.Contains(expected, check.Name) {
			names = append(names, check.Name)
		}
	}
	if !slices.Equal(names, expected) {
		t.Errorf("problems %q, expected %q\n%s", names, expected, &t.progress.text)
	}
}

func (t *rehearsalTest) expectEvents(run *report.Run, actions ...string) {
	t.Helper()
	for _, action := range actions {
		if !slices.ContainsFunc(run.Events, func(event report.Event) bool { return event.Action == action }) {
			t.Errorf("no %s among the events %v", action, run.Events)
		}
	}
}

func TestUpgradeExercisesTheCandidate(t *testing.T) {
	test := newRehearsalTest(t)
	run := test.runScenario(t.Context(), test.writeFile(`network: {nodes: 4, accounts: 1000, depth: 4, snapshot_interval: 10, generate: 2000}
releases: {candidate: self}
load: {rate: 100}
timeline:
  - wait_for: snapshot
  - restart: {nodes: n3, to_release: candidate}
  - {name: both vote, wait_for: snapshot}
  - restart: {all: true, to_release: candidate}
  - wait_for: snapshot
  - {kill: {nodes: n1}, for: 100ms}
  - wait_for: roster
  - new_machine: candidate
  - add: {archive: true}
  - wait_for: history
  - partition: {nodes: n2}
  - wait_for: stall
  - wait: 1s
  - heal:
  - wait_for: roster
  - drain: {nodes: n3}
require:
  candidate: [run_beside_other_release, propose_blocks, write_snapshot, restore_snapshot, restore_other_release_snapshot,
    recover_from_crash, use_state_sync, serve_state_sync, backfill_history, join_roster, leave_roster]
`))
	test.expectProblems(run)
	require.Contains(t, run.Format(), "not exercised: prune_history\n")
}

func TestExamples(t *testing.T) {
	t.Parallel()
	examples := map[string]struct {
		nodeCount, timeScale string
		expectedEvents       []string
	}{
		"steady-load.yaml":       {"3", "0.1", nil},
		"paused-20-percent.yaml": {"5", "0.15", []string{"pause", "resume"}},
		"site-partition.yaml":    {"3", "0.3", []string{"partition", "heal"}},
		"power-loss.yaml":        {"3", "0.2", []string{"kill", "start"}},
		"canary.yaml":            {"5", "0.1", []string{"stop", "start"}},
		"all-day-churn.yaml":     {"5", "0.08", []string{"start"}},
	}
	paths, err := filepath.Glob("../../../examples/scenarios/*")
	// The upgrade takes 100 s. TestUpgradeExercisesTheCandidate is its short form, and package mutation runs it whole.
	const upgradePath = "../../../examples/scenarios/rolling-upgrade.yaml"
	_, upgradeErr := scenario.ReadFile(upgradePath, scenario.Overrides{})
	require.NoError(t, upgradeErr)
	if paths = slices.DeleteFunc(paths, func(path string) bool { return path == upgradePath }); err != nil || len(paths) != len(examples) {
		t.Fatalf("found the examples %q and error %v, expected %d", paths, err, len(examples))
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			test, example := newRehearsalTest(t), examples[filepath.Base(path)]
			if contents, err := os.ReadFile(path); err == nil && bytes.Contains(contents, []byte("max_rounds: 3")) {
				path = test.writeFile(strings.Replace(string(contents), "max_rounds: 3", "max_rounds: 1", 1))
			}
			run := test.runScenario(t.Context(), path, "--rate=100", "--seed=1", "--nodes", example.nodeCount, "--time-scale", example.timeScale)
			test.expectProblems(run)
			test.expectEvents(run, example.expectedEvents...)
			for _, comparison := range run.ReleaseComparisons {
				require.Equal(t, 5, comparison.NodeCount, comparison.Omissions)
				require.Len(t, comparison.Profiles, 4)
				for _, metric := range comparison.Metrics {
					require.NotNil(t, metric.Change, metric.Name)
				}
			}
			if run.Verdict == finding.Pass {
				require.NotContains(t, run.Format(), "The slowest transfer")
			}
			if run.Replay.Accepted == 0 || run.Replay.Rejected == 0 {
				t.Errorf("counts %+v, expected accepted and rejected transfers", run.Replay.Counts)
			}
		})
	}
}

func TestBadInputStartsNothing(t *testing.T) {
	test := newRehearsalTest(t)
	tracePath := test.writeFile("from,to,amount\n1,2,5\n1,x,5\n")
	for contents, expected := range map[string]string{
		"load:\n  duration: 1s\n  rat: 5":    "line 3: rat: unknown key",
		"load: {trace: '" + tracePath + "'}": "line 3, column 2",
	} {
		var stderr bytes.Buffer
		exitStatus := cli.Execute(t.Context(), []string{"run", test.writeFile(contents), "--output", test.outputDirectory}, nil, io.Discard, &stderr)
		if _, err := os.Stat(test.outputDirectory); exitStatus != 2 || !strings.Contains(stderr.String(), expected) || err == nil {
			t.Errorf("exit status %d with %q, expected 2 with %q and no output directory", exitStatus, &stderr, expected)
		}
	}
}

const smallNetwork = "network: {nodes: 3, accounts: 1000, depth: 4}\nload: {rate: 50}\n"

func TestViolatedLimitAndFailedStepFailTheRun(t *testing.T) {
	test := newRehearsalTest(t)
	run := test.runScenario(t.Context(), test.writeFile(smallNetwork+`limits: {memory: 1KiB}
timeline:
  - drain: {all: true}
  - kill: {all: true}
  - {at: 0s, pause: {nodes: n0}, for: 1h}
`))
	test.expectProblems(run, "whole run: memory at most 1.0 KiB", "drain")
	require.Contains(t, run.Format(), "The slowest transfer is row")
	if slices.ContainsFunc(run.Events, func(event report.Event) bool { return event.Action == "kill" }) {
		t.Error("the step after the failed one ran")
	}
}

// listProcessIDs returns the validators' processes, while the scenario runs.
func (t *rehearsalTest) listProcessIDs() (pids []int) {
	network, err := apply.OpenExecutor(filepath.Join(t.outputDirectory, "network"))
	if err != nil {
		t.Error(err)
		return nil
	}
	statuses, err := network.GetStatus(t.Context(), plan.Selector{})
	if err != nil {
		t.Error(err)
		return nil
	}
	for _, status := range statuses.Nodes {
		if status.PID != 0 {
			pids = append(pids, status.PID)
		}
	}
	return pids
}

func TestCrashFailsTheRunAndKeepsTheLog(t *testing.T) {
	test := newRehearsalTest(t)
	test.progress.trigger, test.progress.action = `step "second"`, func() {
		if pids := test.listProcessIDs(); len(pids) != 3 || syscall.Kill(pids[2], syscall.SIGKILL) != nil {
			t.Errorf("could not kill the third of the processes %v", pids)
		}
	}
	run := test.runScenario(t.Context(), test.writeFile(smallNetwork+"timeline: [{wait: 2s}, {name: second, wait: 1s}]"))
	test.expectProblems(run, "No node crashes by itself")
	if info, err := os.Stat(filepath.Join(test.outputDirectory, "logs", "n2.log")); err != nil || info.Size() == 0 {
		t.Errorf("the crashed node's log is missing or empty: %v", err)
	}
}

// TestFailedAuditFailsTheRun changes one recorded answer just before the audit reads the results.
func TestFailedAuditFailsTheRun(t *testing.T) {
	test := newRehearsalTest(t)
	test.progress.trigger, test.progress.action = "checking the chains", func() {
		path := filepath.Join(test.outputDirectory, scenario.ResultsFileName)
		data, err := os.ReadFile(path)
		assert.NoError(t, errors.Join(err, os.WriteFile(path, bytes.Replace(data, []byte(",accepted,"), []byte(",rejected,"), 1), 0o600)))
	}
	run := test.runScenario(t.Context(), test.writeFile(smallNetwork+"timeline: [{wait: 1s}]"))
	test.expectProblems(run, "P1 final answers are durable")
	require.Equal(t, finding.Fail, run.Verdict)
}

func TestSavedNetworkAndCommandSteps(t *testing.T) {
	test := newRehearsalTest(t)
	saved := t.TempDir()
	for _, line := range []string{"up --nodes 1 --accounts 1000", "transfer --from 1 --to 2 --amount 5", "down"} {
		var stderr bytes.Buffer
		require.Zero(t, cli.Execute(t.Context(), append(strings.Fields(line), "--dir", saved), nil, io.Discard, &stderr), &stderr)
	}
	run := test.runScenario(t.Context(), test.writeFile("network: {from: '"+saved+`'}
load: {rate: 50}
timeline:
  - {name: passes, command: 'test -n "$SNOWNET_API_URLS" -a -f "$SNOWNET_NETWORK_DIRECTORY/network.json" -a -x "$SNOWNET"'}
  - {name: fails, command: "echo the output; exit 7"}
`))
	test.expectProblems(run, "fails")
	found := run.ListProblems()[len(run.ListProblems())-1].Findings[0]
	output, err := os.ReadFile(filepath.Join(test.outputDirectory, found.Log))
	require.NoError(t, err)
	require.Equal(t, []string{"the command ended with exit status 7", "the output\n"}, []string{found.Message, string(output)})
	require.Equal(t, 1, run.Setup.NodeCount)
	require.Greater(t, run.Audit.Coverage.TransferCount, uint64(0))
	require.FileExists(t, filepath.Join(saved, "network.json"))
}

func TestLinkFaultSteps(t *testing.T) {
	test := newRehearsalTest(t)
	run := test.runScenario(t.Context(), test.writeFile(smallNetwork+`timeline:
  - {slow: {nodes: n1, delay: 20ms, loss: 0.01}, for: 1s}
  - partition: {nodes: n2, from: n1, one_way: outbound}
  - heal:
`))
	test.expectProblems(run)
	degraded := slices.DeleteFunc(run.Events, func(event report.Event) bool { return event.Action != string(events.Degrade) })
	require.Len(t, degraded, 2)
	require.Equal(t, []string{"n1", "n2"}, slices.Concat(degraded[0].Nodes, degraded[1].Nodes))
}

func TestUnmetConditionFailsItsStep(t *testing.T) {
	test := newRehearsalTest(t)
	run := test.runScenario(t.Context(), test.writeFile(smallNetwork+"conformance: false\ntimeline: [{wait_for: snapshot, timeout: 2s}, {activate: 2}]"))
	test.expectProblems(run, "wait_for")
	require.Contains(t, run.Format(), "has its newest snapshot at height 0")
}

func TestInterruptReportsAndStopsPausedNodes(t *testing.T) {
	test := newRehearsalTest(t)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var pids []int
	test.progress.trigger, test.progress.action = "pause for", func() {
		pids = test.listProcessIDs()
		interrupt()
	}
	path := test.writeFile(smallNetwork + "timeline: [{wait: 1s}, {pause: {count: 1}, for: 1h}]")
	if run := test.runScenario(ctx, path); run.Verdict != finding.Fail || len(pids) != 3 {
		t.Errorf("verdict %s with the processes %v, expected a failure with 3", run.Verdict, pids)
	}
	for _, pid := range pids {
		clocktest.WaitUntil(t, hosttest.WaitTimeout, fmt.Sprintf("process %d is gone", pid), func() bool { return syscall.Kill(pid, 0) != nil })
	}
	if exitStatus := cli.Execute(t.Context(), []string{"run", path, "--output", test.outputDirectory}, nil, io.Discard, io.Discard); exitStatus != 2 {
		t.Errorf("a second run into the same directory exited with %d, expected 2", exitStatus)
	}
}

// startAgent runs an agent on a free loopback port until the test ends, and returns its address.
func (t *rehearsalTest) startAgent(credentialPath, site, ports string) string {
	ctx, stop := context.WithCancel(context.Background())
	reader, writer := io.Pipe()
	arguments := []string{"agent", "--json", "--dir", t.TempDir(), "--credential", credentialPath, "--listen=127.0.0.1:0", "--site", site, "--ports", ports}
	var agent sync.WaitGroup
	agent.Go(func() {
		exitStatus := cli.Execute(ctx, arguments, nil, writer, io.Discard)
		_ = writer.CloseWithError(fmt.Errorf("the agent exited with %d", exitStatus))
	})
	t.Cleanup(func() { stop(); _ = reader.Close(); agent.Wait() })
	var listening struct{ Address string }
	require.NoError(t, json.NewDecoder(reader).Decode(&listening))
	return listening.Address
}

func TestMembershipStepsOnHosts(t *testing.T) {
	test := newRehearsalTest(t)
	directory := t.TempDir()
	network, err := apply.NewExecutor(directory)
	require.NoError(test, err)
	require.NoError(test, network.Init())
	credentialPath := filepath.Join(directory, spec.CredentialFileName)
	hostsPath := test.writeFile(test.startAgent(credentialPath, "east", "19800-19899") + "\n" + test.startAgent(credentialPath, "west", "19900-19999"))
	test.runCommand(directory, "credential rotate") // The run must update the agents while it has the directory locked.

	run := test.runScenario(t.Context(), test.writeFile(smallNetwork+"timeline:\n  - restart: {all: true, to_release: absent}"), "--dir", directory, "--hosts", hostsPath)
	if !strings.Contains(run.Format(), `line 4: release "absent" is not on every host`) || run.Replay != nil {
		t.Error("a missing release was not reported before the load began")
	}
	test.outputDirectory += "2"
	run = test.runScenario(t.Context(), test.writeFile(smallNetwork+"timeline: [{add: {site: west}}, {drain: {nodes: n2}}]"), "--dir", directory, "--hosts", hostsPath)
	test.expectProblems(run)
	test.expectEvents(run, "start", "leave")
	if _, err := apply.OpenExecutor(directory); !errors.Is(err, spec.ErrNoNetwork) {
		t.Errorf("opening the network gave %v, expected it to be deleted", err)
	}
}

func (t *rehearsalTest) runCommand(directory, line string) (stdout string) {
	t.Helper()
	var output, stderr bytes.Buffer
	require.Zero(t, cli.Execute(context.Background(), append(strings.Fields(line), "--dir", directory), nil, &output, &stderr), &stderr)
	return output.String()
}

// The run fails on purpose, so that the other commands can use its network.
func TestBackupOnOtherHostsAndKeptNetwork(t *testing.T) {
	test := newRehearsalTest(t)
	original, location, directory := t.TempDir(), t.TempDir(), t.TempDir()
	t.Cleanup(func() { test.runCommand(original, "down --delete") })
	for _, line := range []string{"up --nodes 1 --accounts 1000 --client-accounts 1-2 --depth 4", "transfer --from 1 --to 2 --amount 5", "backup " + location, "down"} {
		test.runCommand(original, line)
	}
	test.runCommand(directory, "init")
	credentialPath := filepath.Join(directory, spec.CredentialFileName)
	hostsPath := test.writeFile(test.startAgent(credentialPath, "east", "19600-19699") + "\n" + test.startAgent(credentialPath, "west", "19700-19799"))
	path := test.writeFile("network: {backup: '" + location + "'}\nload: {rate: 50}\nlimits: {memory: 1KiB}\ntimeline: [{wait: 2s}]")
	t.Cleanup(func() { test.runCommand(directory, "down --delete") })

	run := test.runScenario(t.Context(), path, "--dir", directory, "--hosts", hostsPath, "--nodes=3", "--keep-on-failure")
	test.expectProblems(run, "whole run: memory at most 1.0 KiB")
	require.Equal(t, []any{3, 1000, directory}, []any{run.Setup.NodeCount, run.Setup.AccountCount, run.KeptDirectory})
	require.Contains(t, run.RepeatCommand, fmt.Sprintf(" run %s --hosts %s --nodes 3 --dir %s --seed %d", path, hostsPath, directory, run.Setup.Seed))
	require.Contains(t, test.runCommand(directory, "balance 2"), "1000000005")

	var profiles struct{ Files []profiling.File }
	require.NoError(t, json.Unmarshal([]byte(test.runCommand(directory, "profile --all --cpu 1s --heap --json --output "+t.TempDir())), &profiles))
	require.Len(t, profiles.Files, 2*(3+1))
	data, err := os.ReadFile(profiles.Files[len(profiles.Files)-1].Path)
	require.NoError(t, err)
	heap, err := profile.ParseData(data)
	require.NoError(t, err)
	require.NotEmpty(t, heap.Sample)

	var logs struct{ Lines []observe.LogLine }
	require.NoError(t, json.Unmarshal([]byte(test.runCommand(directory, "logs --all --merge --since 1h --json")), &logs))
	require.True(t, slices.IsSortedFunc(logs.Lines, func(x, y observe.LogLine) int { return x.Time.Compare(y.Time) }))
	require.Greater(t, len(slices.CompactFunc(logs.Lines, func(x, y observe.LogLine) bool { return x.Node == y.Node })), 3)
}
