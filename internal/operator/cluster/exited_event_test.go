package cluster

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/collections"
)

func TestDownLogsWhichNodesHadAlreadyExited(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 3})
	expectedProcess := events.NewProcess(*getStatuses(t, network)[0].Detail)
	require.NotZero(t, expectedProcess.StartedUnixMs)
	applyFault(t, network, host.Pause, "n2")
	require.NoError(t, syscall.Kill(getStatuses(t, network)[1].PID, syscall.SIGKILL))
	clocktest.WaitUntil(t, hosttest.WaitTimeout, "n1 has exited", func() bool { return getStatuses(t, network)[1].PID == 0 })
	_, err := Down(t.Context(), network, DownOptions{})
	require.NoError(t, err)
	timeline, err := network.ReadEvents()
	require.NoError(t, err)
	stops := collections.Filter(timeline, func(event events.Event) bool { return event.Action == events.Stop })
	require.Len(t, stops, 1)
	require.Equal(t, []string{"n1"}, stops[0].ExitedNodes)
	require.Equal(t, []string{"n2"}, stops[0].SilentNodes)
	require.Equal(t, map[string]events.Process{"n0": expectedProcess}, stops[0].Processes)
}

func TestPauseLogsTheProcessOfItsNode(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 1})
	expectedProcess := events.NewProcess(*getStatuses(t, network)[0].Detail)
	applyFault(t, network, host.Pause, "n0")
	timeline, err := network.ReadEvents()
	require.NoError(t, err)
	pauses := collections.Filter(timeline, func(event events.Event) bool { return event.Action == events.Pause })
	require.Len(t, pauses, 1)
	require.Equal(t, expectedProcess.StartedUnixMs, pauses[0].Processes["n0"].StartedUnixMs)
}
