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
// The attempt lasts until its slowest call ends, so it retries busy peers meanwhile: a silent peer must not delay them.
func (c *Client) askPeersForUse(ctx context.Context, unsearched []interval.Range, key chain.NonceKey) (merged NonceReport, err error) {
	type result struct {
		peer      chain.ValidatorID
		report    NonceReport
		err       error
		startedAt time.Time
	}
	if report, isCached := c.findCachedReport(key); isCached { // Another look-up may have fetched it during the wait.
		return report, nil
	}
	var unverifiedErr, busyErr error
	sample := c.getLookupSample()
	peers, staggerTime := c.sortIDsFailedLast(sample.peers), c.getLookupStagger()
	isArchive := func(peer chain.ValidatorID) bool { return slices.Contains(sample.archives, peer) }
	// An archive is pending until it has answered or failed, so a busy one remains so.
	pendingArchiveCount, isBypassing := len(sample.archives), false
	findNextIndex := func() int {
		if len(peers) == 0 {
			return -1
		} else if pendingArchiveCount == 0 || isArchive(peers[0]) {
			return 0
		} else if isBypassing = isBypassing || c.bypasses.tryTakeBypass(); isBypassing {
			return 0
		}
		return slices.IndexFunc(peers, isArchive)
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
		report, err := c.fetchNonceReport(ctx, peer, key)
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
		if index := findNextIndex(); index >= 0 {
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
			if isArchive(reply.peer) && !errors.Is(reply.err, p2p.ErrBusy) {
				pendingArchiveCount--
			}
			switch openCalls--; {
			case errors.Is(reply.err, p2p.ErrBusy):
				busyErr, refusals = reply.err, append(refusals, reply)
			case errors.Is(reply.err, errUnverifiedReport):
				unverifiedErr = reply.err
			case reply.err != nil:
			case reply.report.Use != nil:
				if !isArchive(reply.peer) {
					c.bypasses.recordUse()
				}
				return reply.report, nil
			default:
				merged.Searched = interval.Merge(merged.Searched, reply.report.Searched)
			}
		}
	}
	if busyErr != nil && c.GetChainView().checkDiscarded(interval.Subtract(unsearched, merged.Searched)) != nil {
		return merged, busyErr
	}
	if merged, err = c.askHoldersForUse(ctx, unsearched, key, merged); merged.Use != nil || errors.Is(err, p2p.ErrBusy) {
		return merged, err
	}
	return merged, cmp.Or(unverifiedErr, c.GetChainView().checkDiscarded(interval.Subtract(unsearched, merged.Searched)))
}

// askHoldersForUse extends merged by the reports of holders of the heights of unsearched that it lacks, highest first.
func (c *Client) askHoldersForUse(ctx context.Context, unsearched []interval.Range, key chain.NonceKey, merged NonceReport) (NonceReport, error) {
	startedAt := time.Now()
	for notBefore := startedAt.Add(-lookupSampleLifetime); ; {
		remaining := interval.Subtract(unsearched, interval.Merge(merged.Searched, c.GetChainView().Archives.ListDiscarded()))
		if len(remaining) == 0 {
			return merged, nil
		}
		height := remaining[len(remaining)-1].Last
		peers := c.findHolders(ctx, height, notBefore).excludeUnchecked()
		holders := peers.listHolders(height, height)
		slices.SortFunc(holders, func(a, b chain.ValidatorID) int {
			return cmp.Compare(peers.summaries[a].findRange(height).First, peers.summaries[b].findRange(height).First)
		})
		report, err := askInTurn(ctx, c, holders, 0, func(peer chain.ValidatorID) (NonceReport, error) { return c.fetchNonceReport(ctx, peer, key) })
		switch {
		case err != nil:
			return merged, err
		case report.Use != nil:
			return report, nil
		case interval.Contains(report.Searched, height):
			merged.Searched = interval.Merge(merged.Searched, report.Searched)
		case notBefore.Before(startedAt): // The holder has pruned height since its summary.
			notBefore = startedAt
		default:
			return merged, nil
		}
	}
}
