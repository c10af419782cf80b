package statesync

// RetireAtPosition retires the registration and the eviction of name, unless they are later than the given
// block. Its effect does not depend on when, or how often, it is called.
func (r *ArchiveRegistry) RetireAtPosition(name string, epoch uint32, height uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	retirement := ArchiveRecord{epoch, height, true}
	if _, isKnown := r.records[name]; isKnown {
		r.mergeRecord(name, retirement)
	}
	r.mergeEviction(name, retirement)
}
