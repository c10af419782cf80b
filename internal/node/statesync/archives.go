package statesync

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	archiveFileVersion = 1
	// archiveRenewal is the greatest age of archiveFile.SeenAt in a running node's file.
	archiveRenewal = time.Hour
	// maxRetiredArchives bounds the records of former archive nodes. Refresh expires the oldest, except those of knownNames and disputedNames.
	maxRetiredArchives = 128
)

// ErrArchiveFileVersion means that the registry's file has another format version, and must not be overwritten.
var ErrArchiveFileVersion = errors.New("unsupported format version")

// ArchiveRecord states whether a name was that of an archive node at a position in the chain.
// Of two records, the later one wins. The zero value is an archive node at an unknown position.
type ArchiveRecord struct {
	Epoch     uint32 `json:"epoch,omitempty"`
	Height    uint64 `json:"height,omitempty"`
	IsRetired bool   `json:"is_retired,omitempty"`
	// CoversNextEviction marks, in an EvictionLog, a node that the operator may have given up before its eviction.
	CoversNextEviction bool `json:"covers_next_eviction,omitempty"`
}

func comparePositions(a, b ArchiveRecord) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Height, b.Height))
}

// ArchiveRegistry holds the names of the network's archive nodes. Peers exchange their records, so a
// name outlasts the address book, the roster and any one disk. Silence never removes a name: only a
// drain, the node's own demotion or the operator does. It is safe for concurrent use.
type ArchiveRegistry struct {
	path string
	// refreshMutex keeps an older state from overwriting a newer one in the file.
	refreshMutex sync.Mutex

	mutex     sync.Mutex
	records   map[string]ArchiveRecord
	evictions EvictionLog
	// isArchive is this node's own role.
	isArchive bool
	// diskGeneration is Coverage.DiskGeneration, and recordedGeneration the last one that recordNewerDisk has recorded.
	diskGeneration, recordedGeneration int64
	// keepsOwnRecord is the last argument of SetKeepsOwnRecord.
	keepsOwnRecord bool
	// knownNames are the operator's. Each keeps its record, without which the next ApplyOperatorNames would register it again.
	knownNames []string
	// expired holds the retirements that peers no longer exchange. disputedNames are those that restoreExpired has last taken out of it.
	expired       map[string]ArchiveRecord
	disputedNames []string
	// retirements holds the names that the operator has given up, and whether each is still to be retired.
	retirements map[string]bool
	// lostAt holds the latest arguments of RetireAtPosition, for the names whose record arrives afterwards.
	lostAt map[string]ArchiveRecord
	// isDirty says that the file differs from records, evictions, retirements, isArchive or diskGeneration.
	isDirty   bool
	writtenAt time.Time
	members   *roster.Roster
	// head has the position of the last executed block.
	head ArchiveRecord
}

type archiveFile struct {
	Version int `json:"version"`
	// SeenAt has the names that are not retired. A release that reads no Records drops each a week after its time.
	SeenAt    map[string]time.Time     `json:"seen_at"`
	Records   map[string]ArchiveRecord `json:"records,omitempty"`
	IsArchive bool                     `json:"is_archive,omitempty"`
	Evictions EvictionLog              `json:"evictions,omitzero"`
	// Retirements keeps a restart from applying a retirement again, at a later position.
	Retirements    map[string]bool          `json:"retirements,omitempty"`
	DiskGeneration int64                    `json:"disk_generation,omitempty"`
	Expired        map[string]ArchiveRecord `json:"expired,omitempty"`
	// IsRolledBack is set by a host that starts release 1 or 2 on the directory. This release removes it.
	IsRolledBack bool `json:"is_rolled_back,omitempty"`
}

// OpenArchiveRegistry reads the file at path. After any error but ErrArchiveFileVersion, the registry
// is usable and empty.
func OpenArchiveRegistry(path string) (*ArchiveRegistry, error) {
	registry := &ArchiveRegistry{
		path: path, lostAt: map[string]ArchiveRecord{}, records: map[string]ArchiveRecord{}, expired: map[string]ArchiveRecord{}, diskGeneration: time.Now().UnixMicro(),
		evictions: EvictionLog{Records: map[string]ArchiveRecord{}, NewestDisks: map[string]ArchiveDisk{}},
	}
	// The other fields of another version may have other types.
	if header, err := statefile.ReadJSON[struct{ Version *int }](path); err == nil && header.Version != nil && *header.Version != archiveFileVersion {
		return nil, fmt.Errorf("%w: %s has version %d, expected %d; start the release that wrote it", ErrArchiveFileVersion, path, *header.Version, archiveFileVersion)
	}
	stored, err := statefile.ReadJSON[archiveFile](path)
	if errors.Is(err, fs.ErrNotExist) {
		return registry, nil
	} else if err != nil {
		return registry, err
	}
	registry.mergeCoverage(Coverage{Archives: slices.Collect(maps.Keys(stored.SeenAt)), ArchiveRecords: stored.Records, Evictions: stored.Evictions})
	registry.isArchive, registry.retirements, registry.isDirty = stored.IsArchive, stored.Retirements, stored.DiskGeneration == 0 || stored.IsRolledBack
	maps.Copy(registry.expired, stored.Expired)
	registry.diskGeneration = cmp.Or(stored.DiskGeneration, registry.diskGeneration)
	for _, seenAt := range stored.SeenAt {
		registry.writtenAt = seenAt
	}
	return registry, nil
}

// mergeRecord stores record unless name has a later one. At equal positions a retirement wins. The
// caller holds the mutex.
func (r *ArchiveRegistry) mergeRecord(name string, record ArchiveRecord) {
	if !record.IsRetired {
		r.restoreExpired(name)
	} else if expired, isExpired := r.expired[name]; isExpired && comparePositions(record, expired) <= 0 {
		return
	}
	r.mergeRecordInto(r.records, name, record)
}

func (r *ArchiveRegistry) mergeRecordInto(records map[string]ArchiveRecord, name string, record ArchiveRecord) {
	current, isKnown := records[name]
	if order := comparePositions(record, current); !isKnown || order > 0 || order == 0 && record.IsRetired && !current.IsRetired {
		records[name], r.isDirty = record, true
	}
}

// mergeCoverage adds what a peer knows.
func (r *ArchiveRegistry) mergeCoverage(coverage Coverage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for name, record := range coverage.ArchiveRecords {
		r.mergeRecord(name, record)
	}
	for _, name := range coverage.Archives {
		r.mergeRecord(name, ArchiveRecord{})
	}
	r.mergeEvictions(coverage.Evictions)
}

// mergeSummary is mergeCoverage, and also applies the role that peer reports for itself. A member's reply
// overrides every retirement at an earlier position, also one that has not been delivered yet.
func (r *ArchiveRegistry) mergeSummary(peer chain.ValidatorID, offer summary) {
	r.mergeCoverage(offer.Coverage)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !offer.IsArchive && offer.ArchiveRecords == nil { // A peer with records retires itself, explicitly.
		r.retireRecord(r.records, offer.Name)
	}
	if offer.IsArchive {
		if r.isStayingMember(peer) {
			r.mergeRecord(offer.Name, r.head)
		}
		for _, stored := range offer.Ranges {
			r.mergeDisk(offer.Name, ArchiveDisk{offer.DiskGeneration, stored.First})
		}
	}
	if r.isStayingMember(peer) && r.evictions.Records[offer.Name].CoversNextEviction {
		r.mergeEviction(offer.Name, r.head.toRetirement())
	}
}

// applyRole records the role that node has at present. The caller holds the mutex.
func (r *ArchiveRegistry) applyRole(node chain.Validator, isArchive bool) {
	if current, isKnown := r.records[node.Name]; !isArchive {
		r.retireRecord(r.records, node.Name)
	} else if (!isKnown || current.IsRetired) && r.isStayingMember(node.ID) {
		r.mergeRecord(node.Name, r.head)
	}
}

// retireRecord reports whether name has a record, which is then retired. The caller holds the mutex.
func (r *ArchiveRegistry) retireRecord(records map[string]ArchiveRecord, name string) bool {
	current, isKnown := records[name]
	if isKnown && !current.IsRetired {
		position := slices.MaxFunc([]ArchiveRecord{current, r.head}, comparePositions)
		r.mergeRecordInto(records, name, position.toRetirement())
	}
	return isKnown
}

// ApplyBlocks retires the archive nodes that blocks drain, and records joins and evictions. members is the roster after them.
func (r *ArchiveRegistry) ApplyBlocks(blocks []chain.ExecutedBlock, members *roster.Roster) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.members = members
	for _, block := range blocks {
		r.head = ArchiveRecord{Epoch: block.Epoch, Height: block.Height}
		for _, change := range block.Changes {
			r.applyEvictionChange(change)
			// Execution ignores a change that is stale or over a limit.
			switch current, isKnown := r.records[change.Validator.Name]; {
			case !isKnown:
			case change.Kind == chain.Leave && !r.isStayingMember(change.Validator.ID):
				r.mergeRecord(change.Validator.Name, r.head.toRetirement())
			case change.Kind == chain.Join && !current.IsRetired && r.isStayingMember(change.Validator.ID):
				r.mergeRecord(change.Validator.Name, r.head) // An earlier retirement may still be undelivered.
			}
		}
	}
}

// ApplyOperatorNames registers those of knownNames that have no record, and retires each of retiredNames
// once, as soon as it has a record. An archive node that returns afterwards registers itself again.
// The evictions of retiredNames are retired too.
func (r *ArchiveRegistry) ApplyOperatorNames(knownNames, retiredNames []string) {
	r.mergeCoverage(Coverage{Archives: knownNames})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	retirements := map[string]bool{}
	for _, name := range retiredNames {
		isPending, isListed := r.retirements[name]
		retirements[name] = isPending || !isListed
	}
	r.isDirty = r.isDirty || !maps.Equal(r.retirements, retirements)
	r.knownNames, r.retirements = knownNames, retirements
	r.applyRetirements()
}

// applyRetirements applies lostAt, and each pending retirement that has a registration or an eviction to end.
// One of a registration waits for a block, without whose position it would lose against peers' records.
func (r *ArchiveRegistry) applyRetirements() {
	for name, position := range r.lostAt {
		r.retireUpTo(name, position)
	}
	for name, isPending := range r.retirements {
		registration, isKnown := r.records[name]
		eviction, isEvicted := r.evictions.Records[name]
		if isPending && (isKnown && r.head.Height > 0 || !isKnown && isEvicted && !eviction.IsRetired) {
			r.retireUpTo(name, slices.MaxFunc([]ArchiveRecord{registration, eviction, r.head}, comparePositions))
			r.retirements[name], r.isDirty = false, true
		}
	}
}

// SetOwnRole sets the result of IsArchive. Refresh stores it.
func (r *ArchiveRegistry) SetOwnRole(isArchive bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isArchive, r.isDirty = isArchive, r.isDirty || r.isArchive != isArchive
}

// SetKeepsOwnRecord sets whether Refresh leaves this node's name registered although the node lacks the role.
func (r *ArchiveRegistry) SetKeepsOwnRecord(keepsOwnRecord bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.keepsOwnRecord = keepsOwnRecord
}

// IsArchive reports whether this node is an archive node.
func (r *ArchiveRegistry) IsArchive() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isArchive
}

// Refresh applies the role of self, registers the new archive nodes among peers that are staying
// members, and stores any change.
func (r *ArchiveRegistry) Refresh(self p2p.Peer, peers []p2p.Peer, now time.Time) error {
	r.refreshMutex.Lock()
	defer r.refreshMutex.Unlock()
	r.mutex.Lock()
	for _, peer := range peers {
		// The address book may be outdated, so it changes no existing record.
		if _, isKnown := r.records[peer.Name]; peer.Archive && !isKnown {
			r.applyRole(peer.Validator, true)
		}
	}
	r.applyRetirements()
	if self.Archive || !r.keepsOwnRecord {
		r.applyRole(self.Validator, self.Archive)
	}
	names := r.listNames(false)
	r.expireRecords(r.copySharedRecords(len(names)))
	limitRecords(r.evictions.Records, maxEvictionRecords)
	r.limitDisks(names)
	if !r.isDirty && (len(names) == 0 || now.Sub(r.writtenAt).Abs() <= archiveRenewal) {
		r.mutex.Unlock()
		return nil
	}
	stored := archiveFile{archiveFileVersion, map[string]time.Time{}, maps.Clone(r.records), r.isArchive, r.evictions.clone(), maps.Clone(r.retirements), r.diskGeneration, maps.Clone(r.expired), false}
	for _, name := range names {
		stored.SeenAt[name] = now
	}
	r.isDirty, r.writtenAt = false, now
	r.mutex.Unlock()

	err := statefile.WriteJSON(r.path, stored)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isDirty = r.isDirty || err != nil
	return err
}

// copySharedRecords returns the records that peers keep too: the registeredCount that are not retired, the
// latest maxRetiredArchives others, and those of disputedNames. The caller holds the mutex.
func (r *ArchiveRegistry) copySharedRecords(registeredCount int) map[string]ArchiveRecord {
	records := maps.Clone(r.records)
	limitRecords(records, registeredCount+maxRetiredArchives)
	for _, name := range r.disputedNames {
		records[name] = r.records[name]
	}
	return records
}

// limitRecords deletes all but maxCount of records: the retired ones first, and the oldest first.
func limitRecords(records map[string]ArchiveRecord, maxCount int) {
	if len(records) <= maxCount {
		return
	}
	names := slices.SortedStableFunc(slices.Values(slices.Sorted(maps.Keys(records))), func(a, b string) int { return comparePositions(records[a], records[b]) })
	for _, isRetired := range []bool{true, false} {
		for _, name := range names {
			if len(records) > maxCount && records[name].IsRetired == isRetired {
				delete(records, name)
			}
		}
	}
}

// isStayingMember reports whether id is in the roster and has no end there. The caller holds the mutex.
func (r *ArchiveRegistry) isStayingMember(id chain.ValidatorID) bool {
	if r.members == nil {
		return false
	}
	slot, isFound := r.members.FindSlot(id)
	return isFound && r.members.GetMember(slot).Until == roster.NoEnd
}

func (r *ArchiveRegistry) listStayingMembers() (staying []chain.Validator) {
	r.mutex.Lock()
	members := r.members
	r.mutex.Unlock()
	if members == nil {
		return nil
	}
	return members.ListMembers(roster.NoEnd - 1)
}

// listOtherMembers returns the staying members that are not called ownName.
func (r *ArchiveRegistry) listOtherMembers(ownName string) []chain.Validator {
	return slices.DeleteFunc(r.listStayingMembers(), func(member chain.Validator) bool { return member.Name == ownName })
}

// listNames returns the sorted names whose record has this IsRetired. The caller holds the mutex.
func (r *ArchiveRegistry) listNames(isRetired bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.records)), func(name string) bool { return r.records[name].IsRetired != isRetired })
}

// ListNames returns the registered archive nodes, sorted.
func (r *ArchiveRegistry) ListNames() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.listNames(false)
}

// NewCoverage returns the Coverage of the node called name, with only the registry's fields set.
func (r *ArchiveRegistry) NewCoverage(name string) Coverage {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	names := r.listNames(false)
	return Coverage{Name: name, Archives: names, ArchiveRecords: r.copySharedRecords(len(names)), Evictions: r.evictions.clone(), DiskGeneration: r.diskGeneration}
}
