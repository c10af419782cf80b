// Package liveness is one node's view of which validators are answering and able to vote.
//
// Each validator advances its own 16-bit heartbeat counter, and every poll packet carries a
// segment of its sender's table:
//
//	firstSlot(2) counter(2)...
//
// A validator is suspected once its counter stops advancing here. The table affects speed only:
// a wrong suspicion never makes a quorum smaller. It is not safe for concurrent use.
package liveness

import (
	"encoding/binary"
	"time"

	"rowena.example/snownet/internal/chain/roster"
)

const (
	// Interval is how often a validator calls Beat and Refresh.
	Interval = 50 * time.Millisecond

	// A counter must stand still for at least MinTimeout, and for as long as it took this node to
	// send enough queries to expect news of it, but never longer than MaxTimeout. So detection is
	// fast under load, and an idle network, which gossips slowly, raises no false suspicions.
	MinTimeout = 350 * time.Millisecond
	MaxTimeout = 2 * time.Second
	// requiredQueries is that number of queries in a table of up to slotsPerScale slots. Each packet
	// carries a smaller share of a larger table, so it and MaxTimeout then grow in proportion.
	requiredQueries, slotsPerScale = 60, 2000
	// A table that fits in one packet needs fewer: minRequiredQueries, and one more for every slotsPerQuery slots.
	minRequiredQueries, slotsPerQuery = 36, 24

	// maxSteadyGap is the longest time between two advances of a counter that IsConfirmed allows. It scales like MaxTimeout.
	maxSteadyGap = 600 * time.Millisecond

	counterSize = 2
	// unknown is the counter of a validator that has not been heard of. Beat skips it.
	unknown = 0
)

// queryMark says how many queries had closed at one Refresh.
type queryMark struct {
	at         time.Duration
	queryCount uint64
}

// Table holds a heartbeat counter for each roster slot.
type Table struct {
	counters   []byte // Big-endian, so that a segment is one copy.
	advancedAt []time.Duration
	// steadySince holds the first advance of each counter after it was unknown or stood still for over maxSteadyGap.
	steadySince []time.Duration
	// A slot that has not advanced since cutoff is suspected.
	cutoff   time.Duration
	marks    []queryMark // Oldest first, at most MaxTimeout old.
	nextSlot int
	ownLoad  Load
	ownFlags uint16
	// loadChangeCount is the result of CountLoadChanges.
	loadChangeCount uint64
}

// ResetSlot gives slot to a new validator, which is trusted until it times out.
func (t *Table) ResetSlot(now time.Duration, slot roster.Slot) {
	for len(t.advancedAt) <= int(slot) {
		t.counters, t.advancedAt = append(t.counters, 0, 0), append(t.advancedAt, now)
		t.steadySince = append(t.steadySince, now)
	}
	t.setCounter(now, int(slot), unknown)
	t.steadySince[slot] = now
}

// scaleTimeout returns timeout, lengthened in proportion for a table of over slotsPerScale slots.
func (t *Table) scaleTimeout(timeout time.Duration) time.Duration {
	return timeout * time.Duration(max(len(t.advancedAt), slotsPerScale)) / slotsPerScale
}

func (t *Table) getCounter(slot int) uint16 {
	return binary.BigEndian.Uint16(t.counters[slot*counterSize:])
}

func (t *Table) setCounter(now time.Duration, slot int, counter uint16) {
	if t.getCounter(slot) == unknown || now-t.advancedAt[slot] > t.scaleTimeout(maxSteadyGap) {
		t.steadySince[slot] = now
	}
	if t.getCounter(slot)%degradedBit != counter%degradedBit {
		t.loadChangeCount++
	}
	binary.BigEndian.PutUint16(t.counters[slot*counterSize:], counter)
	t.advancedAt[slot] = now
}

// Beat advances the node's own counter. After a restart, Merge brings back the value it had reached.
func (t *Table) Beat(now time.Duration, slot roster.Slot) {
	t.setCounter(now, int(slot), max(t.getCounter(int(slot))/BeatIncrement*BeatIncrement+BeatIncrement, BeatIncrement)+uint16(t.ownLoad)+t.ownFlags)
}

// KeepLive keeps the node's own slot unsuspected in this table, and leaves its counter still for its peers.
func (t *Table) KeepLive(now time.Duration, slot roster.Slot) { t.advancedAt[slot] = now }

// Retract withdraws the node's own counter, whose last beat no peer may have heard. Merge then brings
// back the value that they know.
func (t *Table) Retract(slot roster.Slot) {
	clear(t.counters[int(slot)*counterSize:][:counterSize])
	t.loadChangeCount++
}

// AppendSegment appends the next counters in rotation, in at most maxSize bytes.
func (t *Table) AppendSegment(buffer []byte, maxSize int) []byte {
	slotCount := len(t.advancedAt)
	count := min(slotCount, (maxSize-2)/counterSize)
	if count <= 0 {
		return buffer
	}
	if count == slotCount {
		t.nextSlot = 0
	}
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(t.nextSlot))
	beforeWrap := min(count, slotCount-t.nextSlot)
	buffer = append(buffer, t.counters[t.nextSlot*counterSize:][:beforeWrap*counterSize]...)
	t.nextSlot = (t.nextSlot + beforeWrap) % slotCount
	return buffer
}

// Merge takes every newer counter from a peer's segment. It ignores slots that the table lacks.
func (t *Table) Merge(now time.Duration, segment []byte) {
	if len(segment) < 2 {
		return
	}
	slot := int(binary.BigEndian.Uint16(segment))
	for segment = segment[2:]; len(segment) >= counterSize && slot < len(t.advancedAt); segment, slot = segment[counterSize:], slot+1 {
		theirs, ours := binary.BigEndian.Uint16(segment), t.getCounter(slot)
		if theirs != unknown && (int16(theirs-ours) > 0 || ours == unknown) {
			t.setCounter(now, slot, theirs)
		}
	}
}

// Refresh updates the suspicions, given how many of the node's queries have been answered or have
// timed out so far, the last of them at lastClosedAt. A counter can only be seen to stand still until then.
func (t *Table) Refresh(now time.Duration, queryCount uint64, lastClosedAt time.Duration) {
	slotCount := len(t.advancedAt)
	scale := max(1, float64(slotCount)/slotsPerScale)
	oldestAt := now - t.scaleTimeout(MaxTimeout)
	for t.marks = append(t.marks, queryMark{now, queryCount}); t.marks[0].at < oldestAt; {
		t.marks = t.marks[1:]
	}
	requiredCount := uint64(min(3*slotCount, int(scale*requiredQueries), minRequiredQueries+slotCount/slotsPerQuery))
	t.cutoff = max(t.cutoff, oldestAt)
	for _, mark := range t.marks {
		if queryCount-mark.queryCount >= requiredCount {
			t.cutoff = max(t.cutoff, min(mark.at, lastClosedAt-MinTimeout))
		}
	}
}

// IsLive reports whether the validator in slot is not suspected.
func (t *Table) IsLive(slot roster.Slot) bool { return t.advancedAt[slot] >= t.cutoff }

// IsConfirmed reports whether the counter in slot has kept advancing for MinTimeout, and still does. IsLive
// also holds for a validator that has stopped, if this node has just started, resumed or been reconnected:
// it is then trusted by default, or its last beat arrives late.
func (t *Table) IsConfirmed(now time.Duration, slot roster.Slot) bool {
	return t.IsLive(slot) && t.advancedAt[slot]-t.steadySince[slot] >= MinTimeout && now-t.advancedAt[slot] <= t.scaleTimeout(maxSteadyGap)
}

// GetLastAdvance returns when the counter in slot last advanced here.
func (t *Table) GetLastAdvance(slot roster.Slot) time.Duration { return t.advancedAt[slot] }
