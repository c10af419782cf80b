package node

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/engine"
)

func TestDroppedTransfersAreLogged(t *testing.T) {
	var output strings.Builder
	node := &Node{logger: slog.New(slog.NewTextHandler(&output, nil)), pendingTransfers: []engine.PendingTransfer{{IsDelegated: true}}}
	node.logDroppedTransfers()
	require.Empty(t, output.String())
	node.pendingTransfers = append(node.pendingTransfers, engine.PendingTransfer{})
	node.logDroppedTransfers()
	require.Contains(t, output.String(), "transfer_count=1")
}

func TestNodeThatIsCatchingUpGetsTimeToDelegateItsTransfers(t *testing.T) {
	for pendingCount, expectedDelay := range []time.Duration{0, shutdownTimeout} {
		synctest.Test(t, func(t *testing.T) {
			stopRequested := make(chan struct{})
			close(stopRequested)
			node, startedAt := &Node{health: &healthMonitor{}, stopRequested: stopRequested}, time.Now()
			node.health.report = healthReport{health: engine.CatchingUp, engine: engine.Status{PendingTransfers: pendingCount}}
			require.ErrorIs(t, node.enforceShutdownTimeout(t.Context()), errStopped)
			require.Equal(t, expectedDelay, time.Since(startedAt))
		})
	}
}
