package dataloss

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/platform/interval"
)

const (
	// maxDiskReads is how often a block must be missed. One read can miss a block that moves between files or nodes.
	maxDiskReads = 4
	// evidenceLifetime covers the pruning round in which a node may still rely on a copy that a fault has destroyed.
	evidenceLifetime = 3 * time.Second
	// verifiedAnswerCount is the number of random answers that verifyAnswers asks for, besides each epoch's last ones.
	verifiedAnswerCount = 40
)

func (r *run) readDisks() diskContents {
	contents, err := r.reader.readDisks(r.network.directory + "/*/nodes/*/data")
	require.NoError(r.t, err)
	return contents
}

func (r *run) getHeadBlock() (head *block) {
	id := r.clients.getHead().id
	r.checkInvariants()
	return r.checker.blocks[id]
}

// checkInvariants checks the exchanges and the changes of the disks since its last call.
func (r *run) checkInvariants() {
	head, exchanges := r.clients.getHead(), r.clients.takeExchanges()
	hasUnknownBlock := func(e exchange) bool { return !r.checker.findUnknown(e).isZero() }
	removed := r.baseline
	for range maxDiskReads {
		r.baseline = r.readDisks()
		removed = r.checker.listRemoved(removed, r.baseline, r.checker.blocks[head.id], r.network.archives)
		if len(removed) == 0 && !slices.ContainsFunc(exchanges, hasUnknownBlock) {
			break
		}
	}
	if len(removed) > 0 {
		first := slices.MinFunc(slices.Collect(maps.Keys(removed)), func(a, b *block) int { return comparePositions(a.position, b.position) })
		r.t.Fatalf("%v: %d blocks are gone. The first is %s, whose copies were %v", errLastCopy, len(removed), first, removed[first])
	}
	for _, e := range exchanges {
		if err := r.checker.checkExchange(e); err != nil {
			r.t.Fatalf("%v\n%s", err, e)
		}
		if r.counts[string(e.query.kind)]++; e.reply.Code == client.CodeChainReplaced {
			r.counts[e.reply.Code]++
		}
	}
}

// destroyData calls inject, which may destroy last copies.
func (r *run) destroyData(inject func()) {
	r.checkInvariants()
	inject()
	r.sleep(evidenceLifetime)
	r.baseline = r.readDisks()
}

// waitForPruning returns once the load has made a node delete block 1.
func (r *run) waitForPruning() {
	r.clients.burstEnd.Store(burstTransfers)
	r.waitUntil(func() error {
		r.checkInvariants()
		hasPruned := func(node nodeStatus) bool { return node.Detail.HistoryFromHeight > 1 }
		if r.clients.sentCount.Load() < burstTransfers || !slices.ContainsFunc(r.getStatus().Nodes, hasPruned) {
			return errors.New("no node has pruned a block")
		}
		return nil
	})
}

// expireUnarchivedBlocks sends a burst while the chain grows and no archive node runs, so that last copies exceed the retention.
func (r *run) expireUnarchivedBlocks() {
	defer r.clients.burstEnd.Store(0)
	end := r.clients.sentCount.Load() + burstTransfers
	r.waitUntil(func() error {
		nodes := r.getStatus().Nodes
		mayArchive := func(node nodeStatus) bool { return node.isArchive() && (node.PID != 0 || node.HostUnreachable) }
		if r.clients.sentCount.Load() >= end || !slices.ContainsFunc(nodes, nodeStatus.isHealthy) || slices.ContainsFunc(nodes, mayArchive) {
			return nil
		}
		r.clients.burstEnd.Store(end)
		return errors.New("nodes serve, but do not decide a burst of transfers")
	})
}

// verifyAnswers requires a definite reply about every block, and about a sample of the earlier answers. The network has no fault.
func (r *run) verifyAnswers() {
	var queries []query
	for height := range r.clients.getHead().height {
		queries = append(queries, query{kind: readBlock, height: height + 1})
	}
	answers := r.clients.listAnswers()
	sample := listEpochEnds(answers, 10)
	for range verifiedAnswerCount {
		sample = append(sample, answers[rand.IntN(len(answers))])
	}
	for _, earlier := range sample {
		queries = append(queries, query{kind: lookUp, payment: earlier.payment, position: earlier.position}, query{kind: readBalance, payment: earlier.payment, position: earlier.position})
	}
	r.logf("verify %d answers", len(queries))
	for _, sent := range queries {
		r.waitUntil(func() error {
			e := r.clients.sendQuery(r.ctx, r.clients.drawNode(), sent)
			// Without the IDs of a discarded range, no node can tell whether its chain has a position there.
			if e.reply.isDefinite() || interval.Contains(r.checker.discarded, sent.position.height) {
				return nil
			}
			r.repairNetwork() // The read may have revealed damage.
			return fmt.Errorf("no definite reply: %s", e)
		})
	}
	r.logf("every query has a definite reply")
	r.checkInvariants()
}
