package cluster

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
)

// runDuringTimedFault calls run while n0 has a fault with a duration, and then ends that fault.
func runDuringTimedFault(t *testing.T, network *apply.Executor, action host.Action, run func()) {
	timed, err := apply.OpenExecutor(network.GetDirectory())
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The first progress message follows the fault.
	runOnce := sync.OnceFunc(func() { run(); cancel() })
	timed.ReportProgress = func(string, ...any) { runOnce() }
	_, err = Fault(ctx, timed, FaultOptions{Action: action, Selector: selectNames("n0"), Duration: time.Hour})
	require.ErrorIs(t, err, context.Canceled)
}

func TestPermanentFaultOutlastsATimedOneOfAnotherKind(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 1})
	applyFault(t, network, host.Pause, "n0")
	runDuringTimedFault(t, network, host.Kill, func() {})
	require.True(t, getStatuses(t, network)[0].Paused, "a pause before the kill")

	applyFault(t, network, host.Resume, "n0")
	runDuringTimedFault(t, network, host.Kill, func() { applyFault(t, network, host.Pause, "n0") })
	require.True(t, getStatuses(t, network)[0].Paused, "a pause during the kill")

	runDuringTimedFault(t, network, host.Kill, func() { applyFault(t, network, host.Resume, "n0") })
	require.True(t, getStatuses(t, network)[0].IsServing(), "a resume during the kill")

	applyFault(t, network, host.Kill, "n0")
	runDuringTimedFault(t, network, host.Wipe, func() {})
	require.Zero(t, getStatuses(t, network)[0].PID, "a kill before the wipe")
}
