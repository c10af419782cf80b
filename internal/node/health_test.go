package node

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/protocol/engine"
)

func TestFirstServedTimeIsSetOnce(t *testing.T) {
	h := &healthMonitor{logger: slog.New(slog.DiscardHandler)}
	h.server = api.NewServer(api.Config{Logger: h.logger, Metrics: http.NotFoundHandler()})
	serving := engine.Status{Health: engine.Serving, ServesReads: true}
	h.reportStarting(phaseRestore, "replaying the log")
	require.Zero(t, h.firstServedAtUnixMs.Load())
	h.reportEngineStatus(serving, statesync.Progress{}, h.bootClock.Read())
	require.Positive(t, h.firstServedAtUnixMs.Load())

	const earlierUnixMs int64 = 1
	h.firstServedAtUnixMs.Store(earlierUnixMs)
	h.reportStarting(phaseRestore, "replaying the log")
	h.reportEngineStatus(serving, statesync.Progress{}, h.bootClock.Read())
	require.Equal(t, earlierUnixMs, h.firstServedAtUnixMs.Load())
}

func TestDecideHealth(t *testing.T) {
	head := chainHead{Head: statesync.Head{Height: 10}}
	serving := engine.Status{Health: engine.Serving, ServesReads: true, DurableHeight: 11}
	importing := statesync.Progress{Phase: statesync.PhaseBlocks, LagBlocks: 500}
	growingLag := statesync.Progress{Phase: statesync.PhaseBlocks, LagBlocks: 500, IsLagGrowing: true}
	for _, test := range []struct {
		name        string
		wasServing  bool
		status      engine.Status
		progress    statesync.Progress
		diskFault   string
		health      engine.Health
		reason      string
		servesReads bool
	}{
		{name: "reads wait for the history at first", status: serving, health: engine.CatchingUp, reason: "indexing"},
		{name: "a serving node stays ready while it indexes", wasServing: true, status: serving, health: engine.Serving, servesReads: true},
		{name: "disk fault", wasServing: true, status: serving, diskFault: "full", health: engine.Lagging, reason: "full", servesReads: true},
		{name: "divergence hides a disk fault", wasServing: true, status: engine.Status{Health: engine.Diverged, Reason: "digest", ServesReads: true}, diskFault: "full", health: engine.Diverged, reason: "digest"},
		{name: "a departed roster is no stall", status: engine.Status{Health: engine.Stalled}, progress: importing, health: engine.CatchingUp, reason: "500 blocks behind"},
		{name: "losing ground", status: engine.Status{Health: engine.CatchingUp}, progress: growingLag, health: engine.CatchingUp, reason: "losing ground"},
	} {
		report := decideHealth(healthReport{head: head, servesReads: test.wasServing}, test.status, test.progress, test.diskFault)
		if report.health != test.health || !strings.Contains(report.reason, test.reason) || report.servesReads != test.servesReads {
			t.Errorf("%s: got %s, %q, reads %t; expected %s, %q, reads %t", test.name,
				report.health, report.reason, report.servesReads, test.health, test.reason, test.servesReads)
		}
	}
}
