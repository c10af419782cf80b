package replay

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
)

const (
	zipfExponent = 1.1
	// An ordinary amount is 1 to maxAmount, and at most 1/balanceDivisor of the sender's funds.
	maxAmount      = 100
	balanceDivisor = 8
	// maxOverdraftSlots covers a stall of 218 s at the reference load's 75 overdrafts a second.
	maxOverdraftSlots = 1 << 14
	// exhaustedNonce, in nextNonces, marks an account that cannot send.
	exhaustedNonce = math.MaxUint64
)

// generatedLoad draws Zipf-distributed transfers, with double-spends among them.
//
// The highest account indexes, at most half of all, form overdraft slots of two accounts each,
// which ordinary transfers never touch. An overdraft makes a slot's richer account pay three
// quarters of its balance to the other, twice. Exactly one payment succeeds, the money stays in
// the slot, and the slot is idle again when both are answered.
type generatedLoad struct {
	// accountTable's balances are lower bounds: debited when a transfer is planned, and credited
	// when it is accepted. They are exact for an idle slot.
	accountTable
	rate, doubleSpend float64
	duration          time.Duration
	random            *rand.Rand
	zipf              *rand.Zipf

	ordinaryCount uint32
	// idleSlots is a queue of the usable slots' lower account indexes.
	idleSlots []uint32
	// unansweredCounts is keyed like idleSlots, and has the other usable slots.
	unansweredCounts map[uint32]int
	// substitutionCount counts the overdrafts replaced by nonce conflicts for lack of an idle slot.
	substitutionCount uint64
}

// newGeneratedLoad takes ownership of accounts. Only one load at a time may use the overdraft slots.
func newGeneratedLoad(options Options, accounts accountTable, lease *nonceLease, usesSlots bool) (*generatedLoad, error) {
	accountCount := len(accounts.balances)
	if accountCount < 2 {
		return nil, fmt.Errorf("a generated load needs at least 2 accounts, and the network has %d", accountCount)
	}
	for index, nextNonce := range accounts.nextNonces {
		var err error
		if accounts.nextNonces[index], err = lease.findFirstNonce(nextNonce); err != nil {
			accounts.nextNonces[index] = exhaustedNonce
		}
	}
	l := &generatedLoad{
		accountTable: accounts, doubleSpend: options.DoubleSpend,
		rate: cmp.Or(options.Rate, DefaultRate), duration: cmp.Or(options.Duration, DefaultDuration),
		random:           rand.New(rand.NewPCG(options.Seed, 0)),
		ordinaryCount:    uint32(accountCount - 2*min(accountCount/4, maxOverdraftSlots)),
		unansweredCounts: map[uint32]int{},
	}
	if slices.Min(l.nextNonces[:l.ordinaryCount]) == exhaustedNonce {
		return nil, errors.New("every sender has used a nonce close to 2^64-1; create a new network")
	}
	l.zipf = rand.NewZipf(l.random, zipfExponent, 1, uint64(l.ordinaryCount-1))
	for slot := l.ordinaryCount; usesSlots && int(slot) < accountCount; slot += 2 {
		if max(l.balances[slot], l.balances[slot+1]) > 0 && max(l.nextNonces[slot], l.nextNonces[slot+1]) != exhaustedNonce {
			l.idleSlots = append(l.idleSlots, slot)
		}
	}
	l.random.Shuffle(len(l.idleSlots), func(i, j int) { l.idleSlots[i], l.idleSlots[j] = l.idleSlots[j], l.idleSlots[i] })
	return l, nil
}

func (l *generatedLoad) getDuration() time.Duration { return l.duration }

func (l *generatedLoad) listSteps() iter.Seq2[step, error] {
	return func(yield func(step, error) bool) {
		rowCount := max(1, uint64(math.Round(l.rate*l.duration.Seconds())))
		for index, groupCount := uint64(0), uint64(0); index < rowCount; {
			next := step{dueAt: getDueTime(index, l.rate)}
			var payments []chain.Payment
			if index+2 <= rowCount && isConflictDue(groupCount, index+2, l.doubleSpend) {
				payments, next.isOverdraft = l.drawDoubleSpend(groupCount)
				groupCount++
			} else {
				payments = []chain.Payment{l.drawPayment()}
			}
			for _, payment := range payments {
				next.rows = append(next.rows, plannedRow{index, payment})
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
	from := uint32(l.zipf.Uint64())
	for l.nextNonces[from] == exhaustedNonce {
		from = (from + 1) % l.ordinaryCount
	}
	amount := min(1+l.random.Uint64N(maxAmount), l.balances[from]/balanceDivisor)
	l.balances[from] -= amount
	return chain.Payment{From: from, To: l.drawReceiver(from), Amount: amount, Nonce: l.takeNonce(from)}
}

func (l *generatedLoad) drawReceiver(excluded uint32) uint32 {
	for {
		if account := uint32(l.zipf.Uint64()); account != excluded {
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
	from, to := slot, slot+1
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
	if row.From < l.ordinaryCount || row.Status == results.Pruned {
		return // After a pruned answer the slot's balances are unknown, so it stays busy.
	}
	slot := min(row.From, row.To)
	if l.unansweredCounts[slot]--; l.unansweredCounts[slot] == 0 {
		delete(l.unansweredCounts, slot)
		l.idleSlots = append(l.idleSlots, slot)
	}
}
