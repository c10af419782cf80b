package forward

import (
	"math"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/mempool"
)

// A transfer that may wait for earlier nonces enters the pool only while that holds fewer than maxPooledForWaiting,
// or near an active run, fewer than maxPooledForLookahead. Past that, it may displace another one.
const maxPooledForWaiting, maxPooledForLookahead = mempool.MaxPooled / 4, mempool.MaxPooled / 2

// admitToPool reports whether the limits on waiting transfers let key into the pool, if that has pooledCount transfers.
// They do not apply to a run of consecutive nonces that opens no gap, so it records the keys of such runs.
func (f *Forwarder) admitToPool(key chain.NonceKey, pooledCount int) bool {
	if pooledCount < maxPooledForWaiting || len(f.inOrderKeys) >= mempool.MaxPooled {
		f.inOrderKeys, f.displacement = nil, displacement{}
	}
	if pooledCount < maxPooledForWaiting || f.hasGapForEachEntry(&f.pool, key.Account) {
		return true
	}
	if lower, higher := getAdjacentKeys(key); !f.inOrderKeys[lower] && !f.inOrderKeys[higher] && f.opensGap(key) {
		return f.isNearActiveRun(key, 0) && (pooledCount < maxPooledForLookahead || f.displaceWaiting(key))
	}
	if f.inOrderKeys == nil {
		f.inOrderKeys = map[chain.NonceKey]bool{}
	}
	f.inOrderKeys[key] = true
	return true
}

// getAdjacentKeys returns the keys next to key, or key itself at either end of the nonces.
func getAdjacentKeys(key chain.NonceKey) (lower, higher chain.NonceKey) {
	return chain.NonceKey{Account: key.Account, Nonce: max(key.Nonce, 1) - 1}, chain.NonceKey{Account: key.Account, Nonce: min(key.Nonce, math.MaxUint64-1) + 1}
}

// hasGapForEachEntry reports whether account could open one more gap, even if each of its entries in l opened one first.
// Without that, a transfer that is usable now may wait once those are in a block.
func (f *Forwarder) hasGapForEachEntry(l *link, account uint32) bool {
	count := l.CountAccountEntries(account)
	return f.chain.GetState().HasGapMargin(f.chain.GetTip().Result, account, count, count)
}

// checkUsable reports whether a child of parent can hold entry, which l has just taken, together with the entries that l
// took before it. If so, the entries with the adjacent nonces open no gap either, and are taken too. A refused one
// stays parked until its next check, or two refused neighbors would release each other without end.
func (f *Forwarder) checkUsable(l *link, parent *consensus.Node, entry *mempool.Entry) (state ledger.NonceState, isUsable bool) {
	state = f.getEntryState(parent, entry)
	isUsable = state == ledger.NonceUnused || state == ledger.NonceWaiting && entry.Route.HasUsableNeighbor
	if entry.Route.AwaitsNonces = false; !isUsable {
		return state, false
	}
	lower, higher := getAdjacentKeys(entry.NonceKey())
	for _, key := range [...]chain.NonceKey{higher, lower} {
		for neighbor := range l.Find(key) {
			if neighbor.Route.HasUsableNeighbor = true; neighbor.Route.AwaitsNonces && !neighbor.Route.IsRefused {
				l.Requeue(f.step.Now, neighbor)
			}
		}
	}
	return state, true
}

// gapBudget counts the gaps that the entries released in one pass over a queue may open.
type gapBudget struct {
	total     int
	byAccount map[uint32]int
}

// reserveGap reports whether entry, which a child of parent could hold by itself, also fits after those that budget
// has counted. One free gap makes all of an account's waiting transfers usable, and they would pass for a backlog.
func (f *Forwarder) reserveGap(l *link, budget *gapBudget, parent *consensus.Node, entry *mempool.Entry) bool {
	if !entry.Route.AwaitsNonces && entry.LookaheadAt == 0 || !entry.IsOverdue(f.step.Now) || !f.opensGap(entry.NonceKey()) {
		return true
	}
	// A run of consecutive nonces needs one gap, for its first entry. checkUsable then releases the others.
	if l.FindFirst(chain.NonceKey{Account: entry.From, Nonce: entry.Nonce - 1}) != nil {
		return entry.Route.HasUsableNeighbor
	}
	if !f.chain.GetState().HasGapMargin(parent.Result, entry.From, budget.byAccount[entry.From], budget.total) && budget.byAccount[entry.From] > 0 {
		return false
	}
	if budget.byAccount == nil {
		budget.byAccount = map[uint32]int{}
	}
	budget.byAccount[entry.From]++
	budget.total++
	return true
}

// isOmittedFromTip reports whether transfer was usable at every position of the tip's block, and still is. A nonce that
// is usable after a block may have been outside its window when the proposer tried it.
func (f *Forwarder) isOmittedFromTip(omitted *chain.Transfer) bool {
	tip, key := f.chain.GetTip(), omitted.NonceKey()
	if isUnused := f.getTransferState(tip, omitted) == ledger.NonceUnused; !isUnused || tip.Block == nil {
		return isUnused
	} else if !f.isAuthorized(tip, omitted, tip.Height) {
		return false
	}
	accountTransferCount, usesAdjacentNonce := 0, false
	for i := range tip.Block.Transfers {
		if transfer := &tip.Block.Transfers[i]; transfer.From == key.Account {
			accountTransferCount++
			usesAdjacentNonce = usesAdjacentNonce || transfer.Nonce+1 == key.Nonce || transfer.Nonce == key.Nonce+1
		}
	}
	// Each transfer of the block has closed at most one gap.
	return f.chain.GetState().HasGapMargin(tip.Result, key.Account, accountTransferCount, len(tip.Block.Transfers)) || !usesAdjacentNonce && !f.opensGap(key)
}
