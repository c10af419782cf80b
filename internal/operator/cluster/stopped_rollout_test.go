package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestStoppingTheNetworkSettlesNoDisagreement(t *testing.T) {
	t.Parallel()
	network := startHaltingNetwork(t, true)
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1", "n2"), Release: "candidate", Force: true})
	require.NoError(t, err)
	runDown(t, network)
	_, err = Up(t.Context(), network, UpOptions{ToRelease: "candidate"})
	require.ErrorIs(t, err, plan.ErrDisagreement)
	runDown(t, network)
	_, err = Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, Release: "candidate"})
	require.ErrorIs(t, err, plan.ErrDisagreement)
	requireNames(t, findNames(t, network, runsCandidate), os.Remove(network.GetPath("nodes", hosttest.HaltFileName)), "n1", "n2")
	runDown(t, network)
	_, err = Up(t.Context(), network, UpOptions{ToRelease: "candidate"})
	requireNames(t, findNames(t, network, runsCandidate), err, "n0", "n1", "n2", "n3")
}

func TestAgreementCheckStartsTheNodesThatHaveMovedAlready(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4})
	addMockRelease(t, network, "candidate")
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1", "n2"), Release: "candidate"})
	require.NoError(t, err)
	runDown(t, network)
	_, err = Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n0", "n3"), Release: "candidate"})
	requireNames(t, findNames(t, network, runsCandidate), err, "n0", "n1", "n2", "n3")
}

func TestUpMovesTheLastStoppedNodeWithoutStartingItsOldRelease(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 5})
	addMockRelease(t, network, "candidate")
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1", "n2", "n3", "n4"), Release: "candidate"})
	require.NoError(t, err)
	runDown(t, network)
	countStarts := func() int {
		timeline, err := network.ReadEvents()
		require.NoError(t, err)
		return len(collections.Filter(timeline, func(event events.Event) bool {
			return event.Action == events.Start && slices.Contains(event.Nodes, "n0")
		}))
	}
	earlierCount := countStarts()
	_, err = Up(t.Context(), network, UpOptions{ToRelease: "candidate"})
	requireNames(t, findNames(t, network, runsCandidate), err, "n0", "n1", "n2", "n3", "n4")
	var violation error
	if startCount := countStarts() - earlierCount; startCount > 1 {
		violation = fmt.Errorf("n0 was started %d times, first on its old release", startCount)
	}
	knownissue.ExpectFailure(t, "up-starts-old-release-first", violation)
}

func TestThirdReleaseSettlesNoDisagreementOfAStoppedNetwork(t *testing.T) {
	t.Parallel()
	network := startHaltingNetwork(t, true)
	addMockRelease(t, network, "third")
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1", "n2"), Release: "candidate", Force: true})
	require.NoError(t, err)
	runDown(t, network)
	_, err = Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n3"), Release: "third"})
	require.ErrorIs(t, err, plan.ErrDisagreement)
	require.Empty(t, plan.FilterByRelease(getStatuses(t, network), "third"))
}

// startWithInvalidProposal returns five mocks, three on the release "candidate". n0 has rejected a block of n1, whose demotion has expired.
func startWithInvalidProposal(t *testing.T) *apply.Executor {
	network := startNetwork(t, UpOptions{NodeCount: 5})
	addMockRelease(t, network, "candidate")
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1", "n2", "n3"), Release: "candidate"})
	statuses := getStatuses(t, network)
	proposals := []client.InvalidProposal{{Proposer: "n1", Height: 7, TimeUnixMs: statuses[1].Detail.StartedAtUnixMs}}
	require.NoError(t, errors.Join(err, statefile.WriteJSON(vfs.OS{}, filepath.Join(statuses[0].DataDirectory, hosttest.InvalidProposalsFileName), proposals)))
	return network
}

func TestNoUnforcedCommandSpreadsAReleaseThatProposedAnInvalidBlock(t *testing.T) {
	t.Parallel()
	network := startWithInvalidProposal(t)
	_, err := Add(t.Context(), network, AddOptions{Release: "candidate"})
	require.ErrorIs(t, err, plan.ErrInvalidProposal)
	_, err = Up(t.Context(), network, UpOptions{ToRelease: "candidate"})
	require.ErrorIs(t, err, plan.ErrInvalidProposal)
	_, err = Add(t.Context(), network, AddOptions{})
	requireNames(t, findNames(t, network, runsCandidate), err, "n1", "n2", "n3")
	// A block of an earlier process counts against no release that the node gets later.
	for _, release := range []string{host.DefaultRelease, "candidate"} {
		_, err = Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, Release: release})
		require.NoError(t, err)
	}
}

func TestRolloutStopsForAnInvalidBlockFromBeforeACrash(t *testing.T) {
	t.Parallel()
	network := startWithInvalidProposal(t)
	applyShortFault(t, network, host.Kill, "n1")
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, Release: "candidate"})
	require.ErrorIs(t, err, plan.ErrInvalidProposal)
}

func TestRollbackIgnoresANodeThatHadDivergedOnItsRelease(t *testing.T) {
	statuses := []inventory.NodeStatus{{Node: inventory.Node{Name: "n5", State: inventory.Active}, Release: host.DefaultRelease, Health: client.HealthDiverged}}
	r := &plan.Rollout{RestartOptions: plan.RestartOptions{Release: host.DefaultRelease}, IsRollback: true}
	require.NoError(t, r.CheckDivergence(statuses))
	r.IsDone = map[string]bool{"n5": true}
	require.ErrorIs(t, r.CheckDivergence(statuses), plan.ErrDiverged)
}
