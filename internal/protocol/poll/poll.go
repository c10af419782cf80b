// Package poll owns the rounds, the held queries and their pacing.
package poll

import (
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/fetch"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/readiness"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
)

// Poller is not safe for concurrent use.
type Poller struct {
	step    *step.Context
	chain   *consensus.Chain
	peers   *peers.View
	gates   *readiness.Gates
	fetcher *fetch.Fetcher

	poller      poller
	pacer       pacer
	heldQueries []heldQuery
	burstRounds int
}

// New returns the part in its initial state.
func New(context *step.Context, blocks *consensus.Chain, view *peers.View, gates *readiness.Gates, fetcher *fetch.Fetcher) *Poller {
	return &Poller{step: context, chain: blocks, peers: view, gates: gates, fetcher: fetcher}
}

const (
	// probeInterval is the time between queries to a suspect, which are not part of any sample.
	probeInterval = 250 * time.Millisecond

	// A round times out at 1.25 times the 98th percentile of the round trip, plus timeoutMargin.
	// So maxRoundTrip, with the query rate, also caps the open rounds.
	initialRoundTrip, maxRoundTrip = 100 * time.Millisecond, 800 * time.Millisecond
	timeoutMargin                  = 20 * time.Millisecond
)

type round struct {
	peers.Draw
	id                  uint64
	startedAt, deadline time.Duration
	answers             []consensus.SampledAnswer
	// stances backs those of answers.
	stances []snow.Stance
}

// poller holds the open rounds.
type poller struct {
	// A round's ID is its stamp, which is its start time made unique, plus idOffset. The offset is
	// random, so that an answer to an earlier process cannot be mistaken for one to this process.
	idOffset  uint64
	lastStamp time.Duration
	// open is in order of start, and is tallied in that order.
	open, spare []*round

	// closedQueries counts the queries of the closed rounds.
	closedQueries uint64
	lastClosedAt  time.Duration
	lastProbeAt   time.Duration
	// roundTrip estimates the 98th percentile.
	roundTrip time.Duration
	scratch   []snow.Stance
}

func newPoller(random *rand.Rand) poller {
	return poller{idOffset: random.Uint64(), roundTrip: initialRoundTrip}
}

// observeRoundTrip moves the estimate up 49 times as far as down, so it settles where 2% exceed it.
func (p *poller) observeRoundTrip(roundTrip time.Duration) {
	if step := p.roundTrip / 25; roundTrip > p.roundTrip {
		p.roundTrip = min(p.roundTrip+step, maxRoundTrip)
	} else {
		p.roundTrip = max(p.roundTrip-step/49, time.Millisecond)
	}
}

// sendRounds starts up to roundCount rounds with disjoint samples, which together are one uniform
// draw without replacement.
func (e *Poller) sendRounds(roundCount int, awaited message.Progress) {
	p, population := &e.poller, e.peers.GetPopulation()
	drawnCount := min(roundCount*e.step.Parameters.SampleSize, len(population))
	population = e.peers.DrawSlots(drawnCount)
	q := message.Query{Sequence: e.chain.GetSequence(), FromHeight: e.chain.GetRoot().Height + 1, Awaited: awaited}
	for slots := range slices.Chunk(population[:drawnCount], e.step.Parameters.SampleSize) {
		r := e.openRound(slots)
		if awaited != (message.Progress{}) {
			r.deadline += maxHoldTime
		}
		e.step.WakeAt(r.deadline)
		q.Round = r.id
		for _, slot := range slots {
			e.sendQuery(slot, q)
		}
	}
	if suspects := e.peers.GetSuspects(); len(suspects) > 0 && e.step.Now-p.lastProbeAt >= probeInterval {
		e.sendQuery(suspects[e.step.Random.IntN(len(suspects))], q)
		p.lastProbeAt = e.step.Now
		drawnCount++
	}
	e.chargeQueries(drawnCount)
}

func (e *Poller) openRound(slots []roster.Slot) *round {
	p, r := &e.poller, &round{}
	if last := len(p.spare) - 1; last >= 0 {
		r, p.spare = p.spare[last], p.spare[:last]
	}
	p.lastStamp = max(p.lastStamp+1, e.step.Now)
	*r = round{
		Draw: e.peers.NewDraw(append(r.Slots[:0], slots...)),
		id:   p.idOffset + uint64(p.lastStamp), startedAt: e.step.Now, deadline: e.step.Now + p.roundTrip*5/4 + timeoutMargin,
		answers: r.answers[:0], stances: r.stances[:0],
	}
	p.open = append(p.open, r)
	e.step.Counters.Rounds++
	return r
}

func (e *Poller) sendQuery(slot roster.Slot, q message.Query) {
	e.step.Counters.Queries++
	if to := e.peers.GetID(slot); to == e.step.Self.ID {
		e.ReceiveQuery(to, q)
	} else {
		e.sendWithHeartbeats(to, message.KindQuery, q.AppendEncoded)
	}
}

func (e *Poller) ReceiveAnswer(from chain.ValidatorID, a *message.Answer) {
	p := &e.poller
	askedAt := time.Duration(a.Round - p.idOffset)
	if askedAt < e.gates.GetStartedAt() || askedAt > p.lastStamp {
		return
	}
	if from != e.step.Self.ID {
		p.observeRoundTrip(e.step.Now - askedAt - a.HeldTime)
	}
	e.gates.NoteReport(from, askedAt, a)
	e.observeAnswer(from, a)

	slot, isKnown := e.peers.GetRoster().FindSlot(from)
	index := slices.IndexFunc(p.open, func(r *round) bool { return r.id == a.Round })
	if !isKnown || index < 0 {
		return
	}
	r := p.open[index]
	if slices.Contains(r.Slots, slot) && !slices.ContainsFunc(r.answers, func(other consensus.SampledAnswer) bool { return other.Slot == slot }) {
		kept := consensus.SampledAnswer{Slot: slot, Answer: *a}
		r.stances = append(r.stances, a.Stances...)
		kept.Stances = r.stances[len(r.stances)-len(a.Stances):]
		r.answers = append(r.answers, kept)
	}
}

// observeAnswer uses an answer at once, as one-by-one evidence and as news of locks and blocks.
func (e *Poller) observeAnswer(from chain.ValidatorID, a *message.Answer) {
	if slot, found := e.peers.GetRoster().FindSlot(from); found {
		e.chain.Observe(slot, a)
	}
	extendsRoot := a.Parent == e.chain.GetRoot().ID
	for i := range a.Stances {
		stance := &a.Stances[i]
		if extendsRoot && !stance.Preferred.IsZero() && e.chain.FindNode(stance.Preferred) == nil {
			grace := fetch.Grace
			if stance.Accepted || !e.gates.CanVote() {
				grace = 0 // The relay is not going to bring it.
			}
			e.fetcher.NoteMissing(stance.Preferred, a.FromHeight+uint64(i), from, grace)
		}
		extendsRoot = extendsRoot || stance.Preferred == e.chain.GetRoot().ID
	}
}

// CloseRounds tallies the rounds that are complete or timed out, in the order in which they started.
func (e *Poller) CloseRounds() {
	p := &e.poller
	for len(p.open) > 0 {
		r := p.open[0]
		if len(r.answers) < len(r.Slots) {
			if !e.step.AwaitDeadline(r.deadline) {
				return
			}
			e.step.Counters.RoundTimeouts++
		}
		e.chain.TallyRound(r.answers, r.GetSample)
		e.gates.NoteRound(r.startedAt, r.Draw, r.answers)
		e.pacer.noteRound(e.step.Now, r)
		p.closedQueries, p.lastClosedAt = p.closedQueries+uint64(len(r.Slots)), e.step.Now
		p.open, p.spare = slices.Delete(p.open, 0, 1), append(p.spare, r)
	}
}

func (e *Poller) Start() { e.poller, e.pacer = newPoller(e.step.Random), newPacer(e.step.Now) }

func (e *Poller) DropRounds() { e.poller.open = nil }

func (e *Poller) UpdateBurstRounds() { e.burstRounds = e.computeBurstRounds() }

func (e *Poller) UpdateLiveness(isHealthy bool) {
	e.peers.UpdateLiveness(isHealthy, e.poller.closedQueries, e.poller.lastClosedAt, e.getBurstSize(), e.observesSilence())
}

func (e *Poller) ObserveSelf() {
	own := e.buildAnswer(e.chain.GetRoot().Height + 1)
	e.observeAnswer(e.step.Self.ID, &own)
}

// sendWithHeartbeats fills a packet up with heartbeats, unless those may predate a pause.
func (e *Poller) sendWithHeartbeats(to chain.ValidatorID, kind message.Kind, appendBody func([]byte) []byte) {
	e.step.SendPacket(to, kind, func(buffer []byte) []byte {
		start := len(buffer) - message.HeaderSize
		if buffer = appendBody(buffer); e.gates.AwaitsFreshAnswer() {
			return buffer
		}
		return e.peers.AppendHeartbeats(buffer, message.MaxDatagramSize-(len(buffer)-start))
	})
}

func (e *Poller) CountOpenRounds() int { return len(e.poller.open) }
