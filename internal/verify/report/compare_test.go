package report

import (
	"slices"
	"testing"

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
		"two slow seconds": {newRun(100, 900, 700, 110, 101, 99, 103, 100, 97, 102), finding.Pass},
		"faster":           {newRun(50, 52, 49, 55, 50, 49, 51, 50, 48, 51), finding.Pass},
		"slower":           {newRun(140, 144, 138, 150, 141, 139, 143, 140, 137, 142), finding.Fail},
		"periodic stall":   {newRun(400, 104, 98, 400, 101, 99, 400, 100, 97, 102), finding.Fail},
		"too short":        {newRun(900, 900), finding.Unchecked},
		"another rate":     {modifyRun(func(run *Run) { run.Setup.Rate = 5 }), finding.Unchecked},
		"failed check":     {modifyRun(func(run *Run) { run.Checks[0].Verdict = finding.Fail }), finding.Fail},
		"failed to start":  {&Run{Checks: []Check{{Name: "The network starts", Verdict: finding.Fail}}}, finding.Fail},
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

func TestCompareIsAntisymmetric(t *testing.T) {
	opposites := map[Finding]Finding{Regression: Improvement, Improvement: Regression}
	rapid.Check(t, func(t *rapid.T) {
		latencies := rapid.SliceOfN(rapid.Float64Range(1, 3000), minSecondCount, 30)
		a, b := newRun(latencies.Draw(t, "a")...), newRun(latencies.Draw(t, "b")...)
		if comparison := Compare(a, a, DefaultThreshold); comparison.Verdict != finding.Pass {
			t.Fatalf("a run differs from itself:\n%s", comparison.Format())
		}
		forward, backward := Compare(a, b, DefaultThreshold), Compare(b, a, DefaultThreshold)
		if !slices.EqualFunc(forward.Rows, backward.Rows, func(x, y ComparisonRow) bool { return opposites[x.Finding] == y.Finding }) {
			t.Fatalf("the findings are not opposite:\n%s\n%s", forward.Format(), backward.Format())
		}
	})
}
