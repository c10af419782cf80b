package statesync

import (
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// maxEvictionRecords bounds an EvictionLog. Refresh drops the oldest records, retired ones first.
const maxEvictionRecords = 2048

// EvictionLog names the evicted nodes that may hold blocks which no archive node has. An eviction shows
// only that a node is silent, so an archive node must hear from these too before it reports a loss.
// Without an archive node, a look-up does not count their blocks as pruned.
type EvictionLog struct {
	// Records has the position of each name's eviction. A retired one has joined again, drained or been given up.
	Records map[string]ArchiveRecord `json:"records,omitempty"`
	// SettledAt is the last position at which an archive node, or a network without one, needed no older block. Records has only later ones.
	SettledAt ArchiveRecord `json:"settled_at,omitzero"`
	// NewestDisks has the newest disk of each registered archive node.
	NewestDisks map[string]ArchiveDisk `json:"newest_disks,omitempty"`
}

func (l *EvictionLog) clone() EvictionLog {
	return EvictionLog{maps.Clone(l.Records), l.SettledAt, maps.Clone(l.NewestDisks)}
}

// mergeEvictions adds what other knows. The caller holds the mutex.
func (r *ArchiveRegistry) mergeEvictions(other EvictionLog) {
	if own := &r.evictions; comparePositions(other.SettledAt, own.SettledAt) > 0 {
		recordCount := len(own.Records)
		maps.DeleteFunc(own.Records, func(_ string, record ArchiveRecord) bool { return comparePositions(record, other.SettledAt) <= 0 })
		own.SettledAt, r.isDirty = other.SettledAt, r.isDirty || len(own.Records) < recordCount || own.SettledAt.Height == 0
	}
	for name, record := range other.Records {
		r.mergeEviction(name, record)
	}
	for name, disk := range other.NewestDisks {
		r.mergeDisk(name, disk)
	}
}

// mergeEviction is mergeRecord for the EvictionLog. The caller holds the mutex.
func (r *ArchiveRegistry) mergeEviction(name string, record ArchiveRecord) {
	if comparePositions(record, r.evictions.SettledAt) > 0 {
		r.mergeRecordInto(r.evictions.Records, name, record)
	}
}

// applyEvictionChange applies a roster change of the head block. The caller holds the mutex.
func (r *ArchiveRegistry) applyEvictionChange(change chain.RosterChange) {
	isStaying := r.isStayingMember(change.Validator.ID)
	switch current, isRecorded := r.evictions.Records[change.Validator.Name]; {
	case current.CoversNextEviction && (change.Kind == chain.Evict && !isStaying || change.Kind == chain.Join && isStaying):
		r.mergeEviction(change.Validator.Name, r.head.toRetirement())
	case change.Kind == chain.Evict && !isStaying:
		r.mergeEviction(change.Validator.Name, r.head)
	case change.Kind == chain.Leave && !isStaying && !isRecorded:
		r.mergeEviction(change.Validator.Name, r.head.toRetirement()) // An archive node that lacks this block cannot tell it from an eviction.
	case change.Kind == chain.Join && isStaying, change.Kind == chain.Leave && !isStaying:
		r.retireRecord(r.evictions.Records, change.Validator.Name)
	}
}

// ListEvictedNames returns the evicted nodes that may hold blocks which no archive node has, sorted.
func (r *ArchiveRegistry) ListEvictedNames() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.evictions.Records)), func(name string) bool { return r.evictions.Records[name].IsRetired })
}

func (r *ArchiveRegistry) getHead() ArchiveRecord {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.head
}

// settleEvictions records that no evicted node is needed for a block up to position.
func (r *ArchiveRegistry) settleEvictions(position ArchiveRecord) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.mergeEvictions(EvictionLog{SettledAt: position})
}

// listSilentEvicted returns the sorted names of the evicted nodes that may hold height, and are not among replies.
func (c *Client) listSilentEvicted(height uint64, replies map[chain.ValidatorID]Coverage) []string {
	records := c.archives.NewCoverage("").Evictions.Records
	maps.DeleteFunc(records, func(_ string, record ArchiveRecord) bool { return record.IsRetired || record.Height < height })
	delete(records, c.network.GetSelf().Name)
	for _, reply := range replies {
		delete(records, reply.Name)
	}
	return slices.Sorted(maps.Keys(records))
}

// checkEvictedHolders fails if an evicted node may hold height. It ignores the names of members, which the caller asks.
func (c *Client) checkEvictedHolders(height uint64, members []chain.Validator) error {
	for _, name := range c.listSilentEvicted(height, nil) {
		if !slices.ContainsFunc(members, func(member chain.Validator) bool { return member.Name == name }) {
			return fmt.Errorf("the evicted node %[1]s may hold it; start that node, or give it up with 'snownet drain %[1]s'", name)
		}
	}
	return nil
}
