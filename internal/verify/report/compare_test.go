package report

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/verify/finding"
)

func TestCompareFlagsOnlyPersistentChanges(t *testing.T) {
	steady := []float64{100, 104, 98, 110, 101, 99, 103, 100, 97, 102}
	modifyRun := func(modify func(*Run)) *Run {
		run := newRun(steady...)
		modify(run)
		return run
	}
	for name, testCase := range map[string]struct {
		candidate *Run
		expected  finding.Verdict
	}{
		"noise":            {newRun(108, 112, 100, 118, 109, 111, 104, 113, 107, 110), finding.Pass},
		"two slow seconds": {newRun(100, 900, 700, 110, 101, 99, 103, 100, 97, 102), finding.Unchecked},
		"faster":           {newRun(50, 52, 49, 55, 50, 49, 51, 50, 48, 51), finding.Pass},
		"slower":           {newRun(140, 144, 138, 150, 141, 139, 143, 140, 137, 142), finding.Fail},
		"periodic stall":   {newRun(400, 104, 98, 400, 101, 99, 400, 100, 97, 102), finding.Fail},
		"too short":        {newRun(900, 900), finding.Unchecked},
		"another rate":     {modifyRun(func(run *Run) { run.Setup.Rate = 5 }), finding.Unchecked},
		"failed check":     {modifyRun(func(run *Run) { run.Checks[0].Verdict = finding.Fail }), finding.Fail},
		"failed to start":  {&Run{Verdict: finding.Fail, Setup: newRun(steady...).Setup, Checks: []Check{{Name: "The network starts", Verdict: finding.Fail}}}, finding.Fail},
	} {
		if comparison := Compare(newRun(steady...), testCase.candidate, DefaultThreshold); comparison.Verdict != testCase.expected {
			t.Errorf("%s: expected %s, got\n%s", name, testCase.expected, comparison.Format())
		}
	}
}

func TestShortPhasesGetAWiderThreshold(t *testing.T) {
	for secondCount, expected := range map[int]finding.Verdict{longPhaseSecondCount - 1: finding.Pass, longPhaseSecondCount: finding.Fail} {
		a, b := newRun(slices.Repeat([]float64{100}, secondCount)...), newRun(slices.Repeat([]float64{125}, secondCount)...)
		if verdict := Compare(a, b, DefaultThreshold).Verdict; verdict != expected {
			t.Errorf("25%% slower for %d s: verdict %s, expected %s", secondCount, verdict, expected)
		}
	}
}

func TestCompareFlagsResourceGrowth(t *testing.T) {
	newLoadedRun := func(factor float64) *Run {
		run := newRun(100, 100, 100, 100, 100)
		for index := range run.Samples {
			run.Samples[index].CPUCores, run.Samples[index].MemoryBytes = NewSpread([]float64{0.2 * factor}), NewSpread([]float64{1e8 * factor})
		}
		run.Total.SummarizeResources(run.Samples)
		return run
	}
	for factor, expectedCount := range map[float64]int{1.7: 0, 1.8: 2} {
		if regressions := Compare(newLoadedRun(1), newLoadedRun(factor), DefaultThreshold).Regressions; len(regressions) != expectedCount {
			t.Errorf("CPU and memory times %g: regressions %q, expected %d", factor, regressions, expectedCount)
		}
	}
}

func TestCompareBlamesNoReleaseForASlowerMachine(t *testing.T) {
	newLoadedRun := func(nodeCores, runnerCores float64) *Run {
		run := newRun(100, 100, 100, 100, 100)
		for index := range run.Samples {
			run.Samples[index].CPUCores, run.Samples[index].RunnerCPUCores = NewSpread([]float64{nodeCores}), runnerCores
		}
		run.Total.SummarizeResources(run.Samples)
		return run
	}
	for name, testCase := range map[string]struct {
		nodeCores, runnerCores float64
		expected, reversed     Judgment
	}{
		"slower machine":                   {0.13, 0.22, Inconclusive, ""},
		"slower release":                   {0.13, 0.12, Regression, Improvement},
		"slower release on slower machine": {0.26, 0.22, Regression, Improvement},
		"slower release on faster machine": {0.13, 0.06, Regression, Improvement},
		"run without the runner's time":    {0.13, 0, Regression, Improvement},
	} {
		judgeCPU := func(a, b *Run) Judgment {
			rows := slices.DeleteFunc(Compare(a, b, DefaultThreshold).Rows, func(row ComparisonRow) bool { return row.Metric != CPU.Name })
			return rows[len(rows)-1].Finding
		}
		baseline, candidate := newLoadedRun(0.07, 0.12), newLoadedRun(testCase.nodeCores, testCase.runnerCores)
		require.Equal(t, testCase.expected, judgeCPU(baseline, candidate), name)
		require.Equal(t, testCase.reversed, judgeCPU(candidate, baseline), name)
	}
}

func TestCompareIsAntisymmetric(t *testing.T) {
	opposites := map[Judgment]Judgment{Regression: Improvement, Improvement: Regression}
	rapid.Check(t, func(t *rapid.T) {
		latencies := rapid.SliceOfN(rapid.Float64Range(1, 3000), minSecondCount, 30)
		a, b := newRun(latencies.Draw(t, "a")...), newRun(latencies.Draw(t, "b")...)
		if comparison := Compare(a, a, DefaultThreshold); comparison.Verdict != finding.Pass {
			t.Fatalf("a run differs from itself:\n%s", comparison.Format())
		}
		forward, backward := Compare(a, b, DefaultThreshold), Compare(b, a, DefaultThreshold)
		if !slices.EqualFunc(forward.Rows, backward.Rows, func(x, y ComparisonRow) bool { return opposites[x.Finding] == opposites[opposites[y.Finding]] }) {
			t.Fatalf("the findings are not opposite:\n%s\n%s", forward.Format(), backward.Format())
		}
	})
}

func TestCompareJudgesOnlyLikeWithLike(t *testing.T) {
	newSteadyRun := func() *Run { return newRun(100, 100, 100, 100, 100) }
	for name, test := range map[string]struct {
		change   func(a, b *Run)
		expected string
	}{
		"another step":  {func(_, b *Run) { b.Setup.Settings["step 1"] = "kill" }, "step 1 is wait in A and kill in B"},
		"one more step": {func(_, b *Run) { b.Setup.Settings["step 2"] = "kill" }, "step 2 is absent in A"},
		"another trace": {func(a, b *Run) { a.Setup.Settings["load.trace"], b.Setup.Settings["load.trace"] = "1f", "2e" }, "load.trace is 1f"},
		"other proposers": {func(a, b *Run) {
			a.Setup.Settings["network.proposers"], b.Setup.Settings["network.proposers"] = "1", "3"
		}, "network.proposers is 1"},
		"interrupted A":     {func(a, _ *Run) { a.IsInterrupted = true }, "A was interrupted"},
		"skipped step in A": {func(a, _ *Run) { a.Checks = append(a.Checks, Check{Group: StepGroup}) }, "A did not finish"},
		"unchecked B":       {func(_, b *Run) { b.Verdict = finding.Unchecked }, "B lacks evidence"},
		"A of release 1":    {func(a, _ *Run) { a.Setup.Settings = nil }, "A does not record its scenario"},
		"interrupted B": {func(_, b *Run) {
			b.IsInterrupted, b.Checks = true, append(b.Checks, Check{Group: RunGroup, Name: "end", Verdict: finding.Fail})
		}, "B was interrupted"},
		"stricter limit": {func(a, b *Run) {
			a.Setup.Settings["limit"], b.Setup.Settings["limit"] = "2 s", "1 ms"
			b.Checks = append(b.Checks, Check{Group: LimitGroup, Name: "max at most 1 ms", Verdict: finding.Fail})
		}, "limit is 2 s in A and 1 ms in B"},
	} {
		a, b := newSteadyRun(), newSteadyRun()
		test.change(a, b)
		comparison := Compare(a, b, DefaultThreshold)
		if comparison.Verdict != finding.Unchecked || len(comparison.Regressions) > 0 || !strings.Contains(comparison.Format(), "not comparable: "+test.expected) {
			t.Errorf("%s: expected no regression and the difference %q, got\n%s", name, test.expected, comparison.Format())
		}
	}
}

func TestChangedSavedNetworkIsNotComparable(t *testing.T) {
	for savedState, expected := range map[string]finding.Verdict{"at height 5": finding.Pass, "at height 9": finding.Unchecked, "": finding.Pass} {
		a, b := newRun(100, 100, 100, 100, 100), newRun(100, 100, 100, 100, 100)
		a.Setup.SavedState, b.Setup.SavedState = "at height 5", savedState
		require.Equal(t, expected, Compare(a, b, DefaultThreshold).Verdict, savedState)
	}
}

func TestInconclusiveRiseIsUnchecked(t *testing.T) {
	comparison := Compare(newRun(100, 100, 100, 100, 100, 100), newRun(100, 278, 100, 100, 100, 100), DefaultThreshold)
	require.Equal(t, finding.Unchecked, comparison.Verdict)
	require.NotContains(t, comparison.Format(), "PASS:")
	require.Contains(t, comparison.Format(), `p99 in "phase" rose from 200 ms to 556 ms, but only 1 of B's 6 seconds are much worse than A's worst`)
	require.Regexp(t, `\+178% +INCONCLUSIVE`, comparison.Format())
}

func TestComparisonNeverReplacesAReport(t *testing.T) {
	run := newRun(100)
	directory, link := writeRun(t, run), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(directory, link))
	before, comparison := readFile(t, directory, HTMLFileName), Compare(run, run, DefaultThreshold)
	require.ErrorIs(t, comparison.WriteHTMLFile(filepath.Join(link, HTMLFileName)), ErrRunReport)
	require.Equal(t, before, readFile(t, directory, HTMLFileName))
	require.NoError(t, comparison.WriteHTMLFile(filepath.Join(t.TempDir(), HTMLFileName)))
}

func TestSharedFailureDoesNotHideMissingEvidence(t *testing.T) {
	a, b := newRun(100, 100, 100, 100, 100, 100), newRun(100, 100, 100, 100, 100, 100)
	for _, run := range []*Run{a, b} {
		run.Verdict, run.Checks = finding.Fail, append(run.Checks, Check{Group: LimitGroup, Name: "limit", Verdict: finding.Fail})
	}
	require.Equal(t, finding.Pass, Compare(a, b, DefaultThreshold).Verdict)
	b.Checks = append(b.Checks, Check{Group: PromiseGroup, Name: "P1", IsEvidenceMissing: true})
	require.Equal(t, finding.Unchecked, Compare(a, b, DefaultThreshold).Verdict)
	b.Checks = append(b.Checks, Check{Group: PromiseGroup, Name: "P2", Verdict: finding.Fail})
	require.Equal(t, finding.Fail, Compare(a, b, DefaultThreshold).Verdict)
}
