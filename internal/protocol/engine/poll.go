package engine

import (
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/snow"
)

const (
	// probeInterval is the time between queries to a suspect, which are not part of any sample.
	probeInterval = 250 * time.Millisecond

	// A round times out at 1.25 times the 98th percentile of the round trip, plus timeoutMargin.
	// So maxRoundTrip, with the query rate, also caps the open rounds.
	initialRoundTrip, maxRoundTrip = 100 * time.Millisecond, 800 * time.Millisecond
	timeoutMargin                  = 20 * time.Millisecond
)

// draw is a round's sample, with what is needed to weigh it at each height.
type draw struct {
	slots []roster.Slot
	spans []liveSpan
	// horizon is the greatest height whose roster was known when the sample was drawn.
	horizon uint64
}

// getSample returns how the draw bears on height. Its Size is 0 for a height that it does not cover.
func (d *draw) getSample(members *roster.Roster, height uint64) (sample snow.Sample) {
	for _, span := range d.spans {
		if span.From <= height && height <= d.horizon {
			sample.LiveShare, sample.RosterSize = float64(span.liveCount)/float64(span.Size), span.Size
		}
	}
	for _, slot := range d.slots {
		if height <= d.horizon && members.GetMember(slot).IsActive(height) {
			sample.Size++
		}
	}
	return sample
}

type sampledAnswer struct {
	slot roster.Slot
	answer
}

type round struct {
	draw
	id                  uint64
	startedAt, deadline time.Duration
	answers             []sampledAnswer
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
func (e *Engine) sendRounds(roundCount int, awaited progress) {
	p, population := &e.poller, e.peers.population
	drawnCount := min(roundCount*e.parameters.SampleSize, len(population))
	for i := range drawnCount {
		j := i + e.Random.IntN(len(population)-i)
		population[i], population[j] = population[j], population[i]
	}
	q := query{sequence: e.log.published.sequence, fromHeight: e.tree.root.height + 1, awaited: awaited}
	for slots := range slices.Chunk(population[:drawnCount], e.parameters.SampleSize) {
		r := e.openRound(slots)
		if awaited != (progress{}) {
			r.deadline += maxHoldTime
		}
		e.wakeAt(r.deadline)
		q.round = r.id
		for _, slot := range slots {
			e.sendQuery(slot, q)
		}
	}
	if suspects := e.peers.suspects; len(suspects) > 0 && e.now-p.lastProbeAt >= probeInterval {
		e.sendQuery(suspects[e.Random.IntN(len(suspects))], q)
		p.lastProbeAt = e.now
		drawnCount++
	}
	e.chargeQueries(drawnCount)
}

func (e *Engine) openRound(slots []roster.Slot) *round {
	p, r := &e.poller, &round{}
	if last := len(p.spare) - 1; last >= 0 {
		r, p.spare = p.spare[last], p.spare[:last]
	}
	p.lastStamp = max(p.lastStamp+1, e.now)
	*r = round{
		draw: draw{slots: append(r.slots[:0], slots...), spans: e.peers.spans, horizon: e.getHorizon()},
		id:   p.idOffset + uint64(p.lastStamp), startedAt: e.now, deadline: e.now + p.roundTrip*5/4 + timeoutMargin,
		answers: r.answers[:0], stances: r.stances[:0],
	}
	p.open = append(p.open, r)
	e.counters.Rounds++
	return r
}

func (e *Engine) sendQuery(slot roster.Slot, q query) {
	e.counters.Queries++
	if to := e.getID(slot); to == e.Self.ID {
		e.receiveQuery(to, q)
	} else {
		e.sendPacket(to, queryPacket, q.appendEncoded)
	}
}

func (e *Engine) receiveAnswer(from chain.ValidatorID, a *answer) {
	p := &e.poller
	askedAt := time.Duration(a.round - p.idOffset)
	if askedAt < e.readiness.startedAt || askedAt > p.lastStamp {
		return
	}
	if from != e.Self.ID {
		p.observeRoundTrip(e.now - askedAt - a.heldTime)
	}
	e.noteReport(from, askedAt, a)
	e.observeAnswer(from, a)

	slot, isKnown := e.peers.roster.FindSlot(from)
	index := slices.IndexFunc(p.open, func(r *round) bool { return r.id == a.round })
	if !isKnown || index < 0 {
		return
	}
	r := p.open[index]
	if slices.Contains(r.slots, slot) && !slices.ContainsFunc(r.answers, func(other sampledAnswer) bool { return other.slot == slot }) {
		kept := sampledAnswer{slot, *a}
		r.stances = append(r.stances, a.stances...)
		kept.stances = r.stances[len(r.stances)-len(a.stances):]
		r.answers = append(r.answers, kept)
	}
}

// walkStances visits each stance of a that is about the children of the root or of an attached
// block, if the validator in slot is a member at their height.
func (e *Engine) walkStances(slot roster.Slot, a *answer, visit func(parent *treeNode, stance *snow.Stance)) {
	member, parentID := e.peers.roster.GetMember(slot), a.parent
	for i := range a.stances {
		if parent := e.tree.findAttached(parentID); parent != nil && parent.height < e.getHorizon() && member.IsActive(parent.height+1) {
			visit(parent, &a.stances[i])
		}
		parentID = a.stances[i].Preferred
	}
}

// observeAnswer uses an answer at once, as one-by-one evidence and as news of locks and blocks.
func (e *Engine) observeAnswer(from chain.ValidatorID, a *answer) {
	if slot, found := e.peers.roster.FindSlot(from); found {
		e.walkStances(slot, a, func(parent *treeNode, stance *snow.Stance) {
			parent.decision.Observe(slot, stance)
			e.tree.dirty = true
		})
	}
	extendsRoot := a.parent == e.tree.root.id
	for i := range a.stances {
		stance := &a.stances[i]
		if extendsRoot && !stance.Preferred.IsZero() && e.tree.nodes[stance.Preferred] == nil {
			grace := fetchGrace
			if stance.Accepted || !e.canVote() {
				grace = 0 // The relay is not going to bring it.
			}
			e.noteMissing(stance.Preferred, a.fromHeight+uint64(i), from, grace)
		}
		extendsRoot = extendsRoot || stance.Preferred == e.tree.root.id
	}
}

// closeRounds tallies the rounds that are complete or timed out, in the order in which they started.
func (e *Engine) closeRounds() {
	p := &e.poller
	for len(p.open) > 0 {
		r := p.open[0]
		if len(r.answers) < len(r.slots) {
			if !e.isDue(r.deadline) {
				return
			}
			e.counters.RoundTimeouts++
		}
		e.tallyRound(r)
		e.pacer.noteRound(e.now, r)
		p.closedQueries, p.lastClosedAt = p.closedQueries+uint64(len(r.slots)), e.now
		p.open, p.spare = slices.Delete(p.open, 0, 1), append(p.spare, r)
	}
}

func (e *Engine) tallyRound(r *round) {
	for i := range r.answers {
		slot := r.answers[i].slot
		e.walkStances(slot, &r.answers[i].answer, func(parent *treeNode, stance *snow.Stance) {
			parent.decision.Observe(slot, stance) // The parent may have attached after the answer came.
			parent.tallied = append(parent.tallied, stance)
		})
	}
	e.tree.forEachParent(func(parent *treeNode) {
		height, answerCount := parent.height+1, 0
		for i := range r.answers {
			if e.peers.roster.GetMember(r.answers[i].slot).IsActive(height) {
				answerCount++
			}
		}
		parent.decision.TallyRound(r.getSample(e.peers.roster, height), answerCount, parent.tallied)
		parent.tallied = parent.tallied[:0]
	})
	e.tree.dirty = true
	if e.needsCensus() {
		e.readiness.census.addRound(r)
	}
}
