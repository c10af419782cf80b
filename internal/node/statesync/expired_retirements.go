package statesync

import "slices"

const (
	// maxExpiredRetirements bounds the retirements that a node stores but does not send.
	maxExpiredRetirements = 4096
	// maxDisputedNames bounds the expired retirements that it sends again.
	maxDisputedNames = 32
)

// expireRecords moves to r.expired the records that neither shared nor knownNames has. The caller holds the mutex.
func (r *ArchiveRegistry) expireRecords(shared map[string]ArchiveRecord) {
	for name, record := range r.records {
		if _, isShared := shared[name]; !isShared && !slices.Contains(r.knownNames, name) {
			r.expired[name] = record
			delete(r.records, name)
		}
	}
	limitRecords(r.expired, maxExpiredRetirements)
}

// restoreExpired precedes a registration of name, whose sender may have missed its expired retirement. The caller holds the mutex.
func (r *ArchiveRegistry) restoreExpired(name string) {
	if retirement, isExpired := r.expired[name]; isExpired {
		delete(r.expired, name)
		r.mergeRecordInto(r.records, name, retirement)
		r.disputedNames = append(r.disputedNames[max(0, len(r.disputedNames)+1-maxDisputedNames):], name)
	}
}
