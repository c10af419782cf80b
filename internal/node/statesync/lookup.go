package statesync

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/interval"
)

const (
	// A look-up waits for one peer for lookupStagger, or for staggerFactor times what an answer has lately taken, before it also
	// asks the next. Otherwise an overload would multiply its own calls.
	lookupStagger, maxLookupStagger = 150 * time.Millisecond, time.Second
	staggerFactor                   = 3
	// answerTimeHalfLife is the time in which a slow answer loses half of that effect.
	answerTimeHalfLife = 5 * time.Second
	// lookupSampleLifetime is how long look-ups share a sample, since a draw reads the whole address book.
	lookupSampleLifetime = time.Second
)

// lookupSample is the peers that look-ups ask, in order.
type lookupSample struct {
	peers []chain.ValidatorID
	// archives is a prefix of peers.
	archives []chain.ValidatorID
	drawnAt  time.Time
}

func (c *Client) getLookupPeers() []chain.ValidatorID {
	return c.sortIDsFailedLast(c.getLookupSample().peers)
}

func (c *Client) getLookupSample() *lookupSample {
	sample := c.lookupSample.Load()
	if sample == nil || len(sample.peers) == 0 || time.Since(sample.drawnAt) > lookupSampleLifetime {
		archives, others := c.drawSampleParts(allArchives)
		sample = &lookupSample{slices.Concat(archives, others), archives, time.Now()}
		c.lookupSample.Store(sample)
	}
	return sample
}

// answerTime is the longest recent time in which a peer supplied a use.
type answerTime struct {
	duration time.Duration
	at       time.Time
}

func (a answerTime) getDecayed() time.Duration {
	return time.Duration(float64(a.duration) * math.Exp2(-float64(time.Since(a.at))/float64(answerTimeHalfLife)))
}

func (c *Client) getLookupStagger() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return min(max(staggerFactor*c.lookupAnswerTime.getDecayed(), lookupStagger), maxLookupStagger)
}

// recordUse ends the penalty of a peer that has supplied a use, however slowly, since few others may have that history.
func (c *Client) recordUse(peer chain.ValidatorID, duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.failures, peer)
	c.lookupAnswerTime = answerTime{max(duration, c.lookupAnswerTime.getDecayed()), time.Now()}
}

// FindNonceUse asks peers who used key: one at a time and archive nodes first, so that the
// common case involves one peer. The report has no Use unless its block or that block's digest confirms it. With such a
// report, nil means that each of unsearched, the heights that the caller lacks, was searched or is discarded.
func (c *Client) FindNonceUse(ctx context.Context, unsearched []interval.Range, key chain.NonceKey) (NonceReport, error) {
	for {
		if report, isCached := c.findCachedReport(key); isCached {
			return report, nil
		} else if err := c.throttle.waitForTurn(ctx); err != nil {
			return NonceReport{}, err
		}
		startedAt := time.Now()
		report, err := c.askPeersForUse(ctx, unsearched, key)
		if !errors.Is(err, p2p.ErrBusy) {
			return report, err
		}
		if c.throttle.recordBusyPeer(startedAt); !clock.Sleep(ctx, busyRetryInterval) {
			return report, err
		}
	}
}

func (c *Client) findCachedReport(key chain.NonceKey) (report NonceReport, isCached bool) {
	use, isCached := c.verified.findUse(c.history.GetGeneration(), key)
	return NonceReport{Use: &use}, isCached
}

// askPeersForUse is one attempt of FindNonceUse. It returns p2p.ErrBusy if a peer that was over its budget may have the use.
func (c *Client) askPeersForUse(ctx context.Context, unsearched []interval.Range, key chain.NonceKey) (NonceReport, error) {
	if report, isCached := c.findCachedReport(key); isCached { // Another look-up may have fetched it during the wait.
		return report, nil
	}
	attempt, sample := &lookupAttempt{client: c, key: key, unsearched: unsearched}, c.getLookupSample()
	busyErr := attempt.askPeers(ctx, sample.peers, sample.archives, func() bool { return false })
	if attempt.merged.Use == nil && (busyErr == nil || attempt.checkComplete() == nil) {
		busyErr = attempt.askHolders(ctx)
	}
	if attempt.merged.Use != nil {
		return attempt.merged, nil
	}
	return attempt.merged, cmp.Or(busyErr, attempt.unverifiedErr, attempt.checkComplete())
}

// lookupAttempt is the state of one call of askPeersForUse.
type lookupAttempt struct {
	client     *Client
	key        chain.NonceKey
	unsearched []interval.Range
	// merged is the report that has the use, or else has the heights that all reports have searched.
	merged        NonceReport
	unverifiedErr error
}

func (a *lookupAttempt) listRemainingHeights() []interval.Range {
	return interval.Subtract(a.unsearched, a.merged.Searched)
}

func (a *lookupAttempt) checkComplete() error {
	return a.client.GetChainView().checkDiscarded(a.listRemainingHeights())
}

// askPeers extends a.merged by the reports of peers, until one has the use or isSufficient holds. It returns the error of a peer that
// is still busy once all other calls have ended. It retries busy peers meanwhile: a silent peer must not delay them.
func (a *lookupAttempt) askPeers(ctx context.Context, peers, archives []chain.ValidatorID, isSufficient func() bool) (busyErr error) {
	type result struct {
		peer      chain.ValidatorID
		report    NonceReport
		err       error
		startedAt time.Time
	}
	c := a.client
	peers, staggerTime := c.sortIDsFailedLast(peers), c.getLookupStagger()
	// An archive is pending until it has answered or failed, so a busy one remains so.
	pendingArchiveCount := len(archives)
	mayAsk := func(peer chain.ValidatorID) bool {
		return pendingArchiveCount == 0 || slices.Contains(archives, peer) || c.getLookupWindow(peer).tryBypassArchives(a.listRemainingHeights())
	}
	results := make(chan result, len(peers))
	openCalls := 0
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		for cancel(); openCalls > 0; openCalls-- {
			<-results
		}
	}()
	askPeer := func(peer chain.ValidatorID) {
		startedAt := time.Now()
		report, err := c.fetchNonceReport(ctx, peer, a.key)
		if err == nil {
			c.getLookupWindow(peer).setSearched(report.Searched)
		}
		if err != nil && !errors.Is(err, p2p.ErrBusy) && (ctx.Err() == nil || time.Since(startedAt) > staggerTime) {
			c.recordFailure(peer)
		} else if err == nil && report.Use != nil {
			c.recordUse(peer, time.Since(startedAt))
		}
		results <- result{peer, report, err, startedAt}
	}
	var refusals []result
	retryPeer := func(refusal result) {
		if c.throttle.recordBusyPeer(refusal.startedAt); c.throttle.waitForTurn(ctx) != nil {
			results <- refusal
		} else {
			askPeer(refusal.peer)
		}
	}

	for {
		if index := slices.IndexFunc(peers, mayAsk); index >= 0 {
			go askPeer(peers[index])
			peers, openCalls = slices.Delete(peers, index, index+1), openCalls+1
		} else if openCalls == 0 {
			break
		}
		var stagger <-chan time.Time
		if len(peers) > 0 || len(refusals) > 0 {
			stagger = time.After(staggerTime)
		}
		select {
		case <-stagger:
			if len(refusals) > 0 {
				go retryPeer(refusals[0])
				refusals, openCalls = refusals[1:], openCalls+1
			}
		case reply := <-results:
			if slices.Contains(archives, reply.peer) && !errors.Is(reply.err, p2p.ErrBusy) {
				pendingArchiveCount--
			}
			switch openCalls--; {
			case errors.Is(reply.err, p2p.ErrBusy):
				refusals = append(refusals, reply)
			case errors.Is(reply.err, errUnverifiedReport):
				a.unverifiedErr = reply.err
			case reply.err != nil:
			case reply.report.Use != nil:
				a.merged = reply.report
				return nil
			default:
				if a.merged.Searched = interval.Merge(a.merged.Searched, reply.report.Searched); isSufficient() {
					return nil
				}
			}
		}
	}
	if len(refusals) > 0 {
		return refusals[0].err
	}
	return nil
}

// askHolders is askPeers for the holders of the remaining heights, highest first.
func (a *lookupAttempt) askHolders(ctx context.Context) (busyErr error) {
	c, startedAt := a.client, time.Now()
	for notBefore := startedAt.Add(-lookupSampleLifetime); ; {
		remaining := interval.Subtract(a.listRemainingHeights(), c.GetChainView().Archives.ListDiscarded())
		if len(remaining) == 0 {
			return nil
		}
		height := remaining[len(remaining)-1].Last
		peers := c.findHolders(ctx, height, notBefore).excludeUnchecked()
		holders := peers.listHolders(height, height)
		slices.SortFunc(holders, func(a, b chain.ValidatorID) int {
			return cmp.Compare(peers.summaries[a].findRange(height).First, peers.summaries[b].findRange(height).First)
		})
		isSearched := func() bool { return interval.Contains(a.merged.Searched, height) }
		switch busyErr := a.askPeers(ctx, holders, nil, isSearched); {
		case busyErr != nil || a.merged.Use != nil || len(holders) == 0:
			return busyErr
		case isSearched():
		case notBefore.Before(startedAt): // The holders may have pruned height since their summaries.
			notBefore = startedAt
		default:
			return nil
		}
	}
}
