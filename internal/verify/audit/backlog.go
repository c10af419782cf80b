package audit

import (
	"cmp"
	"maps"
	"slices"
)

// backlogKey groups the transfers that were scheduled in one second of one fault.
type backlogKey struct {
	// intervalIndex is the interval of availability that follows the fault.
	intervalIndex int
	unixSecond    int64
}

// backlogGroup holds the answered transfers of one backlogKey.
type backlogGroup struct {
	// wait runs from the earliest scheduled time to the latest answer.
	wait interval
	// overdue are the transfers that exceeded the backlog time of their own wait.
	overdue answerTally
}

// backlog holds the transfers that a fault delayed and that got an answer. A client sends an account's
// backlog in nonce order, so the newest transfers wait for all older ones.
type backlog map[backlogKey]*backlogGroup

func (b backlog) addAnswer(available availability, answer answer, wait interval) {
	key := backlogKey{available.findInterval(wait.beginUnixMs + latencyLimit.Milliseconds()), wait.beginUnixMs / 1000}
	group := cmp.Or(b[key], &backlogGroup{wait: wait})
	b[key], group.wait = group, interval{min(group.wait.beginUnixMs, wait.beginUnixMs), max(group.wait.endUnixMs, wait.endUnixMs)}
	if available.exceedsBacklogTime(wait) {
		group.overdue.addAnswer(answer)
	}
}

// tallyOverdue returns the overdue transfers that older ones do not explain. Those explain a group whose last
// answer came at most latencyLimit after one of theirs, and within the backlog time of the fault's oldest transfer.
func (b backlog) tallyOverdue(available availability) (overdue answerTally) {
	keys := slices.SortedFunc(maps.Keys(b), func(x, y backlogKey) int {
		return cmp.Or(cmp.Compare(x.intervalIndex, y.intervalIndex), cmp.Compare(x.unixSecond, y.unixSecond))
	})
	var older interval
	for index, key := range keys {
		group := b[key]
		if index == 0 || key.intervalIndex != keys[index-1].intervalIndex {
			older = interval{beginUnixMs: group.wait.beginUnixMs}
		}
		if group.wait.endUnixMs > older.endUnixMs+latencyLimit.Milliseconds() || available.exceedsBacklogTime(interval{older.beginUnixMs, group.wait.endUnixMs}) {
			overdue.addTally(group.overdue)
		}
		older.endUnixMs = max(older.endUnixMs, group.wait.endUnixMs)
	}
	return overdue
}
