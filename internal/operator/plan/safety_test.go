package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/knownissue"
)

// checkDrain is the decision that lets the named nodes leave.
func checkDrain(current inventory.Inventory, names []string) error {
	if _, err := DecideDrain(names)(current); err != nil {
		return err
	}
	return CheckHandOver(current, names)
}

func chooseBatch(current inventory.Inventory, names []string, isResync bool) ([]string, error) {
	rollout := Rollout{RestartOptions: RestartOptions{Resync: isResync, BatchSize: len(names)}, IsSelected: collections.BuildSet(names)}
	return rollout.ChooseBatch(current)
}

func TestDrainsAndRestartsAreRefusedForATypedCause(t *testing.T) {
	for _, test := range []struct {
		letters                string
		drain, restart, resync error
	}{
		{"vAvv", nil, nil, nil},
		{"AAvv", nil, nil, nil},
		{"Avvv", inventory.ErrHistory, nil, inventory.ErrHistory},
		{"Abvv", inventory.ErrHistory, nil, inventory.ErrHistory},
		{"ASvvvv", inventory.ErrHistory, nil, inventory.ErrHistory},
		{"SAvv", nil, nil, nil},
		{"vAss", inventory.ErrQuorum, inventory.ErrQuorum, inventory.ErrQuorum},
		{"vAvu", nil, inventory.ErrQuorum, inventory.ErrQuorum},
		{"vArr", inventory.ErrQuorum, inventory.ErrQuorum, inventory.ErrQuorum},
		{"rAvv", ErrReserved, ErrReserved, ErrReserved},
		{"sbvv", inventory.ErrHistory, nil, inventory.ErrHistory},
	} {
		current, names := buildInventory(test.letters), []string{"n0"}
		_, restartErr := chooseBatch(current, names, false)
		_, resyncErr := chooseBatch(current, names, true)
		require.ErrorIs(t, checkDrain(current, names), test.drain, test.letters)
		require.ErrorIs(t, restartErr, test.restart, test.letters)
		require.ErrorIs(t, resyncErr, test.resync, test.letters)
	}
}

// countOthers returns the number of nodes besides names that have one of the conditions.
func countOthers(letters string, names []string, conditions string) (count int) {
	for index, status := range buildInventory(letters).Nodes {
		if !slices.Contains(names, status.Name) && strings.ContainsRune(conditions, rune(letters[index])) {
			count++
		}
	}
	return count
}

// requireCopies checks from the letters alone that block 3 stays on an archive node, and the newest one on a voter.
func requireCopies(t *rapid.T, letters string, removed []string) {
	if mayHoldOldBlock := "AsSup"; countOthers(letters, removed, mayHoldOldBlock) < countOthers(letters, nil, mayHoldOldBlock) {
		require.Positive(t, countOthers(letters, removed, "A"), "block 3 has no other copy")
	}
	require.Positive(t, countOthers(letters, removed, "vAb"))
}

func TestNoPermittedDrainOrResyncRemovesALastCopy(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		letters := drawLetters(t) + rapid.SampledFrom([]string{"A", "b", "S"}).Draw(t, "archive")
		current := buildInventory(letters)
		names := drawNames(t, current)
		if checkDrain(current, names) == nil {
			requireCopies(t, letters, names)
		}
		if batch, err := chooseBatch(current, names, true); err == nil {
			requireCopies(t, letters, batch)
		}
	})
}

func TestNoPermittedRestartCostsAQuorum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		letters := drawLetters(t)
		current := buildInventory(letters)
		_, rosterSize := current.GetHead()
		batch, err := chooseBatch(current, drawNames(t, current), rapid.Bool().Draw(t, "isResync"))
		// A roster of two has no quorum without either node.
		if voterCount := countOthers(letters, batch, "vAb"); err == nil && voterCount < countOthers(letters, nil, "vAb") && rosterSize > 2 {
			require.True(t, current.IsQuorum(voterCount, rosterSize), "%v leaves %d of %d", batch, voterCount, rosterSize)
		}
	})
}

func TestUnknownNodeNeverPermitsADeletion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		letters := drawLetters(t) + "A"
		current := buildInventory(letters)
		names, index := drawNames(t, current), rapid.IntRange(1, len(letters)-1).Draw(t, "silent")
		if slices.Contains(names, current.Nodes[index].Name) || !current.Nodes[index].IsPresent() {
			return
		}
		silent := buildInventory(letters)
		silent.Nodes[index].Detail, silent.Nodes[index].Health, silent.Nodes[index].HostUnreachable = nil, inventory.HealthUnreachable, true
		require.False(t, current.CanDelete(names) != nil && silent.CanDelete(names) == nil)
		require.False(t, CheckHandOver(current, names) != nil && CheckHandOver(silent, names) == nil)
	})
}

func TestChurnStaysWithinItsLimits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		letters := drawLetters(t)
		current, limits := buildInventory(letters), ChurnLimits{TargetSize: len(letters), DownLimit: rapid.IntRange(1, 3).Draw(t, "downLimit")}
		joinCount := rapid.IntRange(0, 3).Draw(t, "joinCount")
		switch action, names, err := limits.ChooseAction(current, joinCount, rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))); {
		case err != nil:
			require.ErrorIs(t, err, ErrNoRoom)
		case action == ChurnJoin:
			require.Less(t, joinCount, limits.DownLimit)
		default:
			require.Less(t, len(letters)-countOthers(letters, nil, "vAbD"), limits.DownLimit)
			require.Equal(t, countOthers(letters, nil, "vAb")-1, countOthers(letters, names, "vAb"), "the chosen node must be an unreserved voter")
		}
	})
}

func TestChurnDoesNotGrowTheNetworkWhileNoNodeMayLeave(t *testing.T) {
	current, random := buildInventory("Avvvvvvvss"), rand.New(rand.NewPCG(1, 0))
	_, _, err := ChurnLimits{TargetSize: 10, DownLimit: 2}.ChooseAction(current, 0, random)
	require.ErrorIs(t, err, ErrNoRoom)
	action, _, err := ChurnLimits{TargetSize: 11, DownLimit: 2}.ChooseAction(current, 0, random)
	require.NoError(t, err)
	require.Equal(t, ChurnJoin, action)
}

// A run may end after any action, and the next one takes the size that it finds as its target.
func TestRepeatedChurnKeepsTheSize(t *testing.T) {
	letters, random := "Avvvvv", rand.New(rand.NewPCG(1, 0))
	for runCount := 0; runCount < 100 && 5 <= len(letters) && len(letters) <= 7; runCount++ {
		action, _, err := ChurnLimits{TargetSize: len(letters), DownLimit: 1}.ChooseAction(buildInventory(letters), 0, random)
		if require.NoError(t, err); action == ChurnJoin {
			letters += "v"
		} else if action == ChurnDrain {
			letters = letters[:len(letters)-1]
		}
	}
	var violation error
	if len(letters) < 5 || len(letters) > 7 {
		violation = fmt.Errorf("runs of one action have turned 6 nodes into %d", len(letters))
	}
	knownissue.ExpectFailure(t, "repeated-churn-drifts", violation)
}

func TestHostDeletesOnlyDrainedNodesAndSupersededCopies(t *testing.T) {
	current := buildInventory("Dsvv")
	current.Nodes[1].Host, current.Nodes[2].Host = current.Nodes[0].Host, current.Nodes[0].Host
	require.Equal(t, []string{"n0", "n3"}, BuildUninstallConditions(current.Nodes[0].Host, current, inventory.Copies{}).DrainedNames)
}
