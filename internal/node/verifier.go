package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/sharing"
	"rowena.example/snownet/internal/payments/signature"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/diagnostics"
	"rowena.example/snownet/internal/storage"
)

// transferCacheSize transfers, about 1 MB, are as many as the undecided chain may hold.
const transferCacheSize = 3 * chain.DefaultBlockTransfers

// verifier runs the engine's signature jobs.
type verifier struct {
	queue      *workQueue[*verdict.Job]
	checker    blockChecker
	member     *sharing.Member
	published  *publishedHead
	metrics    *metricSet
	confirmJob func(*verdict.Job)
	// flagReceiverKeys writes the log's storage.ReceiverKeyFlag.
	flagReceiverKeys func() error
}

func (w *verifier) run(ctx context.Context) error {
	waiting, startedAt := sharing.Queue{Member: w.member, TagsEachTransfer: w.checker.cachesTransfers}, time.Now()
	for ctx.Err() == nil {
		waiting.Push(w.queue.takeAll()...)
		if job := waiting.Next(time.Since(startedAt), w.published.getHead().Height); job != nil {
			checker := sharing.Publisher{Checker: &w.checker, Member: w.member}
			if waiting.IsChunk(job) {
				checker.Checker = w.checker.verifier
			}
			w.metrics.verificationSeconds.Add(diagnostics.MeasureCPUTime(func() { job.Run(checker) }).Seconds())
			if job = waiting.Finish(job, time.Since(startedAt)); job != nil {
				if err := w.flagPeerTransfers(job); err != nil {
					return err
				}
				w.confirmJob(job)
			}
		} else if waiting.Len() > 0 {
			clock.Sleep(ctx, sharing.PollInterval)
		} else {
			waiting.Push(w.queue.waitForItems(ctx)...)
		}
	}
	return nil
}

// flagPeerTransfers is Node.flagReceiverKeys for the transfers that a peer has forwarded or delegated, since that peer's
// flag may be deleted while they are pending here. It cannot refuse them, so it ignores a full disk.
func (w *verifier) flagPeerTransfers(job *verdict.Job) error {
	if job.Block != nil {
		return nil
	}
	for index := range job.Transfers {
		if job.Transfers[index].HasReceiverKey() && !slices.Contains(job.InvalidIndexes, index) {
			if err := w.flagReceiverKeys(); err != nil && !storage.IsDiskFull(err) {
				return fmt.Errorf("record a peer's transfer with a receiver's key: %w", err)
			}
			break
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

// FindInvalid implements verdict.Checker.
func (c *blockChecker) FindInvalid(transfers []chain.Transfer) []int {
	return c.verifier.FindInvalid(transfers)
}

// VerifyAll implements verdict.Checker.
func (c *blockChecker) VerifyAll(transfers []chain.Transfer) bool {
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
