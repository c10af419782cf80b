package p2p

import (
	"cmp"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

// An absent peer was evicted, or is a member that has been silent for gossipExpiry. When it returns, every
// node that it knew may have left. So nodes pass its record on to their successors, and keep contacting it.
const (
	// Beyond maxAbsentPeers, the one that has been absent longest is forgotten.
	maxAbsentPeers = 32
	absenceExpiry  = 14 * 24 * time.Hour
	// maxAgeError covers the time in transit, which a gossiped age omits.
	maxAgeError = 10 * time.Second
	// absentRecordsPerReply fit in the first packet of a reply.
	absentRecordsPerReply = 4
	// absentProbeFactor is about how many nodes of a large network contact one absent peer in a round.
	absentProbeFactor = 8
	// absentAgeOffset is added to the duration of an absence to form its record's age. A release that does not
	// know of absent peers takes it for a long silent one.
	absentAgeOffset = 1 << 31 * time.Millisecond
)

type absence struct {
	*entry
	since time.Duration
}

// NoteEvictions makes the validators that changes evict absent peers, until they are heard from again.
func (n *Network) NoteEvictions(changes []chain.RosterChange) {
	for _, change := range changes {
		if change.Kind == chain.Evict {
			n.updateGossip(func(now time.Duration) { n.gossip.book.addAbsence(now, change.Validator.ID, now) })
		}
	}
}

// hasEnded reports whether the absence has expired, or the peer was heard from during it. A heardAt
// that is older than gossipExpiry may be only the initial value of a new entry.
func (a absence) hasEnded(now time.Duration) bool {
	return now-a.since >= absenceExpiry || a.heardAt > a.since+maxAgeError && now-a.heardAt < gossipExpiry
}

// addAbsence does nothing for a peer that has no record, or is absent already.
func (b *addressBook) addAbsence(now time.Duration, id chain.ValidatorID, since time.Duration) {
	b.deleteEndedAbsences(now)
	added := absence{b.byID[id], since}
	if added.entry == nil || added.entry == b.self || added.record == nil || added.hasEnded(now) || b.isAbsent(added.entry) {
		return
	}
	b.absences = append(b.absences, added)
	slices.SortStableFunc(b.absences, func(first, second absence) int { return cmp.Compare(second.since, first.since) })
	if b.absences = b.absences[:min(len(b.absences), maxAbsentPeers)]; b.isAbsent(added.entry) {
		b.revision++
	}
}

func (b *addressBook) deleteEndedAbsences(now time.Duration) {
	count := len(b.absences)
	b.absences = slices.DeleteFunc(b.absences, func(a absence) bool { return a.record == nil || a.hasEnded(now) })
	b.revision += uint64(count - len(b.absences))
}

func (b *addressBook) isAbsent(target *entry) bool {
	return slices.ContainsFunc(b.absences, func(a absence) bool { return a.entry == target })
}

// addSilentMembers adds the absences of members that are no longer gossiped, and have not asked to leave.
func (b *addressBook) addSilentMembers(now time.Duration) {
	for _, target := range b.entries[1:] {
		if slot, isFound := b.members.FindSlot(target.id); isFound && b.members.GetMember(slot).Until == roster.NoEnd && !b.isGossiped(now, target) {
			b.addAbsence(now, target.id, target.heardAt)
		}
	}
}

// isRelease4Member reports whether the record of target shows release 4 for a member that is not leaving. Without a roster, every peer counts as a member.
func (b *addressBook) isRelease4Member(target *entry) bool {
	if target.record == nil || !target.record.IsOfRelease4() {
		return false
	} else if b.members == nil {
		return true
	}
	slot, isFound := b.members.FindSlot(target.id)
	return isFound && b.members.GetMember(slot).Until == roster.NoEnd
}

// listSilentRelease4Members returns up to absentRecordsPerReply members whose records show release 4 and are not in the digest, as after
// loadPeerFile. A node must know of one before it admits a transfer with a receiver's key.
func (b *addressBook) listSilentRelease4Members() (silent []*entry) {
	for _, target := range b.entries[1:] {
		if target.fingerprint != 0 || !b.isRelease4Member(target) || target.record.Version < target.route.version {
			continue
		}
		if silent = append(silent, target); len(silent) == absentRecordsPerReply {
			break
		}
	}
	return silent
}

// appendAbsentRecords appends the records of random absent peers, as far as body has room.
func (b *addressBook) appendAbsentRecords(now time.Duration, body []byte) []byte {
	b.deleteEndedAbsences(now)
	for _, index := range b.random.Perm(len(b.absences))[:min(len(b.absences), absentRecordsPerReply)] {
		if absent := b.absences[index]; len(body)+absent.record.getEncodedSize() <= MaxDatagramSize {
			body = absent.record.appendEncoded(body, absentAgeOffset+now-absent.since)
		}
	}
	return body
}

// drawAbsentPeer returns the absent peer to contact in this round, or nil.
func (b *addressBook) drawAbsentPeer(now time.Duration) *entry {
	b.deleteEndedAbsences(now)
	if count := len(b.absences); count > 0 && b.random.IntN(len(b.entries)) < absentProbeFactor*count {
		return b.absences[b.random.IntN(count)].entry
	}
	return nil
}
