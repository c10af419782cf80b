package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/protocol/engine"
)

const (
	// archiveChangeInterval is the pause before a node repeats a change of the archive set.
	archiveChangeInterval = 200 * time.Millisecond
	// maxDiscardAttempts bounds the wait of one round of the pruner for its discards.
	maxDiscardAttempts = 10
)

// submitArchiveChanges proposes those of changes that would take effect, as of requestHeight. It reports
// whether there are any. A node that has not caught up proposes none.
func (s *session) submitArchiveChanges(requestHeight uint64, changes ...chain.RosterChange) (isSubmitted bool) {
	d, err := s.node.getServingDriver()
	if err != nil || len(changes) == 0 {
		return false
	}
	d.runner.step(func(e *engine.Engine, now time.Duration) {
		for _, change := range changes {
			if change.Validator, change.RequestHeight = s.self, requestHeight; e.GetState().IsEffective(change) {
				e.SubmitChange(now, change)
				isSubmitted = true
			}
		}
	})
	return isSubmitted
}

// discardRanges asks the chain to discard ranges, and waits briefly until it has.
func (s *session) discardRanges(ctx context.Context, requestHeight uint64, ranges []interval.Range) {
	for range maxDiscardAttempts {
		var changes []chain.RosterChange
		for _, heights := range interval.Subtract(ranges, s.syncClient.GetChainView().Archives.ListDiscarded()) {
			changes = append(changes, chain.RosterChange{Kind: chain.Discard, Heights: heights})
		}
		if !s.submitArchiveChanges(requestHeight, changes...) || !s.network.Sleep(ctx, archiveChangeInterval) {
			return
		}
	}
}

// maintainArchiveEntry keeps the entries of this node's name in the archive set in line with its role.
func (s *session) maintainArchiveEntry(ctx context.Context) error {
	n := s.node
	removeUnregisteredRole := sync.OnceFunc(n.removeUnregisteredRole)
	for s.network.Sleep(ctx, archiveChangeInterval) {
		view, own := s.syncClient.GetChainView(), s.getOwnArchive()
		switch isRegistered := view.Archives.Contains(own.Instance); {
		case n.control.Load().Drain || view.Roster == nil:
		case !isRegistered && n.isArchive():
			s.submitArchiveChanges(view.Height, chain.RosterChange{Kind: chain.AddArchive, Archive: own})
		case isRegistered && n.role.isRefused.Load():
			_, _ = s.handOver.runStep(ctx, view.Height, false) // The next iteration repeats it.
		case !view.Archives.IsUnknown():
			removeUnregisteredRole()
			if isRegistered {
				s.removeEarlierInstances()
			}
		}
	}
	return nil
}

func (s *session) getOwnArchive() chain.Archive {
	return chain.Archive{Instance: s.node.GetInstance(), Name: s.self.Name}
}

// removeEarlierInstances removes the other data directories of this node, once they can hold no block that this one lacks.
func (s *session) removeEarlierInstances() {
	view, own := s.syncClient.GetChainView(), s.getOwnArchive()
	index := slices.IndexFunc(view.Archives.List(), func(archive chain.Archive) bool { return archive.Name == own.Name && archive != own })
	if index < 0 {
		return
	}
	kept := interval.Merge(s.node.storage.History.ListSyncedRanges(), view.Archives.ListDiscarded())
	if len(interval.Subtract([]interval.Range{{First: 1, Last: view.Height}}, kept)) == 0 {
		s.submitArchiveChanges(view.Height, chain.RosterChange{Kind: chain.RemoveArchive, Archive: view.Archives.List()[index]})
	}
}

// ChangeArchives implements api.Backend.
func (n *Node) ChangeArchives(request client.ArchiveChange) error {
	if err := n.checkOperatorProof(nodeconfig.FormatArchiveText(n.config.GenesisHash, request.FormatSignedText()), request.Token); err != nil {
		return err
	}
	d, err := n.getServingDriver()
	if err != nil {
		return err
	}
	var change chain.RosterChange
	switch request.Kind {
	case client.RemoveArchive:
		archives := n.role.set.Load().List()
		index := slices.IndexFunc(archives, func(archive chain.Archive) bool { return archive.Instance.String() == request.Instance })
		if index < 0 {
			return nil
		}
		change = chain.RosterChange{Kind: chain.RemoveArchive, Archive: archives[index]}
	case client.Discard:
		change = chain.RosterChange{Kind: chain.Discard, Heights: interval.Range(request.Heights)}
	case client.AdoptHistory:
	case client.DisableArchives:
		change = chain.RosterChange{Kind: chain.DisableArchives}
	default:
		return fmt.Errorf("unknown kind %q", request.Kind)
	}
	if head := d.published.getHead(); head.Epoch != request.Epoch {
		return fmt.Errorf("%w: it is in epoch %d, and the request is for epoch %d", api.ErrUnavailable, head.Epoch, request.Epoch)
	}
	if request.Kind == client.AdoptHistory {
		d.session.adoptedHeights.Store(new(interval.Range(request.Heights)))
		return nil
	}
	d.session.submitArchiveChanges(request.RequestHeight, change)
	return nil
}

func (s *session) addArchiveStatus(status *client.Status) {
	view := s.syncClient.GetChainView()
	if view.Roster != nil {
		status.ArchiveSet = &client.ArchiveSet{Height: view.Height, IsDisabled: view.Archives.IsDisabled(), Discarded: convertRanges(view.Archives.ListDiscarded())}
		status.ArchiveSet.IsMigrated = view.IsMigrated
		if status.Archive {
			status.ArchiveSet.EvictedNodes, status.ArchiveSet.UnlistedHeight = view.Archives.ListEvictedNames(), view.Archives.GetUnlistedHeight()
		}
		for _, archive := range view.Archives.List() {
			status.ArchiveSet.Members = append(status.ArchiveSet.Members, client.Archive{Name: archive.Name, Instance: archive.Instance.String()})
		}
	}
	status.KnownArchives, status.ArchivedRanges = s.node.listKnownArchives(view.Archives), convertRanges(s.pruner.ListArchivedRanges())
	status.UncheckedRanges = convertRanges(s.node.storage.History.ListUncheckedRanges())
	status.Warnings = append(status.Warnings, s.node.listOutcomeWarnings(view.Archives.ListDiscarded())...)
	s.node.addArchivingStatus(status)
	lostRanges := s.backfiller.ListLostRanges()
	status.LostRanges = convertRanges(lostRanges)
	if lost := interval.Subtract(lostRanges, interval.Merge(view.Archives.ListDiscarded(), s.node.storage.History.ListWithheldRanges(), s.node.storage.History.ListUnprovenRanges())); len(lost) > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("history is lost, unless a node outside the roster holds it: this archive node and its peers lack the blocks at "+
			"heights %d to %d (such ranges in all: %d); start that node, or run 'snownet discard %[1]d-%[2]d'", lost[0].First, lost[0].Last, len(lost)))
	}
	if warning := s.describeExcessHistory(); warning != "" {
		status.Warnings = append(status.Warnings, warning)
	}
	if warning := s.handOver.warning.Load(); warning != nil {
		status.Warnings = append(status.Warnings, *warning)
	}
}
