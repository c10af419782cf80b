package poll

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
)

const (
	// maxHoldTime is the longest that a query waits for the vote or lock that it asks about. It
	// covers the spread in a block's arrival, verification and sync between validators.
	maxHoldTime = 80 * time.Millisecond
	// maxHeldQueries caps the waiting queries. Past it, a query is answered at once.
	maxHeldQueries = 512
)

type heldQuery struct {
	message.Query
	from       chain.ValidatorID
	receivedAt time.Duration
}

// ReceiveQuery answers as soon as the published view has the progress that the query awaits. The
// node acts on nothing in a query, so being sampled cannot change what it backs.
func (e *Poller) ReceiveQuery(from chain.ValidatorID, q message.Query) {
	if held := (heldQuery{q, from, e.step.Now}); e.chain.GetProgress().Covers(q.Awaited) || !e.gates.CanVote() || len(e.heldQueries) == maxHeldQueries {
		e.answerQuery(held)
	} else {
		e.heldQueries = append(e.heldQueries, held)
	}
}

func (e *Poller) ReleaseHeldQueries() {
	e.heldQueries = slices.DeleteFunc(e.heldQueries, func(held heldQuery) bool {
		isReleased := e.chain.GetProgress().Covers(held.Awaited) || e.step.AwaitDeadline(held.receivedAt+maxHoldTime)
		if isReleased {
			e.answerQuery(held)
		}
		return isReleased
	})
}

func (e *Poller) answerQuery(held heldQuery) {
	a := e.buildAnswer(held.FromHeight)
	a.Round, a.HeldTime = held.Round, e.step.Now-held.receivedAt
	if held.from == e.step.Self.ID {
		e.ReceiveAnswer(held.from, &a)
		return
	}
	if slot, found := e.peers.GetRoster().FindSlot(held.from); found {
		a.HeardSequence = e.peers.GetHeardSequence(slot)
	}
	e.sendWithHeartbeats(held.from, message.KindAnswer, a.AppendEncoded)
}

// buildAnswer reports the published view from fromHeight up. Its stances are valid until the next answer.
func (e *Poller) buildAnswer(fromHeight uint64) message.Answer {
	a := e.chain.BuildAnswer(fromHeight, e.gates.IsDiskChecked(), e.poller.scratch)
	e.poller.scratch = a.Stances
	return a
}
