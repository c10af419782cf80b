package p2p

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCoarseTimerFiresWithoutTraffic(t *testing.T) {
	node := startNode(t, newTestConfig(1))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	late := node.After(time.Hour)
	for _, delay := range []time.Duration{0, time.Millisecond, 20 * time.Millisecond} {
		startedAt := time.Now()
		require.True(t, node.Sleep(ctx, delay))
		require.GreaterOrEqual(t, time.Since(startedAt), delay)
	}
	select {
	case <-late:
		t.Error("a timer fired an hour early")
	default:
	}
	cancel()
	require.False(t, node.Sleep(ctx, time.Hour))
}

func TestCoarseTimersShareAWakeUp(t *testing.T) {
	timers := coarseTimers{pending: []coarseTimer{{10, 15, make(chan struct{})}, {14, 21, make(chan struct{})}, {100, 150, make(chan struct{})}}}
	require.EqualValues(t, 15, timers.fireDue(9))
	require.EqualValues(t, 150, timers.fireDue(15))
	require.Zero(t, timers.fireDue(100))
}
