package scenario

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/clock"
)

const conditionPollInterval = 500 * time.Millisecond

// condition returns why a running node does not meet it yet, or "". first is the network at the
// beginning of the step, and runningCount the number of nodes that are not absent.
type condition func(node inventory.NodeStatus, first *observe.Report, runningCount int) (obstacle string)

// stallCondition applies to the nodes of listStallCandidates, and the others to the nodes that are not absent.
const stallCondition = "stall"

var conditions = map[string]condition{"snapshot": awaitSnapshot, "roster": awaitRoster, "history": awaitHistory, stallCondition: awaitStall}

func awaitSnapshot(node inventory.NodeStatus, first *observe.Report, _ int) string {
	if node.Detail.SnapshotHeight <= first.AcceptedHeight {
		return fmt.Sprintf("has its newest snapshot at height %d, expected one above %d", node.Detail.SnapshotHeight, first.AcceptedHeight)
	}
	return ""
}

func awaitRoster(node inventory.NodeStatus, _ *observe.Report, runningCount int) string {
	switch {
	case !node.IsVotingAndServing():
		return fmt.Sprintf("is %s, and voting is %t", node.Health, node.Detail.Voting)
	case node.Detail.RosterSize != runningCount:
		return fmt.Sprintf("has a roster of %d, and %d nodes run", node.Detail.RosterSize, runningCount)
	}
	return ""
}

func awaitHistory(node inventory.NodeStatus, _ *observe.Report, _ int) string {
	if node.Detail.Archive && node.Detail.HistoryFromHeight > 1 {
		return fmt.Sprintf("is an archive node, and stores the blocks from height %d only", node.Detail.HistoryFromHeight)
	}
	return ""
}

func awaitStall(node inventory.NodeStatus, _ *observe.Report, _ int) string {
	if node.Health != client.HealthStalled {
		return fmt.Sprintf("is on a side without a quorum, and is %s instead of %s", node.Health, client.HealthStalled)
	}
	return ""
}

// listStallCandidates returns the running nodes whose side of the partitions has no quorum, or that are stalled
// nevertheless. If a partition names some of them, it returns only those.
func listStallCandidates(nodes []inventory.NodeStatus, theta float64) []inventory.NodeStatus {
	getSide := func(node inventory.NodeStatus) string { return fmt.Sprint(slices.Sorted(slices.Values(node.Cuts))) }
	memberCounts := map[string]int{}
	for _, node := range nodes {
		if node.Detail != nil && node.Detail.Member {
			memberCounts[getSide(node)]++
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(nodes), func(node inventory.NodeStatus) bool {
		// A node's own roster counts, since the other side may have evicted it.
		hasQuorum := node.Detail != nil && inventory.Inventory{Theta: theta}.IsQuorum(memberCounts[getSide(node)], node.Detail.RosterSize)
		return node.State != inventory.Active || node.Paused || node.PID == 0 || hasQuorum && node.Health != client.HealthStalled
	})
	if cutOff := slices.DeleteFunc(slices.Clone(candidates), func(node inventory.NodeStatus) bool { return len(node.Cuts) == 0 }); len(cutOff) > 0 {
		return cutOff
	}
	return candidates
}

// WaitForAction waits until every running node meets a condition.
type WaitForAction struct{ Condition string }

func (a *WaitForAction) newDecoder(*fileDecoder, *Step) decoder {
	return decodeScalar(&a.Condition, "one of "+strings.Join(slices.Sorted(maps.Keys(conditions)), ", "), func(text string) (string, bool) {
		return text, conditions[text] != nil
	})
}

func (a *WaitForAction) applyAction(ctx context.Context, r *rehearsal, _ Step, _ uint64) (string, error) {
	var first *observe.Report
	obstacle := "no status was received"
	for {
		if current, err := r.network.GetStatus(ctx, plan.Selector{}); err == nil && ctx.Err() == nil {
			first = cmp.Or(first, current)
			if obstacle = a.findObstacle(current, first, r.parameters.Theta); obstacle == "" {
				return fmt.Sprintf("met at height %d", current.AcceptedHeight), nil
			}
		}
		if !clock.Sleep(ctx, conditionPollInterval) {
			return "", fmt.Errorf("%w: %s", context.Cause(ctx), obstacle)
		}
	}
}

func (a *WaitForAction) findObstacle(current, first *observe.Report, theta float64) string {
	running := slices.DeleteFunc(slices.Clone(current.Nodes), func(node inventory.NodeStatus) bool {
		return node.State != inventory.Active || isAbsent(node)
	})
	if a.Condition == stallCondition {
		if running = listStallCandidates(current.Nodes, theta); len(running) == 0 {
			return "no running node is on a side without a quorum"
		}
	}
	if len(running) == 0 {
		return "the condition applies to no node"
	}
	for _, node := range running {
		if node.Detail == nil || node.Health == client.HealthDiverged {
			return fmt.Sprintf("%s is %s: %s", node.Name, node.Health, node.Reason)
		}
		if obstacle := conditions[a.Condition](node, first, len(running)); obstacle != "" {
			return node.Name + " " + obstacle
		}
	}
	return ""
}
