package forward

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/protocol/mempool"
)

// mergedCheckCount is how many of the latest checks a further entry may join. One packet's entries have few distinct timeouts.
const mergedCheckCount = 4

// check is a set of entries that are visited at a time, or once the tip has reached a height unless that is 0.
// So a link visits only the entries that are due, most of them once.
type check struct {
	id             uint64
	at             time.Duration
	promisedHeight uint64
	// Those entries whose Route has another CheckID have left the set.
	entries []*mempool.Entry
}

// scheduleCheck replaces the check of entry by one at this time, or at the height of its promise.
func (l *link) scheduleCheck(entry *mempool.Entry, at time.Duration) {
	route, latest := &entry.Route, l.checks[max(len(l.checks)-mergedCheckCount, 0):]
	index := slices.IndexFunc(latest, func(c check) bool { return c.at == at && c.promisedHeight == route.PromisedHeight })
	if index < 0 {
		l.lastCheckID++
		l.checks = append(l.checks, check{id: l.lastCheckID, at: at, promisedHeight: route.PromisedHeight})
		latest, index = l.checks, len(l.checks)-1
	}
	latest[index].entries = append(latest[index].entries, entry)
	route.CheckID, route.CheckAt, l.nextCheckAt = latest[index].id, at, min(l.nextCheckAt, at)
}

// takeDueEntries ends the checks that are due, and returns their taken entries.
func (l *link) takeDueEntries(now time.Duration, tipHeight uint64) (due []*mempool.Entry) {
	l.nextCheckAt = never
	l.checks = slices.DeleteFunc(l.checks, func(c check) bool {
		if now < c.at && (c.promisedHeight == 0 || c.promisedHeight > tipHeight) {
			l.nextCheckAt = min(l.nextCheckAt, c.at)
			return false
		}
		for _, entry := range c.entries {
			if entry.IsTaken() && entry.Route.CheckID == c.id {
				entry.Route.CheckID, due = 0, append(due, entry)
			}
		}
		return true
	})
	return due
}

// checkAtOnce is for the transfers that were in a block which has left the preferred chain.
func (l *link) checkAtOnce() {
	for entry := range l.All() {
		if l.listWork(entry); entry.IsTaken() && entry.Route.To == 0 {
			l.scheduleCheck(entry, 0)
		}
	}
}

// Requeue makes a taken entry wait again.
func (l *link) Requeue(now time.Duration, entry *mempool.Entry) {
	l.Queue.Requeue(now, entry)
	l.listWork(entry)
}

// listWork makes entry a candidate for the oldest work.
func (l *link) listWork(entry *mempool.Entry) {
	if !l.listsWork || entry.IsListed {
		return
	}
	if len(l.unproposed) > 2*l.Len() {
		l.unproposed = slices.DeleteFunc(l.unproposed, (*mempool.Entry).IsRemoved)
	}
	entry.IsListed, l.unproposed = true, append(l.unproposed, entry)
}
