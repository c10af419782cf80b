package audit

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/verify/finding"
)

// The transfer at 100 s is late, and a command pauses n3 and n4 from 180 s to 183 s.
func TestResumeKeepsTheSuspensionThatThePauseLogged(t *testing.T) {
	names := []string{"n3", "n4"}
	for beginMs, expected := range map[int64]finding.Verdict{50_000: finding.Fail, 99_000: finding.Pass} {
		n := newNetworkWithLateTransfer(t, 100_000)
		process := events.Process{StartedUnixMs: n.baseUnixMs, SuspensionBeginUnixMs: n.baseUnixMs + beginMs, SuspensionEndUnixMs: n.baseUnixMs + beginMs + 3000}
		n.addEvent(180_000, events.Event{Action: events.Pause, Nodes: names, Processes: map[string]events.Process{"n3": process, "n4": process}})
		n.addEvent(183_000, events.Event{Action: events.Resume, Nodes: names})
		report := n.runAudit()
		assert.Equal(t, expected, report.Verdict, "suspended at %d ms: %s", beginMs, report.Format())
	}
}

// auditTwoSuspensions suspends n3 and n4 at 99 s, which delays the transfer at 100 s, and again at 150 s.
func auditTwoSuspensions(t *testing.T, reportsEarlier bool) *Report {
	n := newNetworkWithLateTransfer(t, 100_000)
	process := events.Process{StartedUnixMs: n.baseUnixMs, SuspensionBeginUnixMs: n.baseUnixMs + 150_000, SuspensionEndUnixMs: n.baseUnixMs + 153_000}
	if reportsEarlier {
		process.EarlierSuspensions = [][2]int64{{n.baseUnixMs + 99_000, n.baseUnixMs + 102_000}}
	}
	names := []string{"n3", "n4"}
	n.addEvent(180_000, events.Event{Action: events.Pause, Nodes: names, Processes: map[string]events.Process{"n3": process, "n4": process}})
	n.addEvent(183_000, events.Event{Action: events.Resume, Nodes: names})
	return n.runAudit()
}

func TestEarlierSuspensionExemptsALateTransfer(t *testing.T) {
	report := auditTwoSuspensions(t, true)
	assert.Equal(t, finding.Pass, report.Verdict, report.Format())
}

func TestForgottenSuspensionDoesNotViolateP3(t *testing.T) {
	var violation error
	if promise := auditTwoSuspensions(t, false).Promises[latency]; promise.Verdict == finding.Fail {
		violation = fmt.Errorf("P3 fails with 60%% of the nodes up: %v", promise.Findings)
	}
	knownissue.ExpectFailure(t, "audit-misses-forgotten-suspension", violation)
}
