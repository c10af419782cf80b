package engine

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/relay"
)

const (
	// fetchGrace is how long the relay may take to deliver a block that a peer has already named.
	fetchGrace = 25 * time.Millisecond
	// A fetch is repeated after fetchRetryInterval, which doubles up to three times.
	fetchRetryInterval = 100 * time.Millisecond
	// missingLifetime is how long a block is fetched after the last peer named it.
	missingLifetime = time.Second
	// maxMissingBlocks caps the blocks being fetched. Past it, the highest is given up.
	maxMissingBlocks = 64
	// A block that is still missing after maxFetchWait no longer holds up a rival's proposal.
	maxFetchWait = 300 * time.Millisecond

	// A node serves an undecided block at 5 MB/s, after a burst of serveBurstTime. Otherwise its
	// first holders, whom every round may name, would be too busy to relay it.
	serveByteTime  = 200 * time.Nanosecond
	serveBurstTime = 20 * time.Millisecond
)

// missingBlock is a block that a peer has named and this node lacks.
type missingBlock struct {
	id     chain.Hash
	height uint64
	source chain.ValidatorID
	// sourceIsNear says that source is in this site and has not been asked yet.
	sourceIsNear                 bool
	firstNamedAt, namedAt, dueAt time.Duration
	requestCount                 int
}

func (e *Engine) findMissing(id chain.Hash) *missingBlock {
	for _, missing := range e.missing {
		if missing.id == id {
			return missing
		}
	}
	return nil
}

// noteMissing records that source holds a block that this node lacks.
func (e *Engine) noteMissing(id chain.Hash, height uint64, source chain.ValidatorID, grace time.Duration) {
	if height <= e.tree.root.height || height > e.getHorizon() {
		return
	}
	missing := e.findMissing(id)
	if missing == nil {
		missing = &missingBlock{id: id, height: height, firstNamedAt: e.now, dueAt: e.now + grace}
		e.missing = append(e.missing, missing)
		slices.SortStableFunc(e.missing, func(a, b *missingBlock) int { return int(int64(a.height - b.height)) })
		e.missing = e.missing[:min(len(e.missing), maxMissingBlocks)]
	}
	missing.namedAt = e.now
	if isNear := e.isInSite(source); isNear || !missing.sourceIsNear {
		missing.source, missing.sourceIsNear = source, isNear
	}
}

func (e *Engine) fetchMissingBlocks() {
	e.missing = slices.DeleteFunc(e.missing, func(missing *missingBlock) bool {
		return missing.height <= e.tree.root.height || e.now-missing.namedAt > missingLifetime
	})
	for _, missing := range e.missing {
		if !e.isDue(missing.dueAt) {
			continue
		}
		e.sendPacket(missing.source, fetchPacket, func(buffer []byte) []byte { return append(buffer, missing.id[:]...) })
		missing.dueAt, missing.sourceIsNear = e.now+fetchRetryInterval<<min(missing.requestCount, 3), false
		missing.requestCount++
		e.counters.FetchRequests++
		e.wakeAt(missing.dueAt)
	}
}

// expectsBlock reports whether a fetch is likely to bring a block at height soon.
func (e *Engine) expectsBlock(height uint64) bool {
	return slices.ContainsFunc(e.missing, func(missing *missingBlock) bool {
		return missing.height == height && e.now-missing.firstNamedAt < maxFetchWait
	})
}

// serveFetch sends a block, unless that exceeds its rate. The peer then asks another holder.
func (e *Engine) serveFetch(from chain.ValidatorID, id chain.Hash) {
	block := e.tree.findBlock(id)
	if block == nil {
		return
	}
	if node := e.tree.nodes[id]; node != nil {
		if e.now < node.servedUntil {
			return
		}
		node.servedUntil = max(node.servedUntil, e.now-serveBurstTime) + time.Duration(len(block.Bytes()))*serveByteTime
	}
	e.sendBlock(from, relay.Duty{}, block)
}
