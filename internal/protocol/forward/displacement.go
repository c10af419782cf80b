package forward

import (
	"cmp"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/mempool"
)

// displacement shares a full pool's room for the lookahead between accounts. The rank of a nonce is the number of
// lower ones of its account that wait in the pool, and a transfer displaces one with over twice its rank. The sender of a
// displaced transfer still holds it, and sends it again as a lookahead or once it is usable.
type displacement struct {
	// candidates are the entries that were outside their nonce window at builtAt, in descending order of rank.
	// waitingNonces has their nonces by account, in ascending order.
	candidates    []rankedEntry
	waitingNonces map[uint32][]uint64
	// triedCount is the number of candidates that have been tried since the last selection.
	triedCount int
	// admittedCounts has the number of transfers that each account has added by displacement since builtAt.
	admittedCounts map[uint32]int
	builtAt        time.Duration
}

type rankedEntry struct {
	*mempool.Entry
	rank int
}

// displaceWaiting removes a waiting transfer from the pool to make room for key, and reports whether there was one.
func (f *Forwarder) displaceWaiting(key chain.NonceKey) bool {
	d := &f.displacement
	if d.waitingNonces == nil || f.step.Now-d.builtAt >= waitingCountInterval {
		f.rankWaitingEntries()
	}
	rank, _ := slices.BinarySearch(d.waitingNonces[key.Account], key.Nonce)
	rank += d.admittedCounts[key.Account]
	for d.triedCount < len(d.candidates) && d.candidates[d.triedCount].rank > 2*rank {
		entry := d.candidates[d.triedCount].Entry
		d.triedCount++
		// The next block may hold any other entry, and would be reported for omitting it.
		if entry.IsTaken() && entry.Route.AwaitsNonces && f.isOutsideWindow(entry.NonceKey()) {
			f.pool.Remove(entry.NonceKey())
			d.admittedCounts[key.Account]++
			return true
		}
	}
	return false
}

func (f *Forwarder) rankWaitingEntries() {
	d := displacement{waitingNonces: map[uint32][]uint64{}, admittedCounts: map[uint32]int{}, builtAt: f.step.Now}
	for entry := range f.pool.All() {
		if f.isOutsideWindow(entry.NonceKey()) {
			d.candidates = append(d.candidates, rankedEntry{Entry: entry})
		}
	}
	slices.SortFunc(d.candidates, func(a, b rankedEntry) int { return cmp.Compare(a.Nonce, b.Nonce) })
	for index, candidate := range d.candidates {
		d.candidates[index].rank = len(d.waitingNonces[candidate.From])
		d.waitingNonces[candidate.From] = append(d.waitingNonces[candidate.From], candidate.Nonce)
	}
	slices.SortFunc(d.candidates, func(a, b rankedEntry) int { return cmp.Compare(b.rank, a.rank) })
	f.displacement = d
}
