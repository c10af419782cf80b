package audit

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/events"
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

// auditSuspensions suspends n3 and n4 for 3 s at each of beginTimesMs, and at 170 s. The transfer at 100 s is late.
func auditSuspensions(t *testing.T, beginTimesMs ...int64) *Report {
	n := newNetworkWithLateTransfer(t, 100_000)
	process := events.Process{StartedUnixMs: n.baseUnixMs, SuspensionBeginUnixMs: n.baseUnixMs + 170_000, SuspensionEndUnixMs: n.baseUnixMs + 173_000}
	for _, beginMs := range beginTimesMs[max(0, len(beginTimesMs)-client.MaxEarlierSuspensions):] {
		process.EarlierSuspensions = append(process.EarlierSuspensions, [2]int64{n.baseUnixMs + beginMs, n.baseUnixMs + beginMs + 3000})
	}
	names := []string{"n3", "n4"}
	n.addEvent(180_000, events.Event{Action: events.Pause, Nodes: names, Processes: map[string]events.Process{"n3": process, "n4": process}})
	n.addEvent(183_000, events.Event{Action: events.Resume, Nodes: names})
	return n.runAudit()
}

func TestEarlierSuspensionExemptsALateTransfer(t *testing.T) {
	report := auditSuspensions(t, 99_000)
	assert.Equal(t, finding.Pass, report.Verdict, report.Format())
}

func TestForgottenSuspensionDoesNotViolateP3(t *testing.T) {
	beginTimesMs := []int64{99_000}
	for index := range int64(client.MaxEarlierSuspensions) {
		beginTimesMs = append(beginTimesMs, 110_000+3500*index)
	}
	assert.Equal(t, finding.Unchecked, auditSuspensions(t, beginTimesMs...).Verdict)
	assert.Equal(t, finding.Fail, auditSuspensions(t, beginTimesMs[2:]...).Verdict, "a list that is not full has every suspension")
}
