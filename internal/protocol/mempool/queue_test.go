package mempool

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
)

func addTransfer(q *Queue, now time.Duration, account uint32, nonce uint64, bornAt time.Duration) *Entry {
	return q.Add(now, &chain.Transfer{Payment: chain.Payment{From: account, Nonce: nonce}}, bornAt)
}

func isAnyEntry(*Entry) bool { return true }

func TestBusyAccountNeitherFillsTheQueueNorDelaysAnother(t *testing.T) {
	q := NewQueue(1000)
	for nonce := uint64(0); q.HasRoom(1, 0, true); nonce++ {
		addTransfer(q, 0, 1, nonce, 0)
	}
	require.Equal(t, 800, q.Len())
	require.Len(t, q.Take(0, 100, 0, math.MaxInt, isAnyEntry), 100)
	require.True(t, q.HasRoom(2, 0, true))
	other := addTransfer(q, time.Millisecond, 2, 0, time.Millisecond)
	require.Contains(t, q.Take(time.Millisecond, 2, 0, math.MaxInt, isAnyEntry), other)
	require.Len(t, q.Take(time.Millisecond, 1000, 0, math.MaxInt, isAnyEntry), 699, "one account alone gets all the capacity")
}

func TestResendsOfABusyAccountDelayNoOther(t *testing.T) {
	q := NewQueue(1000)
	for nonce := range uint64(100) {
		addTransfer(q, 0, 1, nonce, 0)
	}
	for _, entry := range q.Take(0, 100, 0, math.MaxInt, isAnyEntry) {
		q.Requeue(0, entry)
	}
	other := addTransfer(q, 0, 2, 0, 0)
	require.Contains(t, q.Take(0, 2, 0, math.MaxInt, isAnyEntry), other)
}

func TestDelayedTransfersOfABusyAccountAlternateWithNewOnes(t *testing.T) {
	const now, count = time.Second, 100
	q := NewQueue(1000)
	for nonce := range uint64(count) {
		addTransfer(q, now, 0, nonce, time.Duration(nonce))
	}
	for account := range uint32(count) {
		addTransfer(q, now, 1+account, 0, now)
	}
	delayed := slices.DeleteFunc(q.Take(now, count, 0, math.MaxInt, isAnyEntry), func(entry *Entry) bool { return entry.From != 0 })
	require.InDelta(t, count/2, len(delayed), 1)
	require.True(t, slices.IsSortedFunc(delayed, func(a, b *Entry) int { return int(a.BornAt - b.BornAt) }))
	require.Equal(t, count, q.CountWaiting())
}

func TestBacklogLeavesRoomAndGetsItsShareFromBothEnds(t *testing.T) {
	const now = time.Minute
	q := NewQueue(1000)
	var oldest *Entry
	for account := uint32(0); q.HasRoom(account, 0, false); account++ {
		oldest = addTransfer(q, now, account, 0, now-OverdueAge-time.Duration(account))
	}
	for account := range uint32(100) {
		require.True(t, q.HasRoom(account, 0, true))
		addTransfer(q, now, account, 1, now)
	}
	overdue := slices.DeleteFunc(q.Take(now, 80, 80, math.MaxInt, isAnyEntry), func(entry *Entry) bool { return !entry.IsOverdue(now) })
	require.Len(t, overdue, 80/overdueDivisor)
	require.Same(t, oldest, overdue[0])
	require.Equal(t, now-OverdueAge, overdue[1].BornAt, "the newest overdue entry")
	require.Len(t, q.Take(now, 1000, 5, math.MaxInt, isAnyEntry), 30+5)
}

func TestClientsBacklogsGoInOrderOfArrival(t *testing.T) {
	const start = time.Hour
	q := NewQueue(1000)
	var added []*Entry
	for index := range 90 {
		now, account := start+time.Duration(index)*time.Millisecond, uint32(index%3)
		added = append(added, addTransfer(q, now, account, uint64(index), now-time.Duration(1+account)*10*time.Second))
	}
	require.True(t, slices.Equal(added, q.Take(start+time.Second, 100, 100, math.MaxInt, isAnyEntry)))
}

// Every waiting entry is taken exactly once, and no other.
func TestQueueAgreesWithAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const capacity = 12
		q, isWaiting, now := NewQueue(capacity), map[*Entry]bool{}, time.Minute
		drawPayment := func() chain.Payment {
			return chain.Payment{From: rapid.Uint32Max(3).Draw(t, "from"), To: rapid.Uint32Max(1).Draw(t, "to"), Nonce: rapid.Uint64Max(3).Draw(t, "nonce")}
		}
		take := func(limit int) {
			for _, entry := range q.Take(now, limit, limit, math.MaxInt, isAnyEntry) {
				require.True(t, isWaiting[entry])
				isWaiting[entry] = false
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				if payment := drawPayment(); !q.Contains(payment) && q.HasRoom(payment.From, 0, rapid.Bool().Draw(t, "isTimely")) {
					isWaiting[q.Add(now, &chain.Transfer{Payment: payment}, now-time.Duration(rapid.IntRange(0, 2).Draw(t, "age"))*time.Second)] = true
				}
			},
			"take": func(t *rapid.T) { take(rapid.IntRange(1, 9).Draw(t, "limit")) },
			"wait": func(*rapid.T) { now += time.Second },
			"requeue": func(*rapid.T) {
				for entry := range q.All() {
					q.Requeue(now, entry)
					isWaiting[entry] = true
				}
			},
			"remove": func(*rapid.T) {
				key, count := drawPayment().NonceKey(), len(isWaiting)
				maps.DeleteFunc(isWaiting, func(entry *Entry, _ bool) bool { return entry.NonceKey() == key })
				require.Equal(t, count-len(isWaiting), q.Remove(key))
			},
			"": func(t *rapid.T) {
				require.Equal(t, len(isWaiting), q.Len())
				require.Len(t, slices.Collect(q.All()), q.Len())
				require.Len(t, slices.DeleteFunc(slices.Collect(maps.Values(isWaiting)), func(waits bool) bool { return !waits }), q.CountWaiting())
			},
		})
		take(capacity)
		for entry, waits := range isWaiting {
			require.False(t, waits, "%+v was never taken", entry.Payment)
		}
	})
}
