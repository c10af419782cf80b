// Package activation decides which rule version the next block has.
//
// Each validator announces the highest version that it can run, and the operator requests a version.
// Both are roster changes, so the chain orders them. The first block after which enough of the roster
// has announced the requested version puts it in force for its child. A Schedule is immutable and may
// be shared: Apply returns a new one.
package activation

import (
	"cmp"
	"encoding/binary"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/chain/wire"
)

// An activation stops every validator that cannot run the version. At most a tenth may be left
// behind, which is half of the fifth that may be down without delaying a transfer.
const leftBehindDivisor = 10

// CountRequired returns how many of rosterSize validators must have announced a version.
func CountRequired(rosterSize int) int { return rosterSize - rosterSize/leftBehindDivisor }

type announcement struct {
	id      chain.ValidatorID
	highest chain.RuleVersion
	// changedAt is the height of the block that holds the announcement.
	changedAt uint64
}

// Schedule is the version in force, the requested one, and the validators' announcements.
type Schedule struct {
	// InForce is the version of the next block, from FromHeight on. FromHeight is 0 for
	// chain.Rules2, which needs no activation.
	InForce    chain.RuleVersion
	FromHeight uint64
	// Requested is above InForce while a request waits for the roster, and equal to it otherwise.
	Requested chain.RuleVersion

	requestedAt uint64
	// announcements is sorted by ID, and bounded by the roster's slots.
	announcements []announcement
}

var initial = &Schedule{InForce: chain.Rules2, Requested: chain.Rules2}

// GetInitial returns the Schedule of a chain without announcements and requests.
func GetInitial() *Schedule { return initial }

func (s *Schedule) findAnnouncement(id chain.ValidatorID) (index int, found bool) {
	return slices.BinarySearchFunc(s.announcements, id, func(entry announcement, id chain.ValidatorID) int { return cmp.Compare(entry.id, id) })
}

// getAnnouncement takes a validator that has announced nothing to run chain.Rules2.
func (s *Schedule) getAnnouncement(id chain.ValidatorID) announcement {
	if index, found := s.findAnnouncement(id); found {
		return s.announcements[index]
	}
	return announcement{id: id, highest: chain.Rules2}
}

// GetHighest returns the highest version that a validator can run, by its last announcement.
func (s *Schedule) GetHighest(id chain.ValidatorID) chain.RuleVersion {
	return s.getAnnouncement(id).highest
}

// CountAble returns how many members at height have announced version or a higher one.
func (s *Schedule) CountAble(members *roster.Roster, height uint64, version chain.RuleVersion) (count int) {
	for slot := range roster.Slot(members.SlotCount()) {
		if member := members.GetMember(slot); member.IsActive(height) && s.GetHighest(member.ID) >= version {
			count++
		}
	}
	return count
}

// IsEffective reports whether an Announce or Activate change would take effect in the block at
// height. A change that was requested before the one that it would replace took effect is stale.
func (s *Schedule) IsEffective(members *roster.Roster, height uint64, change chain.RosterChange) bool {
	switch {
	case change.RequestHeight >= height:
		return false
	case change.Kind == chain.Activate:
		return change.Rules >= s.InForce && change.Rules != s.Requested && change.RequestHeight >= s.requestedAt
	case change.Kind == chain.Announce:
		_, isMember := members.FindSlot(change.Validator.ID)
		previous := s.getAnnouncement(change.Validator.ID)
		return isMember && change.Rules != previous.highest && change.RequestHeight >= previous.changedAt
	}
	return false
}

// Apply executes the Announce and Activate changes of the block at height, after which the roster is
// members. It returns the next Schedule, which is s itself if nothing changed, and the changes that
// took effect.
func (s *Schedule) Apply(members *roster.Roster, height uint64, changes []chain.RosterChange) (next *Schedule, applied []chain.RosterChange) {
	next = s
	makeWritable := func() {
		if next != s {
			return
		}
		copied := *s
		copied.announcements = slices.DeleteFunc(slices.Clone(s.announcements), func(entry announcement) bool {
			_, isMember := members.FindSlot(entry.id)
			return !isMember
		})
		next = &copied
	}
	for _, change := range changes {
		if next.IsEffective(members, height, change) {
			makeWritable()
			next.applyChange(height, change)
			applied = append(applied, change)
		}
	}
	if next.Requested > next.InForce && next.isRosterReady(members, height+1) {
		makeWritable()
		next.InForce, next.FromHeight = next.Requested, height+1
	}
	return next, applied
}

func (s *Schedule) applyChange(height uint64, change chain.RosterChange) {
	if change.Kind == chain.Activate {
		s.Requested, s.requestedAt = change.Rules, height
		return
	}
	entry := announcement{change.Validator.ID, change.Rules, height}
	if index, found := s.findAnnouncement(entry.id); found {
		s.announcements[index] = entry
	} else {
		s.announcements = slices.Insert(s.announcements, index, entry)
	}
}

// isRosterReady checks the roster at height and every later one that is already fixed.
func (s *Schedule) isRosterReady(members *roster.Roster, height uint64) bool {
	return !slices.ContainsFunc(members.ListSpans(height), func(span roster.Span) bool {
		return s.CountAble(members, max(span.From, height), s.Requested) < CountRequired(span.Size)
	})
}

const announcementSize = 8 + 1 + 8

// AppendEncoded appends inForce(1) fromHeight(8) requested(1) requestedAt(8), then the counted list of
// announcements, each id(8) highest(1) changedAt(8). Digests and commitments depend on these bytes.
func (s *Schedule) AppendEncoded(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(s.InForce)), s.FromHeight)
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(s.Requested)), s.requestedAt)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(s.announcements)))
	for _, entry := range s.announcements {
		buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(entry.id)), byte(entry.highest))
		buffer = binary.BigEndian.AppendUint64(buffer, entry.changedAt)
	}
	return buffer
}

// Read reads what AppendEncoded wrote. The result is usable only if reader has no error.
func Read(reader *wire.Reader) *Schedule {
	s := &Schedule{
		InForce: chain.RuleVersion(reader.ReadUint8()), FromHeight: reader.ReadUint64(),
		Requested: chain.RuleVersion(reader.ReadUint8()), requestedAt: reader.ReadUint64(),
	}
	if s.InForce < chain.Rules2 || s.Requested < s.InForce {
		reader.Fail("rule versions %d in force and %d requested must satisfy %d <= in force <= requested", s.InForce, s.Requested, chain.Rules2)
	}
	for index := range reader.ReadCount(announcementSize) {
		entry := announcement{chain.ValidatorID(reader.ReadUint64()), chain.RuleVersion(reader.ReadUint8()), reader.ReadUint64()}
		if index > 0 && entry.id <= s.announcements[index-1].id {
			reader.Fail("the announcement of validator %s is out of order", entry.id)
		}
		s.announcements = append(s.announcements, entry)
	}
	return s
}
