package inventory

import (
	"slices"

	"rowena.example/snownet/client"
)

// Copies is the evidence on which blocks are deleted: the heights that the nodes which stay have reported.
type Copies struct {
	// Archived has the heights of archive nodes, and Held those of all nodes.
	Archived Heights `json:"archived"`
	Held     Heights `json:"held"`
	// Discarded has the heights that the chain has given up.
	Discarded Heights `json:"discarded,omitempty"`
}

// ListCopies returns the heights that the nodes other than the named ones keep. The reports are not
// simultaneous, so a serving node also counts for the later blocks of its chain.
func (i Inventory) ListCopies(names []string) Copies { return i.listCopies(names, true) }

func (i Inventory) listCopies(names []string, includesLaterBlocks bool) Copies {
	_, others := i.splitNodes(names)
	var archived, held []client.HeightRange
	for _, holder := range filterNodes(others, NodeStatus.keepsHistory) {
		ranges := slices.Clone(holder.ListHeldHeights().Subtract(holder.Detail.UnprovenRanges))
		if includesLaterBlocks && holder.IsServing() {
			ranges = append(ranges, client.HeightRange{First: holder.AcceptedHeight + 1, Last: maxHeight})
		}
		if held = append(held, ranges...); holder.isRegisteredArchive() {
			archived = append(archived, ranges...)
		}
	}
	return Copies{Archived: NewHeights(archived), Held: NewHeights(held), Discarded: i.GetArchiveSet().Discarded}
}

// keepsHistory reports whether the node answers, has the network's chain, and is not about to lose its blocks.
// A node that is reserved for a stop may start again on a release that prunes, unless it is an archive node.
func (s NodeStatus) keepsHistory() bool {
	return s.State == Active && s.Detail != nil && s.Health != client.HealthDiverged && s.Health != client.HealthDraining &&
		(s.Reserved == "" || s.Reserved == IntentStop && s.Detail.Archive) && !s.DeletionAnnounced
}

// CheckCovers returns an error that matches ErrHistory unless each of stored, the heights on the named node's
// disk, is copied or discarded. stored includes the blocks that the node withholds, which no hand-over copies.
func (c Copies) CheckCovers(name string, isArchive bool, stored Heights) error {
	return newHistoryError(name, c.findUncopiedHeights(isArchive, stored).Subtract(c.Discarded))
}

func (c Copies) findUncopiedHeights(isArchive bool, stored Heights) Heights {
	if isArchive {
		return stored.subtractRanges(c.Archived)
	}
	return stored.subtractRanges(c.Held)
}
