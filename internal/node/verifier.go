package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/signature"
	"rowena.example/snownet/internal/protocol/engine"
)

// transferCacheSize transfers, about 1 MB, are as many as the undecided chain may hold.
const transferCacheSize = 3 * chain.DefaultBlockTransfers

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
	cache           transferCache
	// unverified is reused by each call.
	unverified []chain.Transfer
}

func (c *blockChecker) checkSignatures(transfers []chain.Transfer) bool {
	if !c.cachesTransfers {
		return c.verifier.VerifyAll(transfers)
	}
	c.unverified = c.unverified[:0]
	for i := range transfers {
		if !c.cache.contains(&transfers[i]) {
			c.unverified = append(c.unverified, transfers[i])
		}
	}
	if !c.verifier.VerifyAll(c.unverified) {
		return false
	}
	for i := range c.unverified {
		c.cache.add(&c.unverified[i])
	}
	return true
}

// transferCache holds recent transfers in a ring. Rivals list them in nearly the same order, so lookups
// read the ring sequentially. Transfers whose keys collide evict each other, and are verified again.
type transferCache struct {
	ring      []chain.Transfer
	nextIndex int
	// indexByKey maps the first two bytes of a signature, which are uniform, to an index in ring.
	indexByKey [1 << 16]uint16
}

func getCacheKey(transfer *chain.Transfer) uint16 {
	return binary.LittleEndian.Uint16(transfer.Signature[:])
}

func (c *transferCache) contains(transfer *chain.Transfer) bool {
	index := int(c.indexByKey[getCacheKey(transfer)])
	return index < len(c.ring) && c.ring[index] == *transfer
}

func (c *transferCache) add(transfer *chain.Transfer) {
	if c.nextIndex == len(c.ring) {
		c.ring = append(c.ring, *transfer)
	}
	c.ring[c.nextIndex], c.indexByKey[getCacheKey(transfer)] = *transfer, uint16(c.nextIndex)
	c.nextIndex = (c.nextIndex + 1) % transferCacheSize
}
