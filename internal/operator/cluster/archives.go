package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/reservation"
)

// handOverHistory returns when the nodes that stay hold every block of leavers, and leavers are
// reserved to leave. They are reserved when it is called. A copy can take hours, in which they keep
// voting, so it releases them meanwhile and decides again afterwards. It returns the last statuses
// of those that are present. With isDecisionStale it decides again even if nothing must be copied.
func (n *Network) handOverHistory(ctx context.Context, leavers []string, isDecisionStale bool) (statuses []NodeStatus, err error) {
	current, err := n.readState()
	if err != nil {
		return nil, err
	}
	isReserved := true
	err = n.waitUntilObserved(ctx, "copy the archived history", nil, n.progressTimeout, func(observed observation) ([]NodeStatus, error) {
		statuses = observed.Filter(func(status NodeStatus) bool { return slices.Contains(leavers, status.Name) && status.IsPresent() })
		successors := chooseArchiveSuccessors(observed.Inventory, leavers, current.Settings.ArchiveCount)
		if err := n.promoteNodes(ctx, successors); err != nil {
			return nil, err
		}
		_, err := n.tryReserve(ctx, observed, reservation.Delete, func(current inventory.Inventory) ([]string, error) {
			if err := checkHandOver(current, leavers); err != nil || isReserved && !isDecisionStale {
				return leavers, err
			}
			return decideDrain(leavers)(current)
		})
		if !isPolicyRefusal(err) && !errors.Is(err, errReserved) {
			return nil, err
		}
		if isReserved {
			n.ReportProgress("not yet: %v", err)
			if errors.Is(err, inventory.ErrHistory) && observed.MayHaveArchive() && !slices.ContainsFunc(observed.Nodes, func(status NodeStatus) bool { return status.Archive && status.Detail != nil }) {
				n.ReportProgress("no archive node answers: if no node copies those heights, start one, or run 'snownet add --archive'")
			}
			if failed := filterSlice(statuses, func(status NodeStatus) bool { return status.Health == inventory.HealthStopped }); len(failed) > 0 && errors.Is(err, inventory.ErrHistory) {
				n.ReportProgress("if the disk of %s has failed, give its blocks up by deleting its data directory", inventory.FormatNames(inventory.ListNames(failed)))
			}
			n.releaseNodes(ctx, leavers, reservation.Delete)
			isReserved = false
		}
		if len(leavers) > 1 && errors.Is(err, inventory.ErrHistory) && findFirstLeaver(observed.Inventory, leavers) != "" {
			return nil, errNeedsStages
		}
		// A stopped node neither says which blocks it has nor serves them.
		stopped := filterSlice(statuses, func(status NodeStatus) bool {
			return status.Health == inventory.HealthStopped && status.Reserved == "" && !isUncontrolled(status)
		})
		if _, err := n.applyAction(ctx, host.ActionRequest{Action: host.Start, Names: inventory.ListNames(stopped)}); err != nil {
			return nil, fmt.Errorf("start the nodes whose blocks must be copied: %w", err)
		}
		return observed.Filter(func(status NodeStatus) bool {
			return slices.Contains(leavers, status.Name) || status.State == inventory.Active && (status.Archive || isBackfilling(status))
		}), nil
	})
	return statuses, err
}

// checkHandOver is Inventory.CheckHistoryIsCopied. But a network without archive nodes keeps only what
// each node's retention allows, so it waits only for the nodes that are still backfilling.
func checkHandOver(current inventory.Inventory, leavers []string) error {
	if !current.MayHaveArchive() && !slices.ContainsFunc(current.Nodes, isBackfilling) {
		return nil
	}
	return current.CheckHistoryIsCopied(leavers)
}

// listCopies is Inventory.ListCopies. But a network without archive nodes has no duty to keep any block.
func listCopies(current inventory.Inventory, leavers []string) inventory.Copies {
	copies := current.ListCopies(leavers)
	if !current.MayHaveArchive() {
		copies.Held = inventory.AllHeights()
	}
	return copies
}

func isBackfilling(status NodeStatus) bool {
	return status.IsServing() && status.Detail.Sync.Phase != ""
}

// chooseArchiveSuccessors returns a successor for each archive node among leavers: another archive
// node of its site, or else a voter of that site, or else any archive node or voter. While fewer than
// archiveCount archive nodes would remain, it prefers a voter, first of all in a site without an archive node.
func chooseArchiveSuccessors(current inventory.Inventory, leavers []string, archiveCount int) (successors []NodeStatus) {
	candidates := current.Filter(func(status NodeStatus) bool {
		// An archive node that is restarting keeps the role, or every restart would create another.
		willVote := status.Archive && status.Health != client.HealthDiverged && isRecovering(status, true)
		return status.State == inventory.Active && !status.Unmanaged && !slices.Contains(leavers, status.Name) &&
			(status.IsVoter() && status.Reserved != inventory.IntentDelete && !status.DeletionAnnounced || willVote)
	})
	for _, leaver := range current.Nodes {
		if !leaver.Archive || !leaver.IsPresent() || !slices.Contains(leavers, leaver.Name) || len(candidates) == 0 {
			continue
		}
		isChosen := buildSet(inventory.ListNames(successors))
		isArchive := func(candidate NodeStatus) bool { return candidate.Archive || isChosen[candidate.Name] }
		remainingArchives := current.Filter(func(status NodeStatus) bool {
			return status.State == inventory.Active && !slices.Contains(leavers, status.Name) && isArchive(status)
		})
		needsAnother := archiveCount > len(remainingArchives)
		hasArchive := buildSet(mapSlice(remainingArchives, func(status NodeStatus) string { return status.Site }))
		rankCandidate := func(candidate NodeStatus) (rank int) {
			if needsAnother && !isArchive(candidate) {
				rank += 4
				if !hasArchive[candidate.Site] {
					rank += 8
				}
			}
			if candidate.Site == leaver.Site {
				rank += 2
			}
			if isArchive(candidate) {
				rank++
			}
			return rank
		}
		if best := slices.MaxFunc(candidates, func(a, b NodeStatus) int { return rankCandidate(a) - rankCandidate(b) }); !isChosen[best.Name] {
			successors = append(successors, best)
		}
	}
	return successors
}

// restoreArchiveCount chooses the successors of leavers again, after they were told to leave. Drains that ran
// at the same time, in any directory, may have chosen one successor or counted on each other's leavers.
// The last of them to get here sees all those leavers.
func (n *Network) restoreArchiveCount(ctx context.Context, leavers []NodeStatus) error {
	names := inventory.ListNames(leavers)
	for isNeeded := slices.ContainsFunc(leavers, func(status NodeStatus) bool { return status.Archive }); isNeeded; {
		current, err := n.GetInventory(ctx)
		if err != nil {
			return err
		}
		// Their earlier statuses are used, because they may have left by now.
		current.Nodes = append(current.Filter(func(status NodeStatus) bool { return !slices.Contains(names, status.Name) }), leavers...)
		added := filterSlice(chooseArchiveSuccessors(current, names, current.ArchiveCount), func(status NodeStatus) bool { return !status.Archive && !status.Detail.Archive })
		if err := n.promoteNodes(ctx, added); err != nil {
			return err
		}
		isNeeded = len(added) > 0
	}
	return nil
}

// promoteNodes makes archive nodes of those among statuses that do not report the role yet.
func (n *Network) promoteNodes(ctx context.Context, statuses []NodeStatus) error {
	names := inventory.ListNames(filterSlice(statuses, func(status NodeStatus) bool { return status.Detail != nil && !status.Detail.Archive }))
	if len(names) == 0 {
		return nil
	}
	n.ReportProgress("handing the archive role to %s", inventory.FormatNames(names))
	// The hosts come first, so that network.json lists no archive node that prunes.
	if _, err := n.applyAction(ctx, host.ActionRequest{Action: host.Promote, Names: names}); err != nil {
		return err
	}
	return n.updateNodes(ctx, names, func(entry *nodeEntry) { entry.Archive = true })
}
