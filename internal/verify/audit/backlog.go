package audit

import (
	"cmp"
	"iter"
	"maps"
	"slices"
)

// backlogKey groups the transfers of one fault by the second in which they were scheduled, or answered.
type backlogKey struct {
	// intervalIndex is the interval of availability that follows the fault.
	intervalIndex int
	unixSecond    int64
}

// backlogGroup holds the answered transfers of one backlogKey.
type backlogGroup struct {
	// wait runs from the earliest scheduled time to the latest answer.
	wait  interval
	count uint64
	// overdue are the transfers that exceeded the backlog time of their own wait.
	overdue answerTally
}

// backlog holds the transfers that a fault delayed and that got an answer. A client sends an account's
// backlog in nonce order, so the newest transfers wait for all older ones.
type backlog struct {
	groups map[backlogKey]*backlogGroup
	// answerCounts has the number of answers by their time, rounded up to a second.
	answerCounts map[backlogKey]uint64
}

func sortBacklogKeys(keys iter.Seq[backlogKey]) []backlogKey {
	return slices.SortedFunc(keys, func(x, y backlogKey) int {
		return cmp.Or(cmp.Compare(x.intervalIndex, y.intervalIndex), cmp.Compare(x.unixSecond, y.unixSecond))
	})
}

func (b *backlog) addAnswer(available availability, answer answer, wait interval) {
	if b.groups == nil {
		b.groups, b.answerCounts = map[backlogKey]*backlogGroup{}, map[backlogKey]uint64{}
	}
	key := backlogKey{available.findInterval(wait.beginUnixMs + latencyLimit.Milliseconds()), wait.beginUnixMs / 1000}
	group := cmp.Or(b.groups[key], &backlogGroup{wait: wait})
	group.count++
	b.answerCounts[backlogKey{key.intervalIndex, (wait.endUnixMs + 999) / 1000}]++
	b.groups[key], group.wait = group, interval{min(group.wait.beginUnixMs, wait.beginUnixMs), max(group.wait.endUnixMs, wait.endUnixMs)}
	if available.exceedsBacklogTime(wait) {
		group.overdue.addAnswer(answer)
	}
}

// findSlowGroups returns the groups within whose backlog time their fault got fewer answers than the number of its
// transfers that were scheduled from that group on. No order of those answers would have met every transfer's own limit.
func (b *backlog) findSlowGroups(available availability, keys []backlogKey) (isSlow map[backlogKey]bool) {
	isSlow, answerKeys := map[backlogKey]bool{}, map[int][]backlogKey{}
	for _, key := range sortBacklogKeys(maps.Keys(b.answerCounts)) {
		answerKeys[key.intervalIndex] = append(answerKeys[key.intervalIndex], key)
	}
	scheduledCounts, answeredCounts := map[int]uint64{}, map[int]uint64{}
	// An older group has a later limit, so each answer is counted once.
	for _, key := range slices.Backward(keys) {
		group, remaining := b.groups[key], answerKeys[key.intervalIndex]
		for ; len(remaining) > 0 && !available.exceedsBacklogTime(interval{group.wait.beginUnixMs, 1000 * remaining[0].unixSecond}); remaining = remaining[1:] {
			answeredCounts[key.intervalIndex] += b.answerCounts[remaining[0]]
		}
		answerKeys[key.intervalIndex] = remaining
		scheduledCounts[key.intervalIndex] += group.count
		isSlow[key] = answeredCounts[key.intervalIndex] < scheduledCounts[key.intervalIndex]
	}
	return isSlow
}

// tallyOverdue returns the overdue transfers that older ones do not explain. Those explain a group that is not slow, and whose
// last answer came at most latencyLimit after one of theirs, and within the backlog time of the fault's oldest transfer.
func (b *backlog) tallyOverdue(available availability) (overdue answerTally) {
	keys := sortBacklogKeys(maps.Keys(b.groups))
	isSlow := b.findSlowGroups(available, keys)
	var older interval
	for index, key := range keys {
		group := b.groups[key]
		if index == 0 || key.intervalIndex != keys[index-1].intervalIndex {
			older = interval{beginUnixMs: group.wait.beginUnixMs}
		}
		if isSlow[key] || group.wait.endUnixMs > older.endUnixMs+latencyLimit.Milliseconds() || available.exceedsBacklogTime(interval{older.beginUnixMs, group.wait.endUnixMs}) {
			overdue.addTally(group.overdue)
		}
		older.endUnixMs = max(older.endUnixMs, group.wait.endUnixMs)
	}
	return overdue
}
