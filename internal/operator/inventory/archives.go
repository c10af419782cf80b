package inventory

import (
	"cmp"
	"slices"

	"rowena.example/snownet/client"
)

// FindArchiveSetSource returns the node that reports the most recent archive set, unless none reports one.
func (i Inventory) FindArchiveSetSource() (source NodeStatus, isFound bool) {
	sources := i.Filter(func(status NodeStatus) bool {
		return status.Detail != nil && status.Detail.ArchiveSet != nil && status.getRecency() > RecencyDiverged
	})
	if len(sources) == 0 {
		return source, false
	}
	return slices.MaxFunc(sources, func(a, b NodeStatus) int {
		return cmp.Or(cmp.Compare(a.getRecency(), b.getRecency()), cmp.Compare(a.Detail.ArchiveSet.Height, b.Detail.ArchiveSet.Height))
	}), true
}

// GetArchiveSet returns the most recent archive set. It is empty if no node reports one.
func (i Inventory) GetArchiveSet() client.ArchiveSet {
	if source, isFound := i.FindArchiveSetSource(); isFound {
		return *source.Detail.ArchiveSet
	}
	return client.ArchiveSet{}
}

// MayHaveArchive is MayListArchive, but also holds if the archive set has a member, which may be unlisted.
func (i Inventory) MayHaveArchive() bool {
	return i.MayListArchive() || len(i.listKnownArchives()) > 0
}

// listKnownArchives returns the sorted names in the archive set. An archive node that has been down since the
// format switch is not in it, so until the set has a member or is disabled, the names that any node knows count.
func (i Inventory) listKnownArchives() (names []string) {
	set := i.GetArchiveSet()
	for _, member := range set.Members {
		names = append(names, member.Name)
	}
	if len(set.Members) == 0 && !set.IsDisabled {
		for _, status := range i.Filter(func(status NodeStatus) bool { return status.Detail != nil }) {
			names = append(names, status.Detail.KnownArchives...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// ListAbsentArchives returns the names in the archive set that no present node has: each has drained, was
// evicted after it was started by hand, or is on a host that this directory has never reached.
func (i Inventory) ListAbsentArchives() []string {
	return slices.DeleteFunc(i.listKnownArchives(), func(name string) bool {
		return slices.ContainsFunc(i.Nodes, func(status NodeStatus) bool { return status.Name == name && status.State != Drained })
	})
}

// isRegisteredArchive reports whether the answering node is an archive that its own archive set does not lack.
func (s NodeStatus) isRegisteredArchive() bool {
	set := s.Detail.ArchiveSet
	return s.Detail.Archive && (set == nil || slices.Contains(set.Members, client.Archive{Name: s.Name, Instance: s.Detail.Instance}))
}

// AwaitsArchiveRegistration reports whether the node has the archive role, and has yet to add itself to the archive set.
func (s NodeStatus) AwaitsArchiveRegistration() bool {
	return s.State == Active && s.IsServing() && s.Detail.Archive && !s.isRegisteredArchive()
}
