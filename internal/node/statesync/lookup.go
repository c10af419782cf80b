package statesync

import (
	"cmp"
	"context"
	"errors"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
)

const (
	// lookupStagger is how long a look-up waits for one peer before it also asks the next.
	lookupStagger = 150 * time.Millisecond
	// lookupSampleLifetime is how long look-ups share a sample, since a draw reads the whole address book.
	lookupSampleLifetime = time.Second
)

// lookupSample is the peers that look-ups ask, in order.
type lookupSample struct {
	peers   []chain.ValidatorID
	drawnAt time.Time
}

func (c *Client) getLookupPeers() []chain.ValidatorID {
	sample := c.lookupSample.Load()
	if sample == nil || len(sample.peers) == 0 || time.Since(sample.drawnAt) > lookupSampleLifetime {
		sample = &lookupSample{c.drawSample(allArchives), time.Now()}
		c.lookupSample.Store(sample)
	}
	return c.sortIDsFailedLast(sample.peers)
}

// FindNonceUse asks peers of epoch who used key: one at a time and archive nodes first, so that the
// common case involves one peer. The report has no Use unless a peer's block confirms it. With such a
// report, an error means that some node may still have it, and nil that it is gone. The caller has searched
// the blocks above maxHeight.
func (c *Client) FindNonceUse(ctx context.Context, epoch uint32, maxHeight uint64, key chain.NonceKey) (merged NonceReport, err error) {
	type result struct {
		peer   chain.ValidatorID
		report NonceReport
		err    error
	}
	if use, isCached := c.verified.findUse(epoch, key); isCached {
		return NonceReport{Epoch: epoch, Use: &use}, nil
	}
	var unverifiedErr error
	asked := c.getLookupPeers()
	peers, replies := asked, map[chain.ValidatorID]Coverage{}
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
		report, err := c.fetchNonceReport(ctx, peer, epoch, key)
		if err != nil && (ctx.Err() == nil || time.Since(startedAt) > lookupStagger) {
			c.recordFailure(peer)
		}
		results <- result{peer, report, err}
	}

	for len(peers)+openCalls > 0 {
		var stagger <-chan time.Time
		if len(peers) > 0 {
			go askPeer(peers[0])
			peers, openCalls, stagger = peers[1:], openCalls+1, time.After(lookupStagger)
		}
		select {
		case <-stagger:
		case reply := <-results:
			switch openCalls--; {
			case errors.Is(reply.err, errUnverifiedReport):
				unverifiedErr = reply.err
			case reply.err != nil:
			case reply.report.Use != nil:
				return reply.report, nil
			default:
				replies[reply.peer], merged.CompleteHeight = reply.report.Coverage, max(merged.CompleteHeight, reply.report.CompleteHeight)
			}
		}
	}
	isFound, doubt := c.searchMembers(ctx, epoch, interval.Range{First: 1, Last: maxHeight}, asked, func(holder memberRanges) (bool, error) {
		report, err := c.fetchNonceReport(ctx, holder.member.ID, epoch, key)
		if err == nil {
			merged.Use, merged.CompleteHeight = report.Use, max(merged.CompleteHeight, report.CompleteHeight)
		}
		return merged.Use != nil, err
	})
	if isFound {
		return merged, nil
	}
	return merged, cmp.Or(unverifiedErr, c.checkAbsenceIsFinal(asked, replies), doubt)
}
