package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/storage/label"
)

// buildSituation has one letter for each node: intact and stopped (i), wiped (w), on a host that does
// not answer (u), the same but serving (s), or the same but outside the known roster (j).
func buildSituation(letters string) (guard quorumGuard, plan *Plan) {
	guard.Theta, plan = chain.DefaultParameters().Theta, &Plan{rosters: make([][]chain.Validator, 1), hasNoSpare: true}
	for index, letter := range letters {
		validator := chain.Validator{ID: chain.ValidatorID(index + 1), Name: fmt.Sprint("n", index)}
		node := inventory.NodeStatus{Node: inventory.Node{Name: validator.Name, Host: "near:7400", State: inventory.Active}, Health: inventory.HealthStopped}
		if letter != 'j' {
			plan.rosters[0] = append(plan.rosters[0], validator)
		}
		if letter == 'i' {
			plan.intactKeys = append(plan.intactKeys, validator.ID)
		} else if letter != 'w' {
			node.Host, node.Health, node.HostUnreachable = "far:7400", inventory.HealthUnreachable, true
		}
		if letter == 's' {
			node.SetDetail(&client.Status{Health: client.HealthServing, Voting: true})
		}
		guard.Nodes = append(guard.Nodes, node)
	}
	return guard, plan
}

func TestDestroyedNodeIsLostUnlessItsDiskWasRead(t *testing.T) {
	guard, _ := buildSituation("iiwwuu")
	guard.unreadable = map[string]string{"n2": syscall.EIO.Error(), "n3": syscall.EIO.Error()}
	guard.destroyedNodes = []string{"n0", "n2", "n4"}
	require.Equal(t, []string{"n2", "n4"}, guard.listLostNodes())
}

func TestNoEpochStartsWhileAQuorumMayRun(t *testing.T) {
	for letters, isRefused := range map[string]bool{
		"iiuuuu": true, "iiwuuu": true, "iiwwuujj": true, "iiwwws": true,
		"iiiuuu": false, "iiwwuu": false, "iiwwww": false,
	} {
		guard, plan := buildSituation(letters)
		if err := guard.checkPlan(plan); isRefused {
			require.ErrorIs(t, err, inventory.ErrLiveQuorum, letters)
		} else {
			require.NoError(t, err, letters)
		}
	}
}

func TestNoEpochStartsBesideOneOfTwoMembersAndItsPossibleSpare(t *testing.T) {
	guard, plan := buildSituation("iuj")
	require.ErrorIs(t, guard.checkPlan(plan), inventory.ErrLiveQuorum)
	for _, name := range []string{"n1", "n2"} {
		guard.destroyedNodes = []string{name}
		require.NoError(t, guard.checkPlan(plan), "%s is destroyed", name)
	}
	guard.destroyedNodes, guard.Nodes[2].State = nil, inventory.Drained
	require.NoError(t, guard.checkPlan(plan), "the drain has ended")
	guard.Nodes[2].Health, guard.Nodes[2].HostUnreachable, guard.Nodes[2].MayHaveMissedDrain = inventory.HealthStopped, false, true
	require.ErrorIs(t, guard.checkPlan(plan), inventory.ErrLiveQuorum, "the drain has ended without the spare's host")
	guard.destroyedNodes = []string{"n2"}
	require.NoError(t, guard.checkPlan(plan))
	guard.destroyedNodes, guard.Nodes, guard.deletedNodes = nil, guard.Nodes[:2], guard.deletedNodes.Add("n2")
	require.ErrorIs(t, guard.checkPlan(plan), inventory.ErrLiveQuorum, "the spare's host was removed")
	guard.destroyedNodes = []string{"n1"}
	require.NoError(t, guard.checkPlan(plan))
}

func TestNoEpochStartsBesideAnEpochThatNoReadableDiskHas(t *testing.T) {
	guard, plan := buildSituation("iiiuuu")
	plan.knownEpoch = 1
	require.ErrorIs(t, guard.checkPlan(plan), inventory.ErrLiveQuorum, "the roster of epoch 1 is unknown")
	guard.recorded = spec.RecoveryRecord{Epoch: 1, Members: []string{"n3", "n4", "n5"}}
	require.ErrorIs(t, guard.checkPlan(plan), inventory.ErrLiveQuorum)
	guard.destroyedNodes = []string{"n3", "n4", "n5"}
	require.NoError(t, guard.checkPlan(plan))
	guard.destroyedNodes, guard.recorded.Members = nil, []string{"n0", "n1", "n2"}
	require.NoError(t, guard.checkPlan(plan), "the first recovery was interrupted")
}

func TestInterruptedAnnouncementIsRepeatedBesideAnUnmanagedValidator(t *testing.T) {
	for name, test := range map[string]struct {
		status    client.Status
		isRefused bool
	}{
		"earlier epoch":   {client.Status{Epoch: new(uint32(0)), AcceptedHeight: 9}, false},
		"announced epoch": {client.Status{Epoch: new(uint32(1)), AcceptedHeight: 9}, true},
		"empty disk":      {client.Status{Epoch: new(uint32(0))}, true},
		"unknown epoch":   {client.Status{}, true},
	} {
		guard, plan := buildSituation("iiiii")
		plan.knownEpoch, guard.Nodes[4].Unmanaged = 1, true
		test.status.Health, test.status.ValidatorID = client.HealthStalled, plan.rosters[0][4].ID.String()
		guard.Nodes[4].SetDetail(&test.status)
		require.Equal(t, test.isRefused, errors.Is(guard.checkPlan(plan), inventory.ErrLiveQuorum), name)
	}
}

func TestUnreadableDisksAreLostOnlyIfTheyAreNoQuorumAndNotFull(t *testing.T) {
	guard, plan := buildSituation("iiwwww")
	guard.unreadable, guard.hasIntactFiles = map[string]string{"n2": errDiskFull.Error()}, map[string]bool{"n2": true}
	require.ErrorContains(t, guard.checkPlan(plan), "free space")
	guard.hasIntactFiles = nil
	names := []string{"n2", "n3", "n4", "n5"}
	for _, name := range names[:2] {
		guard.unreadable[name] = syscall.EIO.Error()
	}
	require.NoError(t, guard.checkPlan(plan))
	for _, name := range names {
		guard.unreadable[name] = syscall.EIO.Error()
	}
	require.ErrorIs(t, guard.checkPlan(plan), inventory.ErrLiveQuorum)
	require.NoError(t, guard.resolveDestroyed(names))
	require.NoError(t, guard.checkPlan(plan))
}

func TestQuorumOfAGrowingRosterMustOutlastItsJoins(t *testing.T) {
	guard, _ := buildSituation("ssswww")
	require.False(t, guard.isQuorumLasting(40))
	guard.Nodes[0].AcceptedHeight = 40
	require.True(t, guard.isQuorumLasting(40))
	guard, _ = buildSituation("ssssww")
	require.True(t, guard.isQuorumLasting(40))
}

func TestDestroyedHostsCountAsStoppedUnlessTheyAnswer(t *testing.T) {
	guard, plan := buildSituation("iiuuuu")
	require.ErrorContains(t, guard.checkBeforeStopping(), "far:7400")
	for _, name := range []string{"far", "far:7400"} {
		guard := guard
		require.NoError(t, guard.resolveDestroyed([]string{name}))
		require.NoError(t, guard.checkBeforeStopping())
		require.NoError(t, guard.checkPlan(plan))
	}
	err := guard.resolveDestroyed([]string{"near"})
	require.ErrorContains(t, err, "not destroyed")
	guard, _ = buildSituation("iiuuus")
	err = guard.resolveDestroyed([]string{"far"})
	require.ErrorContains(t, err, "n5 or its host answers")
}

func TestOperatorNamesTheReleaseUnlessOnlyOneCanBeRunning(t *testing.T) {
	newRelease := func(name string, peerProtocol, nodeCount int) observe.ReleaseSummary {
		return observe.ReleaseSummary{Release: host.Release{Name: name, PeerProtocol: peerProtocol}, NodeCount: nodeCount}
	}
	releases := []observe.ReleaseSummary{newRelease("first", 1, 0), newRelease("good", p2p.ProtocolVersion, 0), newRelease("new", p2p.ProtocolVersion, 3)}
	for name, expected := range map[string]string{"": "new", "good": "good"} {
		chosen, err := chooseRelease(name, releases, false)
		require.NoError(t, err)
		require.Equal(t, expected, chosen.Name)
	}
	for name, expected := range map[string]string{"": "pass --release", "first": "protocol", "missing": "no host"} {
		_, err := chooseRelease(name, releases, true)
		require.ErrorContains(t, err, expected)
	}
	releases[1].NodeCount++
	_, err := chooseRelease("", releases, false)
	require.ErrorContains(t, err, "(good new)")
}

// Four hosts looked reinstalled, so their nodes were created again. The old disks may only be unmounted.
func TestKeysOfReplacedInstancesAreIntactUntilThoseAreDestroyed(t *testing.T) {
	guard, plan := buildSituation("iiwwww")
	for index := 2; index < 6; index++ {
		node := &guard.Nodes[index]
		node.Host, node.Disk.Reason, node.ReplacedInstances = "new:7400", label.Available, []chain.InstanceID{{byte(index)}}
	}
	require.ErrorIs(t, guard.checkPlan(plan), inventory.ErrLiveQuorum)
	require.ErrorContains(t, guard.checkPlan(plan), "replaced without being erased")
	for _, destroyed := range [][]string{{"new"}, {"n2", "n3", "n4", "n5"}} {
		resolved := guard
		require.NoError(t, resolved.resolveDestroyed(destroyed))
		require.Empty(t, resolved.destroyedNodes, "the current instances are not named")
		require.NoError(t, resolved.checkPlan(plan))

		resolved.Nodes = slices.Clone(resolved.Nodes)
		for index := 2; index < 6; index++ {
			resolved.Nodes[index].ReplacedInstances = []chain.InstanceID{{byte(index)}, {byte(index), 1}}
		}
		require.ErrorIs(t, resolved.checkPlan(plan), inventory.ErrLiveQuorum, "the record covers no later instance")
	}
	plan.intactKeys = []chain.ValidatorID{1, 2, 3, 4, 5, 6}
	require.NoError(t, guard.checkPlan(plan), "the roster has the keys of the current instances")
}

// An interrupted recovery has already recorded the instances that its arguments name.
func TestDestroyedInstancesCanBeNamedAgain(t *testing.T) {
	guard, _ := buildSituation("iiwwww")
	for index := 2; index < 6; index++ {
		node, instance := &guard.Nodes[index], chain.InstanceID{byte(index)}
		node.Host, node.Disk.Reason, node.ReplacedInstances = "new:7400", label.Available, []chain.InstanceID{instance}
		guard.recorded.DestroyedInstances = append(guard.recorded.DestroyedInstances, instance)
	}
	guard.Nodes[2].PID = 1
	require.NoError(t, guard.resolveDestroyed([]string{"new", "n2"}))
	require.Empty(t, guard.destroyedNodes, "the current instances are not named")
	require.ErrorContains(t, guard.resolveDestroyed([]string{"near"}), "not destroyed")
}

func TestNewEpochWaitsOnlyIfAValidatorMayRun(t *testing.T) {
	for letters, expected := range map[string]bool{"iiwwww": false, "iiwwwu": true, "iiwwws": true, "iiwwwwj": true} {
		guard, plan := buildSituation(letters)
		require.Equal(t, expected, guard.mayAnyValidatorRun(plan), letters)
	}
	guard, plan := buildSituation("iiwwww")
	plan.rosters[0] = append(plan.rosters[0], chain.Validator{ID: 7, Name: "unlisted"})
	require.True(t, guard.mayAnyValidatorRun(plan))
}

func TestRepeatedNodeNameKeepsItsCurrentInstance(t *testing.T) {
	guard, _ := buildSituation("iiw")
	guard.recorded.DestroyedInstances = []chain.InstanceID{{2}}
	guard.Nodes[2].Disk.Reason, guard.Nodes[2].ReplacedInstances = label.Available, []chain.InstanceID{{2}}
	require.NoError(t, guard.resolveDestroyed([]string{"n2"}))
	require.Empty(t, guard.destroyedNodes)
}

// Every situation of up to six nodes is tried.
func TestNoEpochStartsBesideMembersThatMayBeAQuorum(t *testing.T) {
	for situations, permittedCount := []string{"i"}, 0; len(situations) > 0; situations = situations[1:] {
		letters := situations[0]
		guard, plan := buildSituation(letters)
		if guard.checkPlan(plan) == nil {
			permittedCount++
			require.NotContains(t, letters, "s", "a node still serves")
			require.False(t, guard.IsQuorum(strings.Count(letters, "u"), len(plan.rosters[0])), letters)
		}
		for _, letter := range "iwusj" {
			if len(letters) < 6 {
				situations = append(situations, letters+string(letter))
			}
		}
		require.Positive(t, permittedCount)
	}
}
