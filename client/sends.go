package client

import (
	"slices"
	"time"
)

// This file counts a stream's unanswered sends against its limits.

const (
	// maxUnanswered bounds a stream's transfers, and the sends of one step. maxUnansweredBacklog
	// bounds its old ones, which an urgent one may have to wait behind: under 100 ms of a node's work.
	maxUnanswered        = 1 << 14
	maxUnansweredBacklog = 1 << 10
	// A faster node may hold as many old transfers as it has lately decided in backlogLatency.
	backlogLatency = 600 * time.Millisecond
	// backlogReserve further old transfers may be sent for accounts that have fewer than
	// backlogReservePerAccount on the stream, so that one account cannot exclude the others.
	backlogReserve           = 128
	backlogReservePerAccount = 32
	// wokenReserve further ones may be sent of those that an answer has woken, since the others may be waiting for them.
	wokenReserve = 1 << 10
	// A send that a healthy node has not answered for sendLifetime stops counting, since it may be
	// waiting for a transfer that is not sent yet. It exceeds a node's timeout for a look-up.
	sendLifetime = 5 * time.Second
)

// send is one line of a stream's request.
type send struct {
	entry                *submission
	sentAt               time.Duration
	isBacklog, isExpired bool
}

// sendTable has the unanswered sends of one stream.
type sendTable struct {
	// unanswered maps a line's index to its send.
	unanswered map[uint64]send
	// activeCount of them have not expired, and backlogCount of those were old when they were sent.
	activeCount, backlogCount int
	backlogCountByAccount     map[uint32]int
	nextExpiryAt              time.Duration
	// recentDecisions counts the decisions, and decays in backlogLatency.
	recentDecisions float64
}

func (t *sendTable) getBacklogLimit() int {
	return max(maxUnansweredBacklog, min(int(t.recentDecisions), maxUnanswered/2))
}

func (t *sendTable) hasRoom(entry *submission, now time.Duration) bool {
	limit := t.getBacklogLimit()
	return t.activeCount < maxUnanswered && (!entry.isBacklog(now) || t.backlogCount < limit ||
		entry.isWoken && t.backlogCount < limit+wokenReserve ||
		t.backlogCount < limit+backlogReserve && t.backlogCountByAccount[entry.transfer.From] < backlogReservePerAccount)
}

func (t *sendTable) updateCounts(sent send, change int) {
	if sent.isExpired {
		return
	}
	if t.activeCount += change; sent.isBacklog {
		account := sent.entry.transfer.From
		t.backlogCount += change
		if t.backlogCountByAccount[account] += change; t.backlogCountByAccount[account] == 0 {
			delete(t.backlogCountByAccount, account)
		}
	}
}

func (t *sendTable) expireSends(now time.Duration) {
	if now < t.nextExpiryAt {
		return
	}
	t.nextExpiryAt = now + maxTimeout
	for index, sent := range t.unanswered {
		if !sent.isExpired && now-sent.sentAt >= sendLifetime {
			t.updateCounts(sent, -1)
			sent.isExpired = true
			t.unanswered[index] = sent
		}
	}
}

// addSend registers the next line of s.
func (s *stream) addSend(entry *submission, now time.Duration) {
	sent := send{entry: entry, sentAt: now, isBacklog: entry.isBacklog(now)}
	s.lastIndex++
	s.unanswered[s.lastIndex], entry.unansweredAt = sent, append(entry.unansweredAt, s)
	s.updateCounts(sent, 1)
}

// removeSend removes the unanswered send at index.
func (s *stream) removeSend(index uint64) {
	sent := s.unanswered[index]
	delete(s.unanswered, index)
	s.updateCounts(sent, -1)
	streamIndex := slices.Index(sent.entry.unansweredAt, s) // A segmentedStream may have two sends of the entry.
	sent.entry.unansweredAt = slices.Delete(sent.entry.unansweredAt, streamIndex, streamIndex+1)
}
