package inventory

import (
	"fmt"
	"slices"

	"rowena.example/snownet/client"
)

// Copies is the evidence on which blocks are deleted: the heights that the nodes which stay have reported.
type Copies struct {
	// Archived has the heights of archive nodes, and Held those of all nodes.
	Archived Heights `json:"archived"`
	Held     Heights `json:"held"`
}

// ListCopies returns the heights that the nodes other than the named ones keep. The reports are not
// simultaneous, so a serving node also counts for the later blocks of its chain.
func (i Inventory) ListCopies(names []string) Copies { return i.listCopies(names, true) }

func (i Inventory) listCopies(names []string, includesLaterBlocks bool) Copies {
	_, others := i.splitNodes(names)
	var archived, held []client.HeightRange
	for _, holder := range filterNodes(others, NodeStatus.keepsHistory) {
		ranges := slices.Clone(holder.ListHeldHeights())
		if includesLaterBlocks && holder.IsServing() {
			ranges = append(ranges, client.HeightRange{First: holder.AcceptedHeight + 1, Last: maxHeight})
		}
		if held = append(held, ranges...); holder.Detail.Archive {
			archived = append(archived, ranges...)
		}
	}
	return Copies{Archived: NewHeights(archived), Held: NewHeights(held)}
}

// keepsHistory reports whether the node answers, has the network's chain, and is not about to lose its blocks.
// A node that is reserved for a stop may start again on a release that prunes, unless it is an archive node.
func (s NodeStatus) keepsHistory() bool {
	return s.State == Active && s.Detail != nil && s.Health != client.HealthDiverged && s.Health != client.HealthDraining &&
		(s.Reserved == "" || s.Reserved == IntentStop && s.Detail.Archive) && !s.DeletionAnnounced
}

// keepsUnarchivedBlocks reports whether the node is known to prune no last copy. Releases 1 and 2 report no KnownArchives.
func (s NodeStatus) keepsUnarchivedBlocks() bool {
	return s.Detail != nil && (s.Detail.Archive || len(s.Detail.KnownArchives) > 0)
}

// checkCopiesAreKept fails if a named node may keep blocks for an archive node, and all their other holders may prune
// them. A draining node makes that check itself, so only a deletion needs it.
func (i Inventory) checkCopiesAreKept(names []string) error {
	if !i.MayHaveArchive() {
		return nil
	}
	deleted, others := i.splitNodes(names)
	keepers := Inventory{Nodes: filterNodes(others, NodeStatus.keepsUnarchivedBlocks)}.ListCopies(nil)
	// A node's ArchivedRanges stay as they are while no archive node answers it.
	hasLostArchive := slices.ContainsFunc(i.Nodes, func(status NodeStatus) bool { return status.IsPresent() && status.Archive && status.DataLost })
	for _, node := range deleted {
		heights := node.ListHeldHeights()
		switch {
		case node.DataLost || node.State == Drained:
			continue
		case !node.HasHistoryReport():
			heights = i.listPossibleHeights(node.Name)
		case !node.keepsUnarchivedBlocks():
			continue
		case !hasLostArchive:
			heights = heights.subtractRanges(node.Detail.ArchivedRanges)
		}
		if err := keepers.CheckCovers(node.Name, false, heights); err != nil {
			return fmt.Errorf("%w, because nodes of release 2 prune blocks that no archive node has", err)
		}
	}
	return nil
}

// CheckCovers returns an error that matches ErrHistory unless c covers stored, the heights of the named node.
func (c Copies) CheckCovers(name string, isArchive bool, stored Heights) error {
	return newHistoryError(name, c.findUncopiedHeights(isArchive, stored))
}

func (c Copies) findUncopiedHeights(isArchive bool, stored Heights) Heights {
	if isArchive {
		return stored.subtractRanges(c.Archived)
	}
	return stored.subtractRanges(c.Held)
}
