// Package poll owns the rounds of queries, the queries that peers hold here, and their pacing.
package poll

import (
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

// firstRound names a pooled test that a round is the first of.
type firstRound struct {
	parent chain.Hash
	height uint64
}

// proofRequestInterval leaves most of the query rate to the rounds, however many peers state a false epoch.
const proofRequestInterval = 250 * time.Millisecond

// round is a sample that has been asked. A lost query is not retried.
type round struct {
	slots   []roster.Slot
	awaited message.Condition
	// isRepresentative says that the sample mirrors the roster, and that Snowball has yet to count its poll responses.
	isRepresentative bool
	firstOf          []firstRound
	// isWatched says that a late answer to this uniform round causes a follow-up round. Answers are late from lateAt, unless that is 0.
	isWatched bool
	lateAt    time.Duration

	stamp uint64
	// Answers that were not held are back by expectedAt.
	expectedAt, deadline time.Duration
	answered             []roster.Slot
	// reachedCount of the answers came from peers that had locked the awaited height.
	reachedCount  int
	pollResponses []consensus.PollResponse
}

// Poller asks and answers queries.
type Poller struct {
	step    *step.Context
	chain   *consensus.Chain
	peers   *peers.View
	gates   *readiness.Gates
	fetcher *fetch.Fetcher

	// open is bounded by the query rate, since every round has a deadline.
	open                       []*round
	held                       []heldQuery
	schedule                   schedule
	lastProbeAt, lastRecheckAt time.Duration
	nextProofRequestAt         time.Duration
	// voteStates and receipt are reused for each answer.
	voteStates []snow.VoteState
	receipt    message.Receipt
}

// New returns a Poller without rounds.
func New(context *step.Context, blocks *consensus.Chain, view *peers.View, gates *readiness.Gates, fetcher *fetch.Fetcher) *Poller {
	return &Poller{step: context, chain: blocks, peers: view, gates: gates, fetcher: fetcher}
}

// CountOpenRounds returns the number of rounds that wait for answers.
func (p *Poller) CountOpenRounds() int { return len(p.open) }

// DropRounds forgets the open rounds, whose slots a new epoch has voided.
func (p *Poller) DropRounds() { p.open, p.schedule.early = nil, earlyRound{} }

// sendRound asks r's sample, and charges the queries to the budget.
func (p *Poller) sendRound(r *round) {
	if len(r.slots) == 0 {
		return
	}
	now := p.step.Now
	r.stamp, r.deadline = p.step.NewStamp(), now+r.awaited.MaxHold+p.peers.GetAnswerTimeout()
	r.expectedAt = now + p.peers.GetRoundTrip() + p.step.Timing.LateBlockMargin/2
	p.open = append(p.open, r)
	p.step.Counters.Rounds++
	p.step.WakeAt(r.deadline)

	slots := r.slots
	if now-p.lastProbeAt >= p.step.Timing.SuspectProbeInterval && p.schedule.budget.has(len(slots)+1) {
		slots, p.lastProbeAt = slices.Concat(slots, p.peers.DrawSuspect()), now
	}
	p.schedule.budget.spend(len(slots))
	query := p.buildQuery(r.stamp, r.awaited)
	if len(r.firstOf) > 0 {
		query.FromHeight = min(query.FromHeight, r.firstOf[0].height)
	}
	if p.step.Parameters.Evidence == chain.CountedEvidence {
		query.Branch = p.buildBranch(p.chain.GetState().Height + 1)
	}
	for _, slot := range slots {
		if p.step.Counters.Queries++; !p.peers.IsSelf(slot) {
			p.sendWithHeartbeats(p.peers.GetID(slot), message.KindQuery, query.AppendEncoded, emptyProof)
		}
	}
	if slices.ContainsFunc(r.slots, p.peers.IsSelf) {
		own := p.buildAnswer(query.Round, query.FromHeight)
		p.ReceiveAnswer(p.step.Self.ID, &own)
		if len(r.slots) == 1 {
			p.step.WakeAt(now) // The round is complete.
		}
	}
}

func (p *Poller) buildQuery(stamp uint64, awaited message.Condition) message.Query {
	return message.Query{Round: stamp, Sequence: p.chain.GetSequence(), FromHeight: p.chain.GetRoot().Height + 1, Awaited: awaited}
}

// recheckClaimant queries, outside any round, a peer whose claim holds the node back, so that it can retract the claim.
func (p *Poller) recheckClaimant() {
	if p.step.Now-p.lastRecheckAt < readiness.RecheckInterval || !p.schedule.budget.has(1) {
		return
	}
	if id, found := p.gates.DrawClaimant(); found {
		p.lastRecheckAt = p.step.Now
		p.queryPeer(id)
	}
}

// RequestEpochProof queries a peer whose query states a later epoch, since its answer has the proof. No round
// draws it if it is outside this node's roster.
func (p *Poller) RequestEpochProof(id chain.ValidatorID) {
	if p.step.Now >= p.nextProofRequestAt && p.schedule.budget.has(1) {
		p.nextProofRequestAt = p.step.Now + proofRequestInterval
		p.queryPeer(id)
	}
}

func (p *Poller) queryPeer(id chain.ValidatorID) {
	p.schedule.budget.spend(1)
	p.step.Counters.Queries++
	query := p.buildQuery(p.step.NewStamp(), message.Condition{})
	p.sendWithHeartbeats(id, message.KindQuery, query.AppendEncoded, emptyProof)
}

// sendWithHeartbeats fills a packet up with heartbeats, unless those may predate a pause and so would
// revive peers that are still behind. The packet ends with proof, unless that is nil.
func (p *Poller) sendWithHeartbeats(to chain.ValidatorID, kind message.Kind, appendBody func([]byte, int) []byte, proof []byte) {
	p.step.SendPacket(to, kind, func(buffer []byte, maxSize int) []byte {
		end := len(buffer) + maxSize - len(proof) - 1
		if buffer = appendBody(buffer, end-len(buffer)); !p.gates.AwaitsFreshAnswer() {
			buffer = p.peers.AppendHeartbeats(buffer, end-len(buffer))
		}
		if proof == nil {
			return buffer
		}
		return message.AppendProof(buffer, proof)
	})
}

// ReceiveAnswer uses an answer at once, even if its round has closed.
func (p *Poller) ReceiveAnswer(from chain.ValidatorID, answer *message.Answer) {
	askedAt, isOwn := p.step.GetStampTime(answer.Round)
	if !isOwn || askedAt < p.gates.GetStartedAt() {
		return
	}
	p.gates.NoteAnswer(from, askedAt, answer)
	if from != p.step.Self.ID {
		p.peers.NotePeerRoundTrip(from, max(p.step.Now-askedAt-answer.HeldTime, 0))
		p.peers.NotePeerLock(answer.GreatestHeight)
	}
	slot, isMember := p.observeBranch(from, &answer.Branch)
	index := slices.IndexFunc(p.open, func(r *round) bool { return r.stamp == answer.Round })
	if !isMember || index < 0 {
		return
	}
	r := p.open[index]
	if !slices.Contains(r.slots, slot) || slices.Contains(r.answered, slot) {
		return
	}
	r.answered = append(r.answered, slot)
	if p.peers.NoteAnswer(); answer.GreatestHeight >= r.awaited.Height {
		r.reachedCount++
	}
	for i, parent := 0, answer.Branch.Parent; r.isRepresentative && i < len(answer.Branch.VoteStates); i++ {
		voteState, height := &answer.Branch.VoteStates[i], answer.Branch.FromHeight+uint64(i)
		r.pollResponses = append(r.pollResponses, consensus.PollResponse{Slot: slot, Height: height, Parent: parent, PollResponse: snow.PollResponse{Preferred: voteState.Preferred, Vote: voteState.Vote}})
		parent = voteState.Preferred
	}
}

func (p *Poller) observeBranch(from chain.ValidatorID, branch *message.Branch) (slot roster.Slot, isMember bool) {
	if slot, isMember = p.peers.GetRoster().FindSlot(from); isMember {
		p.chain.Observe(slot, branch)
	}
	if !p.gates.IsImporting() {
		p.fetcher.NoteBranch(from, branch, p.gates.CanVote() && p.peers.IsMember(p.chain.GetRoot().Height+1))
	}
	return slot, isMember
}

// ObserveSelf counts the node's own durable votes and locks.
func (p *Poller) ObserveSelf() {
	if self, slot := p.peers.GetSelf(); self != nil {
		branch := p.buildBranch(p.chain.GetState().Height + 1)
		p.chain.Observe(slot, &branch)
	}
}

// CloseRounds ends the rounds that are complete or timed out.
func (p *Poller) CloseRounds() {
	p.open = slices.DeleteFunc(p.open, func(r *round) bool {
		isComplete, isLate := len(r.answered) == len(r.slots), p.step.AwaitDeadline(r.deadline)
		if r.isWatched {
			p.watchRound(r, isComplete || isLate)
		}
		if r.isRepresentative && (isLate || p.canTally(r)) {
			r.isRepresentative = false
			p.chain.TallyPreferences(r.answered, r.pollResponses, r.awaited.Event == message.PreferenceEvent)
		}
		if !isLate && (!isComplete || r.isRepresentative) {
			return false
		}
		if !isComplete {
			p.step.Counters.RoundTimeouts++
		}
		p.peers.NoteRound(len(r.slots), len(r.answered))
		for _, first := range r.firstOf {
			p.chain.CloseFirstRound(first.parent, first.height)
		}
		return true
	})
}

// canTally reports whether Snowball may count r before its deadline. A preference round waits neither for
// answers that cannot change its result, nor long for silent peers. Without a majority it does wait
// for the blocks that its peers name, since the best-ranked of them wins.
func (p *Poller) canTally(r *round) bool {
	isComplete := len(r.answered) == len(r.slots)
	if r.awaited.Event != message.PreferenceEvent {
		return isComplete
	}
	counts, holdsAll := map[chain.Hash]int{}, true
	for _, pollResponse := range r.pollResponses {
		if pollResponse.Height != r.awaited.Height || pollResponse.Preferred.IsZero() || !p.peers.GetRoster().GetMember(pollResponse.Slot).IsActive(pollResponse.Height) {
			continue
		}
		if node := p.chain.FindNode(pollResponse.Preferred); node == nil || node.IsVerifying() {
			holdsAll = false
		} else if counts[node.ID]++; 2*counts[node.ID] > len(r.slots) {
			return true
		}
	}
	return holdsAll && (isComplete || 2*len(r.answered) > len(r.slots) && p.step.AwaitDeadline(r.expectedAt)) || r.awaited.Height <= p.chain.GetRoot().Height
}
