package api

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
)

func newWaiter(account uint32, nonce uint64) *waiter {
	return &waiter{Submission: Submission{Transfer: chain.Transfer{Payment: chain.Payment{From: account, Nonce: nonce}}}}
}

// TestWaiterTable checks that every waiter is answered exactly once and only after its confirmation,
// that no transfer that the Backend took is refused, and that the counts are exact.
func TestWaiterTable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const capacity = 8
		table, targets := newWaiterTable(capacity), []*subscriber{newSubscriber(), newSubscriber()}
		isDue, isAdded, isTaken := map[*waiter]bool{}, map[*waiter]bool{}, map[*waiter]bool{}
		var unconfirmed, lookups []*waiter
		drawWaiter := func() *waiter {
			return newWaiter(rapid.Uint32Max(1).Draw(t, "account"), rapid.Uint64Max(1).Draw(t, "nonce"))
		}
		drawTarget := func() *subscriber { return targets[rapid.IntRange(0, 1).Draw(t, "target")] }
		confirmWaiters := func(*rapid.T) {
			for _, w := range unconfirmed {
				err := rapid.SampledFrom([]error{nil, ErrAlreadyPending, ErrNonceSettled, ErrPoolFull}).Draw(t, "error")
				isTaken[w] = err == nil || w.wasPending
				lookups = append(lookups, table.confirmWaiters([]*waiter{w}, []error{err})...)
			}
			unconfirmed = nil
		}
		countDue := func(matches func(*waiter) bool) (count int) {
			for w := range isDue {
				if matches(w) {
					count++
				}
			}
			return count
		}
		takeAnswers := func(target *subscriber) {
			answers, moreDue := table.takeAnswers(target)
			for _, w := range answers {
				require.True(t, isDue[w] && w.target == target && !slices.Contains(unconfirmed, w))
				require.False(t, isTaken[w] && w.err != nil && !w.isAbandoned, "a transfer that may take effect was refused")
				delete(isDue, w)
			}
			require.Equal(t, countDue(func(w *waiter) bool { return w.target == target }) > 0, moreDue)
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(*rapid.T) {
				w := drawWaiter()
				added := table.addWaiters(drawTarget(), []*waiter{w})
				isDue[w], isAdded[w], unconfirmed = true, len(added) == 1, append(unconfirmed, added...)
			},
			"confirm": confirmWaiters,
			"decide":  func(*rapid.T) { table.answerDecisions([]Decision{{Payment: drawWaiter().Transfer.Payment}}) },
			"abandon": func(*rapid.T) { table.abandonSubscriber(drawTarget(), ErrUnavailable) },
			"take":    func(*rapid.T) { takeAnswers(drawTarget()) },
			"look up": func(*rapid.T) {
				for _, w := range lookups {
					table.answerLookup(w, chain.NonceUse{}, ErrUnavailable)
				}
			},
			"remove": func(t *rapid.T) {
				confirmWaiters(t)
				target := drawTarget()
				table.removeSubscriber(target)
				for w := range isDue {
					if w.target == target {
						delete(isDue, w)
					}
				}
			},
			"": func(t *rapid.T) {
				require.Equal(t, countDue(func(w *waiter) bool { return isAdded[w] }), table.count)
				require.LessOrEqual(t, table.count, capacity)
			},
		})
		confirmWaiters(t)
		table.abandonAll(ErrUnavailable)
		takeAnswers(targets[0])
		takeAnswers(targets[1])
		require.Zero(t, table.count+len(table.firstWaiters)+len(table.accountCounts)+len(isDue))
	})
}

func TestNoConnectionOrAccountFillsTheWaiterTable(t *testing.T) {
	const capacity = 1000
	greedyTarget := newSubscriber()
	for name, addGreedyWaiter := range map[string]func(table *waiterTable, index int){
		"one connection": func(table *waiterTable, index int) {
			table.addWaiters(greedyTarget, []*waiter{newWaiter(uint32(1+index), 0)})
		},
		"one account": func(table *waiterTable, _ int) { table.addWaiters(newSubscriber(), []*waiter{newWaiter(1, 0)}) },
	} {
		table := newWaiterTable(capacity)
		for index := range 2 * capacity {
			addGreedyWaiter(table, index)
		}
		require.Equal(t, capacity/2, table.count, name)
		require.Len(t, table.addWaiters(newSubscriber(), []*waiter{newWaiter(0, 0)}), 1, name)
	}
}
