package audit

import (
	"testing"

	"github.com/stretchr/testify/assert"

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
