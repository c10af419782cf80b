package engine

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/snow"
)

const (
	// maxHoldTime is the longest that a query waits for the vote or lock that it asks about. It
	// covers the spread in a block's arrival, verification and sync between validators.
	maxHoldTime = 80 * time.Millisecond
	// maxHeldQueries caps the waiting queries. Past it, a query is answered at once.
	maxHeldQueries = 512
)

// progress is how far a validator's votes and locks reach along its preferred chain.
type progress struct{ votedHeight, lockedHeight uint64 }

func (p progress) covers(awaited progress) bool {
	return p.votedHeight >= awaited.votedHeight && p.lockedHeight >= awaited.lockedHeight
}

type heldQuery struct {
	query
	from       chain.ValidatorID
	receivedAt time.Duration
}

// receiveQuery answers as soon as the published view has the progress that the query awaits. The
// node acts on nothing in a query, so being sampled cannot change what it backs.
func (e *Engine) receiveQuery(from chain.ValidatorID, q query) {
	if held := (heldQuery{q, from, e.now}); e.log.published.covers(q.awaited) || !e.canVote() || len(e.heldQueries) == maxHeldQueries {
		e.answerQuery(held)
	} else {
		e.heldQueries = append(e.heldQueries, held)
	}
}

func (e *Engine) releaseHeldQueries() {
	e.heldQueries = slices.DeleteFunc(e.heldQueries, func(held heldQuery) bool {
		isReleased := e.log.published.covers(held.awaited) || e.isDue(held.receivedAt+maxHoldTime)
		if isReleased {
			e.answerQuery(held)
		}
		return isReleased
	})
}

func (e *Engine) answerQuery(held heldQuery) {
	a := e.buildAnswer(held.fromHeight)
	a.round, a.heldTime = held.round, e.now-held.receivedAt
	if held.from == e.Self.ID {
		e.receiveAnswer(held.from, &a)
		return
	}
	if slot, found := e.peers.roster.FindSlot(held.from); found {
		a.heardSequence = e.peers.heardSequence[slot]
	}
	e.sendPacket(held.from, answerPacket, a.appendEncoded)
}

// buildAnswer reports the published view from fromHeight up. Its stances are valid until the next answer.
func (e *Engine) buildAnswer(fromHeight uint64) answer {
	published := &e.log.published
	a := answer{
		sequence: published.sequence, fromHeight: fromHeight, stances: e.poller.scratch[:0],
		report: report{published.acceptedHeight, published.greatestHeight, e.readiness.diskChecked},
	}
	switch first := e.tree.findDecided(fromHeight); {
	case fromHeight == published.acceptedHeight+1:
		a.parent, a.stances = published.acceptedID, append(a.stances, published.stances...)
	case fromHeight > published.acceptedHeight:
		if skipped := fromHeight - published.acceptedHeight - 1; skipped < uint64(len(published.stances)) {
			a.parent, a.stances = published.stances[skipped-1].Preferred, append(a.stances, published.stances[skipped:]...)
		}
	case first != nil:
		a.parent = first.block.Parent
		for height := fromHeight; height <= published.acceptedHeight; height++ {
			a.stances = append(a.stances, snow.Stance{Preferred: e.tree.findDecided(height).id, Accepted: true})
		}
		a.stances = append(a.stances, published.stances...)
	}
	if last := len(a.stances) - 1; last >= 0 && a.stances[last] == (snow.Stance{}) {
		a.stances = a.stances[:last]
	}
	e.poller.scratch = a.stances
	return a
}
