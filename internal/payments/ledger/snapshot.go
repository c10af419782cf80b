package ledger

import (
	"math/bits"
	"slices"
	"sync"
	"weak"
)

const (
	// pageLength is the number of accounts that are hashed together, and segmentPageCount the number of pages
	// under one inner node of the commitment's tree. Both are consensus rules.
	pageLength       = 256
	segmentPageCount = 64
	segmentLength    = segmentPageCount * pageLength
)

// Snapshot is the contents of a Ledger at one moment. It is safe for concurrent use, also while the Ledger changes.
//
// It reads the Ledger's own accounts, and each Commit first adds the values that it overwrites to an undo log. So its
// memory follows the number of later transfers, whereas copied pages would soon double the accounts under uniform load.
type Snapshot struct {
	registry *snapshotRegistry
	// accounts and segments are guarded by registry.mutex.
	accounts []account
	segments []snapshotSegment
	// liveSegmentCount is the number of segments without a copy.
	liveSegmentCount int

	getRanges    func() rangeSet
	pageVersions []uint32
}

// snapshotSegment restores segmentLength accounts.
type snapshotSegment struct {
	undoLog []undoEntry
	// copied replaces an undoLog that has grown to half the size of a copy.
	copied []account
}

type undoEntry struct {
	value  account
	offset uint32
}

// snapshotRegistry is what a Ledger shares with its Snapshots.
type snapshotRegistry struct {
	// mutex is held while a Commit writes accounts, and while a Snapshot reads one segment.
	mutex sync.Mutex
	// snapshots still read the Ledger's accounts. One that nobody releases ends with the next garbage collection.
	snapshots []weak.Pointer[Snapshot]

	digestMutex sync.Mutex
	digests     []pageDigest
}

func countPages(accountCount int) int { return (accountCount + pageLength - 1) / pageLength }

// TakeSnapshot returns the current contents. It copies four bytes for each page, and the recent nonces.
func (l *Ledger) TakeSnapshot() *Snapshot {
	l.registry.mutex.Lock()
	defer l.registry.mutex.Unlock()
	segmentCount := (len(l.accounts) + segmentLength - 1) / segmentLength
	snapshot := &Snapshot{
		registry: l.registry, accounts: l.accounts, segments: make([]snapshotSegment, segmentCount), liveSegmentCount: segmentCount,
		getRanges: l.ranges.freezeRanges(), pageVersions: slices.Clone(l.pageVersions),
	}
	l.version++
	l.registry.snapshots = append(l.registry.snapshots, weak.Make(snapshot))
	return snapshot
}

// Release ends the use of s, and its cost to each Commit.
func (s *Snapshot) Release() {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	s.accounts, s.segments, s.liveSegmentCount = nil, nil, 0
}

// saveAccounts gives every Snapshot the values that changes are about to replace. The caller holds r.mutex.
func (r *snapshotRegistry) saveAccounts(changes []changedAccount) {
	r.snapshots = slices.DeleteFunc(r.snapshots, func(pointer weak.Pointer[Snapshot]) bool {
		snapshot := pointer.Value()
		for i := 0; snapshot != nil && snapshot.liveSegmentCount > 0 && i < len(changes); i++ {
			snapshot.saveAccount(changes[i].index)
		}
		return snapshot == nil || snapshot.liveSegmentCount == 0
	})
}

func (s *Snapshot) saveAccount(index uint32) {
	if int(index) >= len(s.accounts) {
		return
	}
	segmentIndex := int(index / segmentLength)
	segment := &s.segments[segmentIndex]
	if segment.copied != nil {
		return
	}
	segment.undoLog = append(segment.undoLog, undoEntry{s.accounts[index], index % segmentLength})
	if live := s.getLiveSegment(segmentIndex); len(segment.undoLog) > len(live)/3 {
		copied := slices.Clone(live)
		segment.undo(copied)
		*segment = snapshotSegment{copied: copied}
		s.liveSegmentCount--
	}
}

func (s *snapshotSegment) undo(accounts []account) {
	for _, entry := range slices.Backward(s.undoLog) {
		accounts[entry.offset] = entry.value
	}
}

func (s *Snapshot) getLiveSegment(segmentIndex int) []account {
	return s.accounts[segmentIndex*segmentLength : min((segmentIndex+1)*segmentLength, len(s.accounts))]
}

// allPages is the pageMask of a whole segment.
const allPages = 1<<segmentPageCount - 1

// readSegment returns a segment's accounts in buffer. Only the pages with a bit in pageMask are valid.
func (s *Snapshot) readSegment(buffer []account, segmentIndex int, pageMask uint64) []account {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	segment, source := &s.segments[segmentIndex], s.getLiveSegment(segmentIndex)
	if segment.copied != nil {
		source = segment.copied
	}
	for buffer = buffer[:len(source)]; pageMask != 0; pageMask &= pageMask - 1 {
		if start := bits.TrailingZeros64(pageMask) * pageLength; start < len(source) {
			copy(buffer[start:], source[start:min(start+pageLength, len(source))])
		}
	}
	segment.undo(buffer)
	return buffer
}

// GetSegmentCount returns the number of segments, for HashSegment.
func (s *Snapshot) GetSegmentCount() int {
	return (len(s.pageVersions) + segmentPageCount - 1) / segmentPageCount
}

// Restore returns a new Ledger with the contents of s.
func (s *Snapshot) Restore() *Ledger {
	ledger := newEmptyLedger(len(s.accounts))
	for segmentIndex := range s.GetSegmentCount() {
		for _, restored := range s.readSegment(ledger.accounts[segmentIndex*segmentLength:], segmentIndex, allPages) {
			ledger.addToSupply(0, restored.balance)
		}
	}
	ledger.ranges.ranges = s.getRanges().clone()
	for stored := range s.getRanges().iterateFrom(nonceRange{}) {
		ledger.ranges.countRange(stored)
	}
	return ledger
}
