package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/signature"
)

// verifiedGenerationSize makes the cache hold the last 1 to 2 s of transfers at 10,000/s, in under 5 MB.
const verifiedGenerationSize = 3 * chain.MaxBlockTransfers

// runVerifier checks the signatures of blocks, lowest height first, since a block gets no vote
// before its ancestors.
func (d *driver) runVerifier(ctx context.Context) error {
	checker := blockChecker{verifier: d.verifier, cachesTransfers: d.genesis.Parameters.Proposers > 1}
	var waiting []*chain.Block
	for ctx.Err() == nil {
		if waiting = append(waiting, d.verifyQueue.takeAll()...); len(waiting) == 0 {
			waiting = d.verifyQueue.waitForItems(ctx)
			continue
		}
		slices.SortStableFunc(waiting, func(a, b *chain.Block) int { return cmp.Compare(a.Height, b.Height) })
		block := waiting[0]
		waiting = slices.Delete(waiting, 0, 1)
		if block.Height > d.published.getHead().Height {
			isValid := checker.checkSignatures(block.Transfers)
			d.stepEngine(func(now time.Duration) { d.engine.ConfirmVerified(now, block.ID, isValid) })
		}
	}
	return nil
}

// blockChecker verifies the transfers of blocks. With several proposers the same transfers recur in
// rival blocks, so it then remembers the valid ones, signature included.
type blockChecker struct {
	verifier        *signature.Verifier
	cachesTransfers bool
	// When current is full, it replaces previous, whose transfers are forgotten.
	current, previous map[chain.Transfer]struct{}
}

func (c *blockChecker) checkSignatures(transfers []chain.Transfer) bool {
	if !c.cachesTransfers {
		return c.verifier.VerifyAll(transfers)
	}
	unverified := slices.DeleteFunc(slices.Clone(transfers), func(transfer chain.Transfer) bool {
		_, isCurrent := c.current[transfer]
		_, isPrevious := c.previous[transfer]
		return isCurrent || isPrevious
	})
	if !c.verifier.VerifyAll(unverified) {
		return false
	}
	if c.current == nil || len(c.current)+len(unverified) > verifiedGenerationSize {
		c.current, c.previous = make(map[chain.Transfer]struct{}, verifiedGenerationSize), c.current
	}
	for _, transfer := range unverified {
		c.current[transfer] = struct{}{}
	}
	return true
}
