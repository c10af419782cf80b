package inventory

import (
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/protocol/snow"
)

// The causes of the policy's refusals.
var (
	ErrQuorum     = errors.New("refused, because it would cost the quorum")
	ErrArchives   = errors.New("refused, because it would stop all archive nodes at once")
	ErrHistory    = errors.New("refused, because it could lose the only copy of accepted blocks")
	ErrFork       = errors.New("refused, because it would delete accepted blocks that are not in the network's chain")
	ErrLiveQuorum = errors.New("refused, because a quorum may still be running")
)

// CanStop returns nil if the named nodes may be down together: the other voters are a quorum, and an
// archive node keeps running if there are several. Reserved nodes count as down.
func (i Inventory) CanStop(names []string) error {
	stopping, others := i.splitNodes(names)
	voterCount, _ := countVoters(others)
	_, rosterSize := i.GetHead()
	// A roster of one or two has no quorum without any of its nodes. It stalls during a restart.
	isUnavoidable := len(names) == 1 && voterCount+1 >= rosterSize
	costsVotes := slices.ContainsFunc(stopping, NodeStatus.IsCastingVotes)
	if costsVotes && !isUnavoidable && !i.IsQuorum(voterCount, rosterSize) {
		return i.newQuorumError(names, voterCount, rosterSize)
	}
	isLiveArchive := func(status NodeStatus) bool { return status.Archive && status.IsServing() }
	stoppingArchives := filterNodes(stopping, isLiveArchive)
	hasOtherArchive := slices.ContainsFunc(others, func(status NodeStatus) bool {
		return isLiveArchive(status) && status.Reserved == "" && !status.DeletionAnnounced
	})
	hasReservedArchive := slices.ContainsFunc(others, func(status NodeStatus) bool {
		return status.Archive && (status.Reserved != "" || status.DeletionAnnounced)
	})
	if !hasOtherArchive && (len(stoppingArchives) > 1 || len(stoppingArchives) == 1 && hasReservedArchive) {
		return fmt.Errorf("%w: none would serve without %s", ErrArchives, FormatNames(ListNames(stoppingArchives)))
	}
	return nil
}

// CanLeave returns nil if the other voters are a quorum of the roster that remains without the named
// nodes and those that are draining. A leaver shrinks the roster only if it reports being a member,
// and no fault separates it from those voters.
func (i Inventory) CanLeave(names []string) error {
	leaving, others := i.splitNodes(names)
	leaving = append(leaving, filterNodes(others, func(status NodeStatus) bool { return status.State == Draining })...)
	voterCount, side := countVoters(filterNodes(others, func(status NodeStatus) bool { return status.State == Active }))
	_, rosterSize := i.GetHead()
	rosterSize -= len(filterNodes(listConnectedNodes(leaving, side), func(status NodeStatus) bool { return status.Detail != nil && status.Detail.Member }))
	if rosterSize = max(rosterSize, voterCount); !i.IsQuorum(voterCount, rosterSize) {
		return i.newQuorumError(names, voterCount, rosterSize)
	}
	return nil
}

// CanDelete returns nil if the named nodes' keys and chain data may be deleted: CanStop holds, the
// other voters are a quorum that can admit the new keys, and other nodes hold all their blocks.
func (i Inventory) CanDelete(names []string) error {
	_, others := i.splitNodes(names)
	voterCount, _ := countVoters(others)
	if _, rosterSize := i.GetHead(); !i.IsQuorum(voterCount, rosterSize) {
		return i.newQuorumError(names, voterCount, rosterSize)
	}
	if err := i.CanStop(names); err != nil {
		return err
	}
	return i.CheckHistoryIsCopied(names)
}

// CheckHistoryIsCopied returns an error that matches ErrHistory if FindSoleHeights finds any.
func (i Inventory) CheckHistoryIsCopied(names []string) error {
	return newHistoryError(i.FindSoleHeights(names))
}

// newHistoryError returns nil if heights is empty.
func newHistoryError(name string, heights Heights) error {
	if len(heights) > 0 {
		return fmt.Errorf("%w: no other node is known to keep heights %s of %s", ErrHistory, heights, name)
	}
	return nil
}

// FindSoleHeights returns the first named node with blocks that the other nodes are not known to
// keep, and those heights. The blocks of an archive node count as kept only by another archive node,
// because the rest prune theirs. A named node without HasHistoryReport may hold every height that is not discarded.
func (i Inventory) FindSoleHeights(names []string) (name string, heights Heights) {
	leaving, _ := i.splitNodes(names)
	reportedCopies, liveCopies := i.listCopies(names, false), i.ListCopies(names)
	for _, leaver := range leaving {
		if leaver.DataLost || leaver.State == Drained {
			continue
		}
		copies := liveCopies
		if heights = leaver.ListHeldHeights(); !leaver.HasHistoryReport() {
			heights = i.listPossibleHeights()
		} else if !leaver.IsCastingVotes() || leaver.Health == client.HealthStalled {
			copies = reportedCopies
		}
		if heights = copies.findUncopiedHeights(leaver.Archive, heights); len(heights) > 0 {
			return leaver.Name, heights
		}
	}
	return "", nil
}

// listPossibleHeights returns the heights that a node without HasHistoryReport may hold, and that the network still keeps.
func (i Inventory) listPossibleHeights() Heights {
	acceptedHeight, _ := i.GetHead()
	return Heights{{First: 1, Last: max(1, acceptedHeight)}}.Subtract(i.GetArchiveSet().Discarded)
}

// CanRecover returns nil if a new epoch cannot run beside the old one: the members that are not
// known to be stopped are no quorum. members names the newest roster on any disk. The operator
// vouches that the nodes on destroyedHosts, which are values of Node.Host, never run again.
func (i Inventory) CanRecover(members, destroyedHosts []string) error {
	running := i.ListPossiblyRunning(members, destroyedHosts)
	if i.MayBeQuorum(len(running), len(members)) {
		return fmt.Errorf("%w: %d of %d validators could not be stopped: %s", ErrLiveQuorum, len(running), len(members), FormatNames(running))
	}
	return nil
}

// ListPossiblyRunning returns the members that are neither known to be stopped nor silent on one of destroyedHosts.
func (i Inventory) ListPossiblyRunning(members, destroyedHosts []string) []string {
	isStopped := map[string]bool{}
	for _, status := range i.Nodes {
		isStopped[status.Name] = status.Health == HealthStopped || status.Detail == nil && slices.Contains(destroyedHosts, status.Host)
	}
	return slices.DeleteFunc(slices.Clone(members), func(name string) bool { return isStopped[name] })
}

func (i Inventory) newQuorumError(names []string, voterCount, rosterSize int) error {
	var cutAdvice string
	if slices.ContainsFunc(i.Nodes, func(status NodeStatus) bool {
		return status.IsPresent() && (len(status.Cuts) > 0 || status.hasLinkCut())
	}) {
		cutAdvice = " (nodes behind a partition or a cut count only after 'snownet fault heal')"
	}
	return fmt.Errorf("%w: without %s, %d of %d validators would vote, and a quorum is %d%s",
		ErrQuorum, FormatNames(names), voterCount, rosterSize, snow.GetQuorumSize(i.Theta, rosterSize), cutAdvice)
}
