package statesync

// RetireAtPosition retires the registration and the eviction of name, unless they are later than the given
// block. It also covers the next eviction, unless name joins or answers first. A repeated call has no further effect.
func (r *ArchiveRegistry) RetireAtPosition(name string, epoch uint32, height uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lostAt[name] = ArchiveRecord{Epoch: epoch, Height: height}
	r.retireUpTo(name, r.lostAt[name])
	limitRecords(r.lostAt, maxRetiredArchives)
}

// retireUpTo implements RetireAtPosition. The caller holds the mutex.
func (r *ArchiveRegistry) retireUpTo(name string, position ArchiveRecord) {
	retirement := position.toRetirement()
	if _, isKnown := r.records[name]; isKnown {
		r.mergeRecord(name, retirement)
	}
	retirement.CoversNextEviction = true
	r.mergeEviction(name, retirement)
}

func (r ArchiveRecord) toRetirement() ArchiveRecord {
	return ArchiveRecord{Epoch: r.Epoch, Height: r.Height, IsRetired: true}
}
