package cluster

import (
	"context"
	"fmt"
	"math"
	"slices"

	"rowena.example/snownet/internal/operator/host"
)

// chooseArchiveSuccessors returns a voter for each archive node among leavers whose site would be
// left without one: another node of that site, or else any archive node or voter.
func chooseArchiveSuccessors(statuses []NodeStatus, leavers []string) []string {
	voters := filterSlice(statuses, NodeStatus.IsVoter)
	var successors []string
	for _, leaver := range statuses {
		if !leaver.Archive || leaver.State == Drained || !slices.Contains(leavers, leaver.Name) || len(voters) == 0 {
			continue
		}
		rankVoter := func(voter NodeStatus) (rank int) {
			if voter.Site == leaver.Site {
				rank += 2
			}
			if voter.Archive || slices.Contains(successors, voter.Name) {
				rank++
			}
			return rank
		}
		successors = appendUnique(successors, slices.MaxFunc(voters, func(a, b NodeStatus) int { return rankVoter(a) - rankVoter(b) }).Name)
	}
	return successors
}

// handOverArchives promotes successors, and waits until a node that stays holds all the history
// that the archive nodes among leavers hold.
func (n *Network) handOverArchives(ctx context.Context, leavers, successors []string) error {
	if len(successors) == 0 {
		return nil
	}
	n.ReportProgress("handing the archive role to %s", FormatNames(successors))
	if _, err := n.applyAction(ctx, host.ActionRequest{Action: host.Promote, Names: successors}); err != nil {
		return err
	}
	return n.waitUntil(ctx, "copy the archived history", nil, func(statuses []NodeStatus) ([]NodeStatus, error) {
		archives := filterSlice(statuses, func(status NodeStatus) bool { return status.Archive && status.State != Drained })
		leaving := filterSlice(archives, func(status NodeStatus) bool { return slices.Contains(leavers, status.Name) })
		staying := filterSlice(archives, func(status NodeStatus) bool { return status.State == Active })
		if len(leaving) == 0 || holdsHistoryOf(staying, leaving) {
			return nil, nil
		}
		if slices.ContainsFunc(leaving, func(status NodeStatus) bool { return status.PID == 0 }) {
			return nil, fmt.Errorf("an archive node among %s is stopped, and no other holds the whole history: run 'snownet fault start' on it", FormatNames(listNames(leaving)))
		}
		return append(staying, leaving...), nil
	})
}

// holdsHistoryOf reports whether one serving archive node among holders has every block that the
// nodes of originals have. An original that does not report is assumed to have all.
func holdsHistoryOf(holders, originals []NodeStatus) bool {
	fromHeight := uint64(math.MaxUint64)
	for _, original := range originals {
		if original.Detail == nil {
			fromHeight = 1
		} else {
			fromHeight = min(fromHeight, max(1, original.Detail.HistoryFromHeight))
		}
	}
	return slices.ContainsFunc(holders, func(holder NodeStatus) bool {
		return holder.IsServing() && holder.Detail.Archive && holder.Detail.HistoryFromHeight <= fromHeight
	})
}
