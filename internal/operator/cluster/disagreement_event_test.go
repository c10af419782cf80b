package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
)

func TestRollbackLogsTheDisagreementOnce(t *testing.T) {
	t.Parallel()
	network := startHaltingNetwork(t, true, "candidate")
	_, err := network.Restart(t.Context(), RestartOptions{Selector: Selector{All: true}, Release: host.DefaultRelease})
	require.NoError(t, err)
	timeline, err := network.ReadEvents()
	require.NoError(t, err)
	logged := filterSlice(timeline, func(event events.Event) bool { return event.Action == events.Disagree })
	require.Len(t, logged, 1)
	require.Positive(t, logged[0].Heights[logged[0].Nodes[0]])
}
