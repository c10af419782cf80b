//go:build mutation

package mutation

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/verify/finding"
	"rowena.example/snownet/internal/verify/report"
)

// The bugs of a bad release. The first credits one unit too few when the amount is a multiple of 7.
var (
	ledgerBug = plantedBug{
		file: "payments/ledger/rules.go", correct: "return chain.Accepted",
		wrong: "if payment.Amount > 0 && payment.Amount%7 == 0 { accounts.SetBalance(payment.To, accounts.GetBalance(payment.To)-1) }; return chain.Accepted",
	}
	slowdownBug = plantedBug{
		file: "node/log_writer.go", correct: "return w.storage.Log.Commit(records)",
		wrong: "time.Sleep(40 * time.Millisecond); return w.storage.Log.Commit(records)",
	}
)

func buildRelease(t *testing.T, flags ...string) (binaryPath string) {
	t.Helper()
	binaryPath = filepath.Join(t.TempDir(), "snownet")
	arguments := slices.Concat([]string{"build", "-buildvcs=false", "-o", binaryPath}, flags, []string{"../../../cmd/snownet"})
	if output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("build a release: %v\n%s", err, output)
	}
	return binaryPath
}

// runJSONCommand returns the document that the binary prints, and its exit status.
func runJSONCommand[Document any](t *testing.T, binaryPath string, arguments ...string) (document Document, exitStatus int) {
	t.Helper()
	command := exec.CommandContext(t.Context(), binaryPath, append(arguments, "--json", "--timeout=5m")...)
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, time.Minute
	output, err := command.Output()
	if decodeErr := json.Unmarshal(output, &document); decodeErr != nil {
		t.Fatalf("%q ended with %v, and printed no document: %v", arguments, err, decodeErr)
	}
	return document, command.ProcessState.ExitCode()
}

func TestLedgerBugStopsTheRollout(t *testing.T) {
	const nodeCount = 6
	outputDirectory := t.TempDir()
	run, exitStatus := runJSONCommand[report.Run](t, buildRelease(t), "run", "../../../examples/scenarios/rolling-upgrade.yaml", "--output", outputDirectory,
		"--rate=200", "--release=candidate="+buildRelease(t, "-overlay", writeOverlay(t, ledgerBug)))
	t.Log("\n" + run.Format())
	if exitStatus != 1 || len(run.Samples) == 0 {
		t.Fatalf("exit status %d with %d samples, expected 1 and a complete report", exitStatus, len(run.Samples))
	}
	for namePrefix, expected := range map[string]finding.Verdict{
		"No node diverges": finding.Fail, "upgrade": finding.Fail, "rollback": finding.Unchecked,
		"The other nodes serve": finding.Pass, "Every transfer gets": finding.Pass, "The network is deleted": finding.Pass,
	} {
		if !slices.ContainsFunc(run.Checks, func(check report.Check) bool {
			return strings.HasPrefix(check.Name, namePrefix) && check.Verdict == expected
		}) {
			t.Errorf("no check %q has the verdict %s", namePrefix, expected)
		}
	}
	last := run.Samples[len(run.Samples)-1]
	if last.ReleaseCounts["candidate"] != 1 || last.HealthCounts[client.HealthDiverged] != 1 || last.HealthCounts[client.HealthServing] != nodeCount-1 {
		t.Errorf("releases %v and health %v, expected one upgraded node that has diverged, and the others serving", last.ReleaseCounts, last.HealthCounts)
	}
	index := slices.IndexFunc(run.Checks, func(check report.Check) bool { return check.Name == "No node diverges" })
	divergence := run.Checks[index].Findings[0]
	if log, err := os.ReadFile(filepath.Join(outputDirectory, divergence.Log)); !strings.Contains(string(log), `"health":"diverged"`) {
		t.Errorf("the finding %+v links to a log without the divergence; error %v", divergence, err)
	}
}

func TestUnchangedReleasePassesTheUpgrade(t *testing.T) {
	run, exitStatus := runJSONCommand[report.Run](t, buildRelease(t), "run", "../../../examples/scenarios/rolling-upgrade.yaml", "--output", t.TempDir())
	if exitStatus != 0 {
		t.Errorf("exit status %d, expected 0:\n%s", exitStatus, run.Format())
	}
}

// The test is not parallel, because it compares latencies. The CPU time of equal work can nearly double from one minute
// to the next on a virtual machine, so only simultaneous runs must agree in it.
func TestCompareFlagsASlowdownOnly(t *testing.T) {
	binaryPath, slowPath := buildRelease(t), buildRelease(t, "-overlay", writeOverlay(t, slowdownBug))
	// With equal round trips, the latency does not depend on which nodes propose.
	scenarioPath := filepath.Join(t.TempDir(), "steady.yaml")
	const scenario = "network: {nodes: 3, sites: 3, site_rtt: [50ms]}\nload: {rate: 200, duration: 12s}\nlimits: {p99: 1s, max: 2s, conflict_p99: 1500ms, memory: 512MiB}\n"
	require.NoError(t, os.WriteFile(scenarioPath, []byte(scenario), 0o600))
	baseline, repeated, slow, earlier, later := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	rehearseRelease := func(outputDirectory, releasePath string) {
		t.Run(filepath.Base(outputDirectory), func(t *testing.T) {
			run, _ := runJSONCommand[report.Run](t, binaryPath, "run", scenarioPath, "--output", outputDirectory, "--release=default="+releasePath)
			t.Log("\n" + run.Format())
		})
	}
	var runs sync.WaitGroup
	for outputDirectory, releasePath := range map[string]string{baseline: binaryPath, repeated: binaryPath, slow: slowPath} {
		runs.Go(func() { rehearseRelease(outputDirectory, releasePath) })
	}
	runs.Wait()
	if comparison, exitStatus := runJSONCommand[report.Comparison](t, binaryPath, "compare", baseline, repeated); exitStatus != 0 {
		t.Errorf("two runs of one release: exit status %d with %q, expected 0", exitStatus, comparison.Regressions)
	}
	rehearseRelease(earlier, binaryPath)
	rehearseRelease(later, binaryPath)
	comparison, exitStatus := runJSONCommand[report.Comparison](t, binaryPath, "compare", earlier, later)
	hasRise := slices.ContainsFunc(comparison.Rows, func(row report.ComparisonRow) bool {
		return row.Finding == report.Regression || row.Finding == report.Inconclusive && row.Metric != report.CPU.Name
	})
	if hasRise || len(comparison.Rows) == 0 || len(comparison.Regressions)+len(comparison.Differences) > 0 {
		t.Errorf("successive runs of one release: exit status %d with %+v, expected at most an inconclusive rise of CPU time", exitStatus, comparison)
	}
	comparison, exitStatus = runJSONCommand[report.Comparison](t, binaryPath, "compare", baseline, slow)
	isFlagged := slices.ContainsFunc(comparison.Rows, func(row report.ComparisonRow) bool {
		return row.Metric == report.P50.Name && row.Finding == report.Regression
	})
	if exitStatus != 1 || !isFlagged {
		t.Errorf("the slow release: exit status %d with %q, expected 1 and a regression of p50", exitStatus, comparison.Regressions)
	}
}
