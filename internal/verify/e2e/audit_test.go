package e2e

import (
	"errors"
	"slices"
	"strings"

	"rowena.example/snownet/internal/verify/audit"
	"rowena.example/snownet/internal/verify/finding"
)

// timedChecks are the audit's checks whose results depend on the machine's speed.
var timedChecks = []string{"latency_limit", "conflict_latency"}

// startFollowing starts `audit --follow`, which reads the results of the last replay when it ends.
func (n *testNetwork) startFollowing() *command {
	n.t.Helper()
	follower := n.startCommand("audit --follow --results %s", n.getResultsPath())
	n.waitUntil(func() error {
		if !strings.Contains(follower.stderr.String(), "following") {
			return errors.New(follower.formatOutput())
		}
		return nil
	})
	return follower
}

// checkAudit checks that the space-separated promises pass, that only timedChecks have findings, and
// that the exit status is the one for those findings.
func checkAudit(run *command, passingPromises string) {
	run.t.Helper()
	report, expectedStatus := decodeOutput[audit.Report](run), 0
	if len(report.Promises) != 5 {
		run.t.Fatalf("expected five promises: %s", run.formatOutput())
	}
	for _, promise := range report.Promises {
		if strings.Contains(passingPromises, promise.ID) && promise.Verdict != finding.Pass {
			run.t.Errorf("%s is %s: %s", promise.ID, promise.Verdict, run.formatOutput())
		}
		for _, found := range promise.Findings {
			if run.t.Logf("%s %s: %s", promise.ID, found.Verdict, found); !slices.Contains(timedChecks, found.Check) {
				run.t.Errorf("%s has a finding of the check %s", promise.ID, found.Check)
			}
			if found.Verdict == finding.Fail {
				expectedStatus = 1
			} else if expectedStatus == 0 {
				expectedStatus = 3
			}
		}
	}
	run.expectExit(expectedStatus)
}

// expectViolation checks that an audit exits with status 1 and blames promiseIndex, counted from 0.
func expectViolation(run *command, promiseIndex int) {
	run.t.Helper()
	if getVerdict(run.expectExit(1), promiseIndex) != finding.Fail {
		run.t.Errorf("expected P%d to fail: %s", promiseIndex+1, run.formatOutput())
	}
}

func getVerdict(run *command, promiseIndex int) finding.Verdict {
	run.t.Helper()
	return decodeOutput[audit.Report](run).Promises[promiseIndex].Verdict
}

// auditResults checks the last replay's answers and every node's chain.
func (n *testNetwork) auditResults() {
	n.t.Helper()
	checkAudit(n.startCommand("audit --results %s", n.getResultsPath()), "P1 P2")
}
