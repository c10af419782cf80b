package cluster

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestRollbackLogsTheDisagreementOnce(t *testing.T) {
	t.Parallel()
	network := startHaltingNetwork(t, true, "candidate")
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, Release: host.DefaultRelease})
	require.NoError(t, err)
	timeline, err := network.ReadEvents()
	require.NoError(t, err)
	logged := collections.Filter(timeline, func(event events.Event) bool { return event.Action == events.Disagree })
	require.Len(t, logged, 1)
	require.Positive(t, logged[0].Heights[logged[0].Nodes[0]])
}

func TestRollbackLogsADisagreementThatNoNodeReportsYet(t *testing.T) {
	t.Parallel()
	network := startHaltingNetwork(t, false)
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1", "n2"), Release: "candidate", Force: true, BatchSize: 2})
	require.NoError(t, err)
	proposals := []client.InvalidProposal{{Proposer: "n0", Height: 101, TimeUnixMs: time.Now().UnixMilli()}}
	for _, status := range collections.Filter(getStatuses(t, network), runsCandidate) {
		require.NoError(t, statefile.WriteJSON(vfs.OS{}, filepath.Join(status.DataDirectory, hosttest.InvalidProposalsFileName), proposals))
	}
	_, err = Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1", "n2"), Release: host.DefaultRelease, Force: true, BatchSize: 2})
	require.NoError(t, err)
	timeline, err := network.ReadEvents()
	require.NoError(t, err)
	logged := collections.Filter(timeline, func(event events.Event) bool { return event.Action == events.Disagree })
	require.Len(t, logged, 1)
	require.Equal(t, map[string]uint64{"n1": 101, "n2": 101}, logged[0].Heights)
}

func TestInvalidProposalIsDisputedOnlyIfEachSideExceedsAFifth(t *testing.T) {
	for name, test := range map[string]struct {
		dissenterCount, expectedCount int
		proposal                      client.InvalidProposal
	}{
		"a fifth rejects":    {1, 0, client.InvalidProposal{Height: 8, TimeUnixMs: 2000}},
		"two fifths reject":  {2, 2, client.InvalidProposal{Height: 8, TimeUnixMs: 2000}},
		"a fifth accepts":    {4, 0, client.InvalidProposal{Height: 8, TimeUnixMs: 2000}},
		"decided height":     {2, 0, client.InvalidProposal{Height: 7, TimeUnixMs: 2000}},
		"an earlier process": {2, 0, client.InvalidProposal{Height: 8, TimeUnixMs: 500}},
	} {
		statuses := make([]inventory.NodeStatus, 5)
		for index := range statuses {
			statuses[index].Name = fmt.Sprint("n", index)
			statuses[index].SetDetail(&client.Status{Health: client.HealthServing, Member: true, RosterSize: 5, AcceptedHeight: 7, StartedAtUnixMs: 1000})
			if index < test.dissenterCount {
				statuses[index].Detail.InvalidProposals = []client.InvalidProposal{test.proposal}
			}
		}
		require.Len(t, observe.FindDisputedHeights(statuses), test.expectedCount, name)
	}
}
