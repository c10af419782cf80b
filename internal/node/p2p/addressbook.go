package p2p

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

const (
	// maxEntries caps the address book at eight times the reference roster. When it is full, a new
	// entry replaces the least recently active of evictionSampleSize random entries.
	maxEntries         = 16384
	evictionSampleSize = 8
	// bucketCount keeps a digest at 512 bytes, and a bucket of a full book under 256 records.
	bucketCount = 128

	// In a rolling restart, buckets of equal size differ in the records that were replaced within replacementLifetime.
	// A reply then has only those, or with a chance of one in wholeBucketDivisor the whole bucket.
	replacementLifetime, wholeBucketDivisor = 2 * time.Second, 32

	// A silent peer is first left out of gossip, then out of ListPeers, and is deleted once nothing
	// has been sent to it either. So the two sides of a long partition keep each other's addresses.
	gossipExpiry = 5 * time.Minute
	listExpiry   = 10 * time.Minute
	routeExpiry  = time.Hour
	// departureExpiry is the silence after which a peer outside the roster counts as departed.
	departureExpiry = time.Minute
)

// digest holds, for each bucket, the sum of the fingerprints of the gossiped records in it.
type digest [bucketCount]uint32

// route is where a peer is reached, and the peer's record version at the time this was learned.
type route struct {
	address netip.AddrPort
	version uint64
}

// entry is all that is known about one ValidatorID. Times are on the Network's monotonic clock.
type entry struct {
	id    chain.ValidatorID
	route route
	// record is nil for a peer known only as the source of a datagram.
	record          *record
	heardAt, usedAt time.Duration
	// replacedAt is when a later version last replaced the record, or 0.
	replacedAt time.Duration
	// fingerprint is nonzero while the record is in a bucket.
	fingerprint uint32
	// index is the position in addressBook.entries.
	index int
}

func (e *entry) getActiveAt() time.Duration { return max(e.heardAt, e.usedAt) }

// addressBook maps validators to routes and records. It includes the node's own entry. It does no
// I/O and is not safe for concurrent use.
type addressBook struct {
	self    *entry
	entries []*entry
	byID    map[chain.ValidatorID]*entry
	byName  map[string]*entry
	buckets [bucketCount][]*entry
	digest  digest
	random  *rand.Rand
	// revision increases whenever the set of records or of absences changes.
	revision uint64
	// profileRevision increases whenever a record is added, or its Profile or Archive changes.
	profileRevision uint64
	// hasRelease4Change says that a record shows release 4 for an ID that had none or a later one, or that the last member's record of
	// release 4 is gone, until the peer file's writer is woken.
	hasRelease4Change bool
	// duplicate is the latest received Peer with the node's own name and another address, until it has been checked.
	duplicate Peer
	// duplicateVersion is the version of its record.
	duplicateVersion uint64
	// deferredVersion, unless 0, replaces the node's provisional version when it claims its name.
	deferredVersion uint64
	// members is the current roster, or nil if the node does not know it.
	members *roster.Roster
	// absences holds the absent peers, most recent first. Their entries do not expire.
	absences []absence
}

func newAddressBook(self record, random *rand.Rand) *addressBook {
	book := &addressBook{byID: map[chain.ValidatorID]*entry{}, byName: map[string]*entry{}, random: random}
	book.self = book.getOrCreateEntry(0, self.ID)
	book.setRecord(book.self, self)
	book.addToBucket(book.self)
	return book
}

// findRoute returns the route to a peer, which is the zero value if none is known, and keeps the
// entry from expiring.
func (b *addressBook) findRoute(now time.Duration, id chain.ValidatorID) route {
	found := b.byID[id]
	if found == nil || found == b.self {
		return route{}
	}
	found.usedAt = now
	return found.route
}

// observeSource notes an authenticated datagram from a peer. source, which may be the zero value,
// becomes the route unless that of the same or a later record version is known.
func (b *addressBook) observeSource(now time.Duration, id chain.ValidatorID, source route) {
	sender := b.byID[id]
	if sender == nil && !source.address.IsValid() {
		return
	} else if sender == nil {
		sender = b.getOrCreateEntry(now, id)
	}
	if source.version > sender.route.version {
		sender.route = source
	}
	b.markHeard(now, sender, now)
}

// mergeRecord adds what is new in received. It returns the entry if that changed the digest.
func (b *addressBook) mergeRecord(now time.Duration, received agedRecord) *entry {
	if self := *b.self.record; received.ID == self.ID || received.Name == self.Name {
		if received.Address != self.Address && (b.duplicate.Name == "" || received.Version > b.duplicateVersion) {
			b.duplicate, b.duplicateVersion = received.Peer, received.Version
		}
		// An earlier process of this node chose a version at least as high. Supersede it.
		if received.Version < self.Version || received.record == self {
			return nil
		}
		self.Version = max(received.Version+1, received.Version) // Saturates instead of wrapping.
		if b.deferredVersion != 0 {
			b.deferredVersion = max(b.deferredVersion, self.Version)
			return nil
		}
		b.replaceSelf(self)
		return b.self
	}
	if holder := b.byName[received.Name]; holder != nil && holder.id != received.ID {
		if received.Version <= holder.record.Version {
			return nil
		}
		b.deleteEntry(holder)
	}
	target := b.getOrCreateEntry(now, received.ID)
	if target.record == nil || received.Version > target.record.Version {
		if target.record != nil {
			target.replacedAt = now
		}
		b.setRecord(target, received.record)
	}
	if received.age >= absentAgeOffset {
		b.addAbsence(now, received.ID, now-(received.age-absentAgeOffset))
	}
	if b.markHeard(now, target, now-received.age) {
		return target
	}
	return nil
}

// replaceSelf publishes a new version of the node's own record.
func (b *addressBook) replaceSelf(self record) {
	b.setRecord(b.self, self)
	b.addToBucket(b.self)
}

// markHeard reports whether the entry entered the digest. A record stays out if the peer's datagrams
// show that it is outdated: after a restart of all nodes, the peer files' records would otherwise
// keep every bucket different from every other node's.
func (b *addressBook) markHeard(now time.Duration, target *entry, heardAt time.Duration) bool {
	target.heardAt = max(target.heardAt, heardAt)
	if target.fingerprint != 0 || target.record == nil || target.record.Version < target.route.version || !b.isGossiped(now, target) {
		return false
	}
	b.addToBucket(target)
	return true
}

// isGossiped reports whether target was heard from recently enough to be in the digest.
func (b *addressBook) isGossiped(now time.Duration, target *entry) bool {
	return now-target.heardAt < gossipExpiry && !b.hasDeparted(now, target)
}

// hasDeparted reports whether target is silent and outside the roster: it has drained or been evicted.
func (b *addressBook) hasDeparted(now time.Duration, target *entry) bool {
	if b.members == nil || now-target.heardAt < departureExpiry {
		return false
	}
	_, isMember := b.members.FindSlot(target.id)
	return !isMember
}

func (b *addressBook) getOrCreateEntry(now time.Duration, id chain.ValidatorID) *entry {
	if found := b.byID[id]; found != nil {
		return found
	}
	if len(b.entries) >= maxEntries {
		b.deleteEntry(b.sampleEntry(evictionSampleSize, func(e *entry) time.Duration { return -e.getActiveAt() }))
	}
	created := &entry{id: id, heardAt: now - listExpiry, usedAt: now, index: len(b.entries)}
	b.entries, b.byID[id] = append(b.entries, created), created
	return created
}

// sampleEntry returns the highest-scoring of sampleSize random peers. There must be a peer.
func (b *addressBook) sampleEntry(sampleSize int, getScore func(*entry) time.Duration) *entry {
	var best *entry
	for range sampleSize {
		// The node's own entry stays at index 0.
		if drawn := b.entries[1+b.random.IntN(len(b.entries)-1)]; best == nil || getScore(drawn) > getScore(best) {
			best = drawn
		}
	}
	return best
}

func (b *addressBook) setRecord(target *entry, replacement record) {
	if target.record == nil || target.record.Profile != replacement.Profile || target.record.Archive != replacement.Archive {
		b.profileRevision++
	}
	if target != b.self && replacement.IsOfRelease4() && (target.record == nil || !target.record.IsOfRelease4()) {
		b.hasRelease4Change = true
	}
	b.clearRecord(target)
	target.record, b.byName[replacement.Name] = &replacement, target
	if replacement.Version > target.route.version {
		target.route = route{netip.MustParseAddrPort(replacement.Address), replacement.Version}
	}
	b.revision++
}

func (b *addressBook) clearRecord(target *entry) {
	if target.record != nil {
		b.removeFromBucket(target)
		delete(b.byName, target.record.Name)
		wasRelease4Member := b.isRelease4Member(target)
		target.record = nil
		b.revision++
		if wasRelease4Member && !slices.ContainsFunc(b.entries, b.isRelease4Member) {
			b.hasRelease4Change = true
		}
	}
}

func (b *addressBook) deleteEntry(target *entry) {
	b.clearRecord(target)
	last := b.entries[len(b.entries)-1]
	b.entries[target.index], last.index = last, target.index
	b.entries = slices.Delete(b.entries, len(b.entries)-1, len(b.entries))
	delete(b.byID, target.id)
}

func (b *addressBook) addToBucket(target *entry) {
	bucket := target.id % bucketCount
	target.fingerprint = target.record.computeFingerprint()
	b.buckets[bucket] = append(b.buckets[bucket], target)
	b.digest[bucket] += target.fingerprint
}

func (b *addressBook) removeFromBucket(target *entry) {
	bucket := target.id % bucketCount
	b.buckets[bucket] = slices.DeleteFunc(b.buckets[bucket], func(e *entry) bool { return e == target })
	b.digest[bucket] -= target.fingerprint
	target.fingerprint = 0
}

// expireEntries takes silent peers out of the digest and, if mayDelete is set, deletes unused ones.
func (b *addressBook) expireEntries(now time.Duration, mayDelete bool) {
	if mayDelete && b.members != nil {
		b.addSilentMembers(now)
		b.trimDepartedEntries(now)
	}
	for index := len(b.entries) - 1; index > 0; index-- {
		switch target := b.entries[index]; {
		case mayDelete && now-target.getActiveAt() >= routeExpiry && !b.isAbsent(target):
			b.deleteEntry(target)
		case target.fingerprint != 0 && !b.isGossiped(now, target):
			b.removeFromBucket(target)
		}
	}
}

// trimDepartedEntries keeps the most recently heard departed peers, as many as the roster has members.
// So the book's size does not depend on the rate of churn, and an evicted minority still fits.
func (b *addressBook) trimDepartedEntries(now time.Duration) {
	departed := slices.DeleteFunc(slices.Clone(b.entries[1:]), func(e *entry) bool { return !b.hasDeparted(now, e) || b.isAbsent(e) })
	slices.SortFunc(departed, func(first, second *entry) int { return cmp.Compare(second.heardAt, first.heardAt) })
	for _, target := range departed[min(len(departed), b.members.SlotCount()):] {
		b.deleteEntry(target)
	}
}

// listRecords returns the records of all peers.
func (b *addressBook) listRecords(now time.Duration) []agedRecord {
	records := make([]agedRecord, 0, len(b.byName))
	for _, listed := range b.entries[1:] {
		if listed.record != nil {
			records = append(records, agedRecord{*listed.record, now - listed.heardAt})
		}
	}
	return records
}

// findMissing returns at most limit entries that the holder of remote may lack. It starts at a
// random bucket, so that repeated calls cover all of them.
func (b *addressBook) findMissing(now time.Duration, remote *digest, limit int) []*entry {
	var missing []*entry
	start := b.random.IntN(bucketCount)
	isRecent := func(e *entry) bool { return e.replacedAt > 0 && now-e.replacedAt < replacementLifetime }
	isReplacing := slices.ContainsFunc(b.entries, isRecent)
	for offset := 0; offset < bucketCount && len(missing) < limit; offset++ {
		bucket := (start + offset) % bucketCount
		difference := b.digest[bucket] - remote[bucket]
		// If the remote bucket is larger, this node requests it first and then has the union.
		if difference == 0 || uint8(remote[bucket]) > uint8(b.digest[bucket]) {
			continue
		}
		candidates := b.buckets[bucket]
		if index := slices.IndexFunc(candidates, func(e *entry) bool { return e.fingerprint == difference }); index >= 0 {
			candidates = candidates[index : index+1]
		} else if uint8(difference) == 0 && isReplacing && b.random.IntN(wholeBucketDivisor) != 0 {
			candidates = slices.DeleteFunc(slices.Clone(candidates), func(e *entry) bool { return !isRecent(e) })
		}
		missing = append(missing, candidates...)
	}
	return missing[:min(len(missing), limit)]
}
