package scenario_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/verify/finding"
	"rowena.example/snownet/internal/verify/report"
)

func TestDurationDoesNotShortenATrace(t *testing.T) {
	test := newRehearsalTest(t)
	tracePath := test.writeFile("time_ms,from,to,amount\n0,1,2,5\n500,1,2,5\n")
	run := test.runScenario(t.Context(), test.writeFile("network: {nodes: 1, accounts: 100}\nconformance: false\nload: {duration: 100ms, trace: '"+tracePath+"'}"))
	require.EqualValues(t, 2, run.Replay.Accepted)
}

func TestLatencyLimitNeedsLoadThroughoutEachStep(t *testing.T) {
	for name, testCase := range map[string]struct {
		rowTimesMs []int
		expected   finding.Verdict
	}{
		"ends before the step":   {[]int{0}, finding.Unchecked},
		"ends within the step":   {[]int{0, 600}, finding.Unchecked},
		"has no row in the step": {[]int{0, 5000}, finding.Unchecked},
		"outlasts the step":      {[]int{0, 500, 1000, 1500, 2000, 2500, 3000, 3500, 4000, 8000}, finding.Pass},
	} {
		t.Run(name, func(t *testing.T) {
			test, rows := newRehearsalTest(t), "time_ms,from,to,amount\n"
			for _, timeMs := range testCase.rowTimesMs {
				rows += fmt.Sprintf("%d,1,2,5\n", timeMs)
			}
			run := test.runScenario(t.Context(), test.writeFile("network: {nodes: 1, accounts: 100}\nconformance: false\nlimits: {max: 1h}\n"+
				"timeline: [{wait: 300ms}, {command: sleep 1}]\nload: {trace: '"+test.writeFile(rows)+"'}"))
			check := run.Checks[slices.IndexFunc(run.Checks, func(check report.Check) bool { return check.Group == report.LimitGroup })]
			require.Equal(t, testCase.expected, check.Verdict, check.Detail)
			require.Equal(t, testCase.expected == finding.Unchecked, check.IsEvidenceMissing)
		})
	}
}

func TestLatencyLimitNeedsLoadWhileAFaultOutlastsItsStep(t *testing.T) {
	test := newRehearsalTest(t)
	tracePath := test.writeFile("time_ms,from,to,amount\n0,1,2,5\n8000,1,2,5\n")
	run := test.runScenario(t.Context(), test.writeFile("network: {nodes: 1, accounts: 100}\nconformance: false\nlimits: {max: 1h}\n"+
		"timeline: [{wait: 1s}, {pause: {nodes: [n0]}}, {wait: 2s}, {resume: {nodes: [n0]}}]\nload: {trace: '"+tracePath+"'}"))
	check := run.Checks[slices.IndexFunc(run.Checks, func(check report.Check) bool { return check.Group == report.LimitGroup })]
	require.Equal(t, finding.Unchecked, check.Verdict, check.Detail)
	require.True(t, check.IsEvidenceMissing)
}

func TestOverlappingStepDoesNotHideAnUnloadedFault(t *testing.T) {
	for expected, intervalMs := range map[finding.Verdict]int{finding.Unchecked: 10_000, finding.Pass: 100} {
		t.Run(fmt.Sprint(intervalMs, " ms between rows"), func(t *testing.T) {
			test, rows := newRehearsalTest(t), "time_ms,from,to,amount\n"
			for timeMs := 0; timeMs <= 10_000; timeMs += intervalMs {
				rows += fmt.Sprintf("%d,1,2,5\n", timeMs)
			}
			run := test.runScenario(t.Context(), test.writeFile("network: {nodes: 1, accounts: 100}\nconformance: false\nlimits: {max: 1h}\n"+
				"timeline: [{at: 1s, pause: {nodes: [n0]}}, {at: 3s, resume: {nodes: [n0]}}, {at: 0s, command: sleep 4}]\n"+
				"load: {trace: '"+test.writeFile(rows+"500,1,2,5\n")+"'}"))
			check := run.Checks[slices.IndexFunc(run.Checks, func(check report.Check) bool { return check.Group == report.LimitGroup })]
			require.Equal(t, expected, check.Verdict, check.Detail)
		})
	}
}
