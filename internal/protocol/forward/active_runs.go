package forward

import (
	"maps"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/mempool"
)

// An account near its gap limit proceeds only in runs of consecutive nonces. If a run is spread over several entry
// validators, none of them can tell it from sparse nonces. So once a block extends a run, the waiting transfers near
// its end are admitted and forwarded as a lookahead, and the proposer joins them.
const (
	// The lookahead covers lookaheadBuckets on either side of the bucket in which the run grew: 2,048 to 3,071 nonces.
	noncesPerBucket, lookaheadBuckets = 1024, 2
	// activeRunLifetime is how long a run counts as active after the last block that extended it.
	activeRunLifetime = 5 * time.Second
	// lookaheadInterval is the least time between two sends of one transfer as a lookahead.
	lookaheadInterval = time.Second
)

type nonceBucket struct {
	account uint32
	index   uint64
}

// activeRuns records when a block last used a nonce next to a used one, for accounts near their gap limit only.
type activeRuns struct {
	extendedAt map[nonceBucket]time.Duration
	prunedAt   time.Duration
}

// noteActiveRuns records the runs that the block of tip has extended.
func (f *Forwarder) noteActiveRuns(tip *consensus.Node) {
	const gapMargin = lookaheadBuckets * noncesPerBucket
	runs, now := &f.activeRuns, f.step.Now
	if now-runs.prunedAt >= activeRunLifetime {
		maps.DeleteFunc(runs.extendedAt, func(_ nonceBucket, extendedAt time.Duration) bool { return now-extendedAt >= activeRunLifetime })
		runs.prunedAt = now
	}
	state := f.chain.GetState()
	for i := 0; tip.Block != nil && state.Ledger.IsAnyNearGapLimit() && i < len(tip.Block.Transfers); i++ {
		key := tip.Block.Transfers[i].NonceKey()
		if !state.Ledger.IsNearGapLimit(key.Account) || runs.extendedAt[nonceBucket{key.Account, key.Nonce / noncesPerBucket}] == now ||
			state.HasGapMargin(tip.Result, key.Account, gapMargin, gapMargin) || f.opensGap(key) {
			continue
		}
		if runs.extendedAt == nil {
			runs.extendedAt = map[nonceBucket]time.Duration{}
		}
		runs.extendedAt[nonceBucket{key.Account, key.Nonce / noncesPerBucket}] = now
	}
}

// isNearActiveRun reports whether key is in the lookahead of an active run that has grown after since.
func (f *Forwarder) isNearActiveRun(key chain.NonceKey, since time.Duration) bool {
	center := key.Nonce / noncesPerBucket
	for index := max(center, lookaheadBuckets) - lookaheadBuckets; len(f.activeRuns.extendedAt) > 0 && index <= center+lookaheadBuckets; index++ {
		if f.activeRuns.extendedAt[nonceBucket{key.Account, index}] > max(since, f.step.Now-activeRunLifetime) {
			return true
		}
	}
	return false
}

// isLookaheadDue reports whether entry should go to the next hop even if it waits for earlier nonces.
func (f *Forwarder) isLookaheadDue(entry *mempool.Entry) bool {
	return (entry.LookaheadAt == 0 || f.step.Now-entry.LookaheadAt >= lookaheadInterval) && f.isNearActiveRun(entry.NonceKey(), entry.LookaheadAt)
}
