package statesync

import (
	"maps"
	"slices"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/interval"
)

// ArchiveDisk describes a data directory with which an archive node has answered. A node that was created
// again on a spare machine has two, and only one of them can answer under its name.
type ArchiveDisk struct {
	// Generation is Coverage.DiskGeneration.
	Generation int64 `json:"generation"`
	// FirstHeight is the lowest height that it has offered.
	FirstHeight uint64 `json:"first_height"`
}

// mergeDisk stores disk unless name has one of a later Generation. The caller holds the mutex.
func (r *ArchiveRegistry) mergeDisk(name string, disk ArchiveDisk) {
	if registration, isKnown := r.records[name]; !isKnown || registration.IsRetired {
		return
	}
	if current := r.evictions.NewestDisks[name]; disk.Generation > current.Generation || disk.Generation == current.Generation && disk.FirstHeight < current.FirstHeight {
		r.evictions.NewestDisks[name], r.isDirty = disk, true
	}
}

// limitDisks deletes the disks of all but registeredNames. The caller holds the mutex.
func (r *ArchiveRegistry) limitDisks(registeredNames []string) {
	maps.DeleteFunc(r.evictions.NewestDisks, func(name string, _ ArchiveDisk) bool { return !slices.Contains(registeredNames, name) })
}

// recordNewerDisk adds a newer disk of this node, which is called ownName, to the EvictionLog if it may hold part of
// missing. It does so once, so that a retirement lasts even if another archive node settles the log.
func (r *ArchiveRegistry) recordNewerDisk(ownName string, missing interval.Range) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	newest := r.evictions.NewestDisks[ownName]
	if newest.Generation <= max(r.diskGeneration, r.recordedGeneration) || newest.FirstHeight > missing.Last {
		return
	}
	r.recordedGeneration = newest.Generation
	if _, isRecorded := r.evictions.Records[ownName+nodeconfig.OtherCopySuffix]; !isRecorded {
		unsettled := ArchiveRecord{Epoch: r.evictions.SettledAt.Epoch, Height: r.evictions.SettledAt.Height + 1}
		r.mergeEviction(ownName+nodeconfig.OtherCopySuffix, slices.MaxFunc([]ArchiveRecord{r.head, unsettled}, comparePositions))
	}
}

// supersedeNewerDisk makes this node's disk the newest one of ownName. The node must need no block of another.
func (r *ArchiveRegistry) supersedeNewerDisk(ownName string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if newest := r.evictions.NewestDisks[ownName]; newest.Generation > r.diskGeneration {
		r.diskGeneration, r.isDirty = newest.Generation+1, true
	}
}
