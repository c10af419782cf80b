package node

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/signature"
	"rowena.example/snownet/internal/protocol/engine"
)

// verifiedGenerationSize makes the cache hold the last 1 to 2 s of transfers at 10,000/s, in under 5 MB.
const verifiedGenerationSize = 3 * chain.MaxBlockTransfers

// verification is a block to check, or else a batch of forwarded transfers.
type verification struct {
	block     *chain.Block
	transfers []chain.Transfer
}

func (v verification) getHeight() uint64 {
	if v.block == nil {
		return math.MaxUint64
	}
	return v.block.Height
}

func listVerifications(output *engine.Output) (verifications []verification) {
	for _, block := range output.Verify {
		verifications = append(verifications, verification{block: block})
	}
	if len(output.VerifyTransfers) > 0 {
		verifications = append(verifications, verification{transfers: output.VerifyTransfers})
	}
	return verifications
}

// verifier checks signatures for the engine.
type verifier struct {
	queue     *workQueue[verification]
	checker   blockChecker
	runner    *engineRunner
	published *publishedHead
}

// takeVerification removes and returns the one that follows previous. Blocks go lowest height first,
// since a block gets no vote before its ancestors. Forwarded transfers take turns with them, so that a
// collector that has fallen behind the chain still forwards.
func takeVerification(waiting *[]verification, previous verification) verification {
	slices.SortStableFunc(*waiting, func(a, b verification) int { return cmp.Compare(a.getHeight(), b.getHeight()) })
	index := len(*waiting) - 1
	if previous.block == nil || (*waiting)[index].block != nil {
		index = 0
	}
	next := (*waiting)[index]
	*waiting = slices.Delete(*waiting, index, index+1)
	return next
}

func (w *verifier) run(ctx context.Context) error {
	var waiting []verification
	var next verification
	for ctx.Err() == nil {
		if waiting = append(waiting, w.queue.takeAll()...); len(waiting) == 0 {
			waiting = w.queue.waitForItems(ctx)
			continue
		}
		next = takeVerification(&waiting, next)
		if next.block == nil {
			invalidIndexes := w.checker.verifier.FindInvalid(next.transfers)
			w.runner.step(func(e *engine.Engine, now time.Duration) { e.ConfirmTransfers(now, invalidIndexes) })
		} else if next.block.Height > w.published.getHead().Height {
			isValid := w.checker.checkSignatures(next.block.Transfers)
			w.runner.step(func(e *engine.Engine, now time.Duration) { e.ConfirmVerified(now, next.block.ID, isValid) })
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
