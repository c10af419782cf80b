package cluster

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/protocol/peers"
)

// startHaltingNetwork returns four mocks whose chain halts while only some of them run the release "candidate".
func startHaltingNetwork(t *testing.T, isReported bool, earlierRollouts ...string) *apply.Executor {
	t.Helper()
	network := startNetwork(t, UpOptions{NodeCount: 4})
	addMockRelease(t, network, "candidate")
	for _, release := range earlierRollouts {
		_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, Release: release})
		require.NoError(t, err)
	}
	require.NoError(t, statefile.WriteJSON(vfs.OS{}, network.GetPath("nodes", hosttest.HaltFileName), hosttest.Halt{Height: 100, IsReported: isReported}))
	return network
}

func runsCandidate(status inventory.NodeStatus) bool { return status.Release == "candidate" }

func TestRolloutGoesOnOnlyAfterANewBlock(t *testing.T) {
	t.Parallel()
	network := startHaltingNetwork(t, false)
	network.ProgressTimeout = 2 * idleCheckDelay
	ctx, cancel := context.WithTimeout(t.Context(), hosttest.WaitTimeout)
	defer cancel()
	for range 2 {
		_, err := Restart(ctx, network, plan.RestartOptions{Selector: plan.Selector{All: true}, Release: "candidate"})
		requireErrorText(t, err, "accept no new blocks")
		requireNames(t, findNames(t, network, runsCandidate), nil, "n1")
	}
}

func TestOnlyARollbackRestartsANetworkThatADisagreementHasHalted(t *testing.T) {
	t.Parallel()
	for name, earlierRollouts := range map[string][]string{"first attempt": nil, "after a full rollback": {"candidate", host.DefaultRelease}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startHaltingNetwork(t, true, earlierRollouts...)
			_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1", "n2"), Release: "candidate", Force: true})
			require.NoError(t, err)
			for _, selector := range []plan.Selector{{All: true}, {Release: host.DefaultRelease}, selectNames("n3")} {
				_, err = Restart(t.Context(), network, plan.RestartOptions{Selector: selector, Release: "candidate"})
				requireErrorText(t, err, "the releases disagree")
			}
			_, err = Up(t.Context(), network, UpOptions{ToRelease: "candidate"})
			requireErrorText(t, err, "the releases disagree")
			names, err := Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{Release: "candidate"}, Release: host.DefaultRelease})
			requireNames(t, names, err, "n1", "n2")
		})
	}
}

func TestRollbackContinuesThroughADisagreement(t *testing.T) {
	t.Parallel()
	network := startHaltingNetwork(t, true, "candidate")
	ctx, cancel := context.WithTimeout(t.Context(), hosttest.WaitTimeout)
	defer cancel()
	names, err := Restart(ctx, network, plan.RestartOptions{Selector: plan.Selector{All: true}, Release: host.DefaultRelease})
	requireNames(t, names, err, "n1", "n0", "n2", "n3")
}

func TestRolloutLeavesTheNodesThatItsReleaseHasOutvoted(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4})
	addMockRelease(t, network, "candidate")
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1", "n2", "n3"), Release: "candidate"})
	current, inventoryErr := network.GetInventory(t.Context())
	require.NoError(t, errors.Join(err, inventoryErr))
	current.Nodes[0].SetDetail(&client.Status{Health: client.HealthDiverged})
	_, err = (&plan.Rollout{RestartOptions: plan.RestartOptions{Release: "candidate"}, IncludesJoiners: true}).ChooseBatch(current)
	require.ErrorIs(t, err, plan.ErrDiverged)
}

func TestRolloutStopsForACanaryThatProposedAnInvalidBlock(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4})
	addMockRelease(t, network, "candidate")
	moveNodes := func(selector plan.Selector, release string) error {
		_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selector, Release: release})
		return err
	}
	path := filepath.Join(getStatuses(t, network)[0].DataDirectory, hosttest.DemotionsFileName)
	demotions := []client.Demotion{{Name: "n1", Fault: string(peers.Invalid), Height: 7}}
	require.NoError(t, errors.Join(moveNodes(selectNames("n1"), "candidate"), statefile.WriteJSON(vfs.OS{}, path, demotions)))
	for range 2 { // The demotion has expired by the second attempt.
		requireErrorText(t, moveNodes(plan.Selector{All: true}, "candidate"), "reject what its release proposes")
		requireNames(t, findNames(t, network, runsCandidate), os.RemoveAll(path), "n1")
	}

	// A demotion from a node's previous release stops no rollout.
	require.NoError(t, errors.Join(statefile.WriteJSON(vfs.OS{}, path, demotions), moveNodes(selectNames("n1"), host.DefaultRelease)))
	require.NoError(t, moveNodes(plan.Selector{All: true}, "candidate"))
}
