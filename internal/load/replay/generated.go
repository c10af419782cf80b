package replay

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
)

const (
	// An ordinary amount is 1 to maxAmount, and at most 1/balanceDivisor of the sender's funds.
	maxAmount      = 100
	balanceDivisor = 8
	// maxOverdraftSlots covers a stall of 218 s at the reference load's 75 overdrafts a second.
	maxOverdraftSlots = 1 << 14
	minAccountCount   = 2
	// A load without funded accounts uses the highest maxUnfundedAccounts, which new customers get last.
	maxUnfundedAccounts = 1024
)

// overdraftSlot is two accounts that pay only each other, in ascending order.
type overdraftSlot [2]uint32

// generatedLoad draws transfers, with double-spends among them.
//
// Its highest accounts, at most half of all, form overdraft slots, which ordinary transfers never
// touch. An overdraft makes a slot's richer account pay three quarters of its balance to the other,
// twice. Exactly one payment succeeds, the money stays in the slot, and the slot is idle again when
// both are answered.
type generatedLoad struct {
	// The slices are indexed by account. balances are lower bounds: debited when a transfer is
	// planned, and credited when it is accepted. They are exact for an idle slot.
	balances, firstNonces, nextNonces []uint64
	schedule                          Schedule
	doubleSpend                       float64
	random                            *rand.Rand
	ordinaryAccounts                  *accountSampler

	// idleSlots is a queue, and unansweredCounts has the other usable slots.
	idleSlots        []overdraftSlot
	unansweredCounts map[overdraftSlot]int
	// substitutionCount counts the overdrafts replaced by nonce conflicts for lack of an idle slot.
	substitutionCount uint64
}

// selectLoadAccounts returns the leased accounts that belong to no other client. It leaves out
// those that were never used and have no funds, which are kept for new customers, unless the load
// needs them.
func selectLoadAccounts(leased accountset.Set, table ledgerclient.AccountTable, clientNonceFloor uint64) []uint32 {
	accounts := slices.DeleteFunc(slices.AppendSeq(make([]uint32, 0, leased.Count()), leased.All()), func(account uint32) bool { return table.NextNonces[account] >= clientNonceFloor })
	active := slices.DeleteFunc(slices.Clone(accounts), func(account uint32) bool { return table.Balances[account]|table.NextNonces[account] == 0 })
	if len(active) >= minAccountCount {
		return active
	}
	return accounts[max(0, len(accounts)-maxUnfundedAccounts):]
}

// newGeneratedLoad takes ownership of table, which must cover accounts.
func newGeneratedLoad(options Options, table ledgerclient.AccountTable, accounts []uint32) (*generatedLoad, error) {
	if len(accounts) < minAccountCount {
		return nil, fmt.Errorf("a generated load needs at least %d accounts that belong to no other client, and the network has %d", minAccountCount, len(accounts))
	}
	for _, account := range accounts {
		var err error
		if table.NextNonces[account], err = ledgerclient.FindFirstNonce(table.NextNonces[account]); err != nil {
			return nil, fmt.Errorf("account %d: %w", account, err)
		}
	}
	ordinaryCount := len(accounts) - 2*min(len(accounts)/4, maxOverdraftSlots)
	l := &generatedLoad{
		balances: table.Balances, firstNonces: slices.Clone(table.NextNonces), nextNonces: table.NextNonces,
		schedule: options.getSchedule(), doubleSpend: options.DoubleSpend,
		random:           rand.New(rand.NewPCG(options.Seed, 0)),
		unansweredCounts: map[overdraftSlot]int{},
	}
	l.ordinaryAccounts = newAccountSampler(options.Senders, accounts[:ordinaryCount], l.random)
	for slot := range slices.Chunk(accounts[ordinaryCount:], 2) {
		if max(l.balances[slot[0]], l.balances[slot[1]]) > 0 {
			l.idleSlots = append(l.idleSlots, overdraftSlot(slot))
		}
	}
	l.random.Shuffle(len(l.idleSlots), func(i, j int) { l.idleSlots[i], l.idleSlots[j] = l.idleSlots[j], l.idleSlots[i] })
	return l, nil
}

// hasPlannedNonce reports whether a row of the load has this nonce.
func (l *generatedLoad) hasPlannedNonce(key chain.NonceKey) bool {
	return int(key.Account) < len(l.nextNonces) && key.Nonce >= l.firstNonces[key.Account] && key.Nonce < l.nextNonces[key.Account]
}

func (l *generatedLoad) getDuration() time.Duration { return l.schedule.GetDuration() }

func (l *generatedLoad) listSteps() iter.Seq2[step, error] {
	return func(yield func(step, error) bool) {
		rowCount, cursor := l.schedule.countRows(), scheduleCursor{remaining: l.schedule}
		for index, groupCount := uint64(0), uint64(0); index < rowCount; {
			next := step{dueAt: cursor.getDueTime(index)}
			l.ordinaryAccounts.advanceTime(next.dueAt)
			var payments []chain.Payment
			if index+2 <= rowCount && isConflictDue(groupCount, index+2, l.doubleSpend) {
				payments, next.isOverdraft = l.drawDoubleSpend(groupCount)
				groupCount++
			} else {
				payments = []chain.Payment{l.drawPayment()}
			}
			for _, payment := range payments {
				next.rows = append(next.rows, plannedRow{index: index, payment: payment})
				index++
			}
			if !yield(next, nil) {
				return
			}
		}
	}
}

// drawDoubleSpend alternates between nonce conflicts and overdrafts.
func (l *generatedLoad) drawDoubleSpend(groupIndex uint64) (payments []chain.Payment, isOverdraft bool) {
	if groupIndex%2 == 1 {
		if len(l.idleSlots) > 0 {
			return l.planOverdraft(), true
		}
		l.substitutionCount++
	}
	first := l.drawPayment()
	rival := first // One debit covers both, since only one can use the nonce.
	rival.To = l.drawReceiver(first.To)
	return []chain.Payment{first, rival}, false
}

func (l *generatedLoad) drawPayment() chain.Payment {
	from := l.ordinaryAccounts.drawAccount()
	amount := min(1+l.random.Uint64N(maxAmount), l.balances[from]/balanceDivisor)
	l.balances[from] -= amount
	return chain.Payment{From: from, To: l.drawReceiver(from), Amount: amount, Nonce: l.takeNonce(from)}
}

func (l *generatedLoad) drawReceiver(excluded uint32) uint32 {
	for {
		if account := l.ordinaryAccounts.drawAccount(); account != excluded {
			return account
		}
	}
}

func (l *generatedLoad) takeNonce(account uint32) uint64 {
	l.nextNonces[account]++
	return l.nextNonces[account] - 1
}

func (l *generatedLoad) planOverdraft() []chain.Payment {
	slot := l.idleSlots[0]
	l.idleSlots, l.unansweredCounts[slot] = l.idleSlots[1:], 2
	from, to := slot[0], slot[1]
	if l.balances[to] > l.balances[from] {
		from, to = to, from
	}
	amount := l.balances[from] - l.balances[from]/4
	l.balances[from] -= amount
	return []chain.Payment{
		{From: from, To: to, Amount: amount, Nonce: l.takeNonce(from)},
		{From: from, To: to, Amount: amount, Nonce: l.takeNonce(from)},
	}
}

func (l *generatedLoad) observeAnswer(row *results.Row) {
	if row.Status == results.Accepted {
		l.balances[row.To] += row.Amount
	}
	if row.Kind != results.KindOverdraft || row.Status == results.Pruned {
		return // After a pruned answer the slot's balances are unknown, so it stays busy.
	}
	slot := overdraftSlot{min(row.From, row.To), max(row.From, row.To)}
	if l.unansweredCounts[slot]--; l.unansweredCounts[slot] == 0 {
		delete(l.unansweredCounts, slot)
		l.idleSlots = append(l.idleSlots, slot)
	}
}
