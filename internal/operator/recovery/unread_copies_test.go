package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
)

// buildUnreadSituation is buildSituation, with the disks that were read. An old copy (o) has replaced a node's disk, and has a new key.
func buildUnreadSituation(letters string) (guard quorumGuard, plan *Plan, read []Node) {
	guard, plan = buildSituation(strings.ReplaceAll(letters, "o", "w"))
	for index, letter := range letters {
		key, node := chain.ValidatorID(index+1), Node{Name: guard.Nodes[index].Name, Survey: Survey{Key: chain.ValidatorID(index + 100)}}
		switch letter {
		case 'i':
			node.Key = key
		case 'w':
			node.ErasedKeys = []chain.ValidatorID{key}
		case 'u', 'j':
			guard.SilentHosts = map[string]string{"far:7400": "connection refused"}
			continue
		}
		read = append(read, node)
	}
	return guard, plan, read
}

// Every situation of up to six nodes is tried.
func TestNoEpochStartsWhileAnUnreadDiskMayHoldTheOnlyCopy(t *testing.T) {
	for situations := []string{"i"}; len(situations) > 0; situations = situations[1:] {
		letters := situations[0]
		guard, plan, read := buildUnreadSituation(letters)
		rosterSize := len(plan.rosters[0])
		err := guard.checkNoCopyIsUnread(plan, read)
		if guard.IsQuorum(rosterSize-strings.Count(letters, "i"), rosterSize) && strings.ContainsAny(letters, "ouj") {
			require.ErrorIs(t, err, errUnreadCopies, letters)
			_, arguments, _ := strings.Cut(err.Error(), "--destroyed ")
			require.NoError(t, guard.resolveDestroyed(strings.Split(arguments, ",")))
			require.NoError(t, guard.checkNoCopyIsUnread(plan, read), "the advice of %s", letters)
			for _, node := range read {
				require.NotContains(t, guard.destroyedNodes, node.Name, "the advice keeps every disk that was read")
			}
		} else {
			require.NoError(t, err, letters)
		}
		for _, letter := range "iwouj" {
			if len(letters) < 6 {
				situations = append(situations, letters+string(letter))
			}
		}
	}
}

func TestNoEpochStartsBesideOneOfTwoMembersAndAnUnlistedSpare(t *testing.T) {
	for letters, declared := range map[string]string{"iu": "far:7400", "io": chain.ValidatorID(2).String()} {
		guard, plan, read := buildUnreadSituation(letters)
		plan.hasNoSpare = false
		require.ErrorContains(t, guard.checkNoCopyIsUnread(plan, read), "--destroyed "+declared)
		require.NoError(t, guard.resolveDestroyed([]string{declared}))
		require.NoError(t, guard.checkNoCopyIsUnread(plan, read))
	}
}

func TestRosterThatShrinksFromThreeToTwoHasASpare(t *testing.T) {
	n := newTestNetwork(t, 0)
	state := n.states[0].Clone()
	applyChanges := func(changes ...chain.RosterChange) {
		block, _ := state.Build(nil, chain.Header{Epoch: 1, Proposer: 1}, changes, nil)
		_, err := state.Apply(block)
		require.NoError(t, err)
	}
	applyChanges(ListEpochChanges(state, n.genesis.Validators[:3])...)
	require.False(t, hasSpare(state))
	applyChanges(chain.RosterChange{Kind: chain.Leave, RequestHeight: state.Height, Validator: n.genesis.Validators[2]})
	for range n.genesis.Parameters.Depth + 1 {
		require.True(t, hasSpare(state), "height %d", state.Height)
		applyChanges()
	}
}

func TestThreeOfFiveAreAQuorumOfRelease1(t *testing.T) {
	guard, plan := buildSituation("iiuuu")
	require.NoError(t, guard.checkPlan(plan))
	guard.MayRunRelease1 = true
	require.ErrorIs(t, guard.checkBeforeStopping(), inventory.ErrLiveQuorum)
	require.ErrorIs(t, guard.checkPlan(plan), inventory.ErrLiveQuorum)
	require.NoError(t, guard.resolveDestroyed([]string{"far"}))
	require.NoError(t, guard.checkPlan(plan))
}
