package plan

import (
	"errors"
	"math/rand/v2"
	"slices"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
)

// ChurnAction is one kind of change that Churn makes.
type ChurnAction string

// A crash is a SIGKILL and a later start.
const (
	ChurnJoin    ChurnAction = "join"
	ChurnDrain   ChurnAction = "drain"
	ChurnRestart ChurnAction = "restart"
	ChurnCrash   ChurnAction = "crash"
)

// ChurnLimits bound the actions of a churn.
type ChurnLimits struct {
	TargetSize int
	// DownLimit is the number of nodes that may be out of service, or joining, at once.
	DownLimit int
}

// ErrNoRoom is the refusal of a turn in which no action is within the limits.
var ErrNoRoom = errors.New("no action is within the limits")

// ChooseAction draws a node, and an action that the limits and the policy allow. joinCount joins are in progress.
func (l ChurnLimits) ChooseAction(current inventory.Inventory, joinCount int, random *rand.Rand) (ChurnAction, []string, error) {
	// A node that is still joining is not in the roster yet, so it does not count as down.
	members := current.Filter(func(status inventory.NodeStatus) bool {
		return status.IsPresent() && !status.Unmanaged && (status.State == inventory.Draining || !status.Owned)
	})
	available := collections.Filter(members, inventory.NodeStatus.IsAvailable)
	candidates := collections.Filter(available, func(status inventory.NodeStatus) bool { return status.State == inventory.Active })
	size := joinCount + len(collections.Filter(members, func(status inventory.NodeStatus) bool {
		return status.State == inventory.Active && status.Reserved != inventory.IntentDelete
	}))

	// While no drain has room, a join above the target would last, and the next churn would take that size as its target.
	hasRoom, maxSize := len(members)-len(available) < l.DownLimit, l.TargetSize
	if hasRoom {
		maxSize += l.DownLimit
	}

	var actions []ChurnAction
	var names []string
	if joinCount < l.DownLimit && size < maxSize && len(available) > 0 {
		actions = append(actions, ChurnJoin)
	}
	if len(candidates) > 0 && hasRoom {
		chosen := candidates[random.IntN(len(candidates))]
		// The size excludes the restarts that CanStop allows only because they are unavoidable.
		if names = []string{chosen.Name}; len(available) > 2 && current.CanStop(names) == nil {
			actions = append(actions, ChurnRestart, ChurnCrash)
			if size >= l.TargetSize && CanChurnDrain(current, chosen) {
				actions = append(actions, ChurnDrain)
			}
		}
	}
	if len(actions) == 0 {
		return "", nil, ErrNoRoom
	}
	if action := actions[random.IntN(len(actions))]; action != ChurnJoin {
		return action, names, nil
	}
	return ChurnJoin, nil, nil
}

// CanChurnDrain allows one copy of the archived history at a time. On a long chain, a successor would
// otherwise be drained before it had finished.
func CanChurnDrain(current inventory.Inventory, chosen inventory.NodeStatus) bool {
	names := []string{chosen.Name}
	if current.CanLeave(names) != nil {
		return false
	}
	if !chosen.Archive {
		return CheckHandOver(current, names) == nil
	}
	return !slices.ContainsFunc(current.Nodes, func(status inventory.NodeStatus) bool {
		return status.Archive && status.IsPresent() && (status.State == inventory.Draining || status.Reserved != "" || status.Detail == nil || status.HasOpenGaps())
	})
}
