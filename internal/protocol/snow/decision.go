package snow

import (
	"bytes"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

// Basis is the kind of evidence on which a child was decided.
type Basis uint8

const (
	// Sampled is the validator's own test: its rounds, pooled with those of the peers that it drew.
	Sampled Basis = iota + 1
	// Counted is a set that names a quorum of lockers.
	Counted
	// Adopted is one peer's durable acceptance.
	Adopted
)

// StarvedPosition is the rank of a racer's block whose transfers the last winners have left out.
// Validators that have not voted yet prefer it.
const StarvedPosition = 0

// Decision is one validator's state for the children of one block.
//
// Invariants: vote and lock only move to higher ballots, lock.Ballot <= vote.Ballot, and a new vote
// or lock names a child that was added. highestLock is below lock only if lock is void.
type Decision struct {
	parameters *chain.Parameters
	// firstOpenBallot is the lowest ballot that is won by votes. Below it, ballot 0 belongs to the owned child.
	firstOpenBallot uint32
	snowball        snowball
	claims          claimList
	test            pooledTest

	vote, lock, highestLock  Choice
	durableVote, durableLock Choice
	// rejectedChoice is the owned child if it is invalid here, and voidChoice if no quorum can lock it.
	rejectedChoice, voidChoice Choice
	// isRestored says that an earlier process may have reported a first round. Peers keep the best tally
	// that they hear, so a second one would bias their tests.
	isRestored bool
	// nextBallot is the highest ballot seen or opened. The validator votes in it if it has not yet.
	nextBallot uint32
	// splitLeader is the child that the tree chose for a split ballot, whose votes are then followed no more.
	splitLeader Choice

	// acceptedByPeer is a child that a peer has accepted.
	acceptedByPeer chain.Hash
	decided        chain.Hash
	basis          Basis
}

// NewDecision returns a Decision with no children, for a parent of the given rule version.
func NewDecision(parameters *chain.Parameters, parentRules chain.RuleVersion) *Decision {
	d := &Decision{parameters: parameters}
	if parentRules >= chain.Rules2 {
		d.firstOpenBallot, d.nextBallot = 1, 1
	}
	return d
}

// AddChild adds a child that the validator holds and has verified. No other child is ever backed.
// The owned child is the only one that anybody can lock in ballot 0, so it counts as locked there.
func (d *Decision) AddChild(id chain.Hash, position uint32, isOwned bool) {
	if d.snowball.addChild(id, position); id == d.vote.Child {
		d.snowball.preferred = id
	}
	if position == StarvedPosition && d.parameters.Proposers > 1 && !d.vote.IsSet() {
		d.snowball.promote(d.snowball.children[0].id)
	}
	if owned := (Choice{0, id}); isOwned && d.firstOpenBallot > 0 && owned.isAfter(d.highestLock) && owned != d.voidChoice {
		d.highestLock = owned
	}
}

// RejectOwnedChild notes that the owned child is invalid here.
func (d *Decision) RejectOwnedChild(id chain.Hash) { d.rejectedChoice = Choice{0, id} }

// VoidForgoneChild ignores the lock on the owned child id, which is invalid here, once vetoSize members have forgone it.
// No quorum has then locked it, or ever will. Unlike a quorum of rejecters, that needs no report from those that backed it.
func (d *Decision) VoidForgoneChild(id chain.Hash, vetoSize int) {
	if owned := (Choice{0, id}); d.firstOpenBallot > 0 && d.claims.getBackers(forgone, owned).Count() >= vetoSize {
		d.voidOwnedChild(owned)
	}
}

func (d *Decision) voidOwnedChild(owned Choice) {
	if d.voidChoice = owned; d.highestLock == owned {
		d.highestLock = Choice{}
	}
}

// RestoreVote reinstates a vote from the log, before its child is added.
func (d *Decision) RestoreVote(vote Choice) { d.vote, d.durableVote, d.isRestored = vote, vote, true }

// RestoreLock reinstates a lock from the log. A lock is also the vote in its ballot.
func (d *Decision) RestoreLock(lock Choice) {
	if d.lock, d.durableLock, d.highestLock = lock, lock, lock; lock.isAfter(d.vote) {
		d.RestoreVote(lock)
	}
}

// ConfirmDurable lets the validator report a vote or a lock that Advance returned.
func (d *Decision) ConfirmDurable(kind ClaimKind, choice Choice) {
	if kind == Locked {
		d.durableLock = choice
	}
	if kind == Voted || !d.durableVote.IsSet() {
		d.durableVote = choice
	}
}

// GetPreference returns the preferred child, or zero if the validator does not hold it.
func (d *Decision) GetPreference() chain.Hash {
	switch {
	case !d.highestLock.IsSet():
		return d.snowball.preferred
	case d.snowball.findChild(d.highestLock.Child) != nil:
		return d.highestLock.Child
	default:
		return chain.Hash{}
	}
}

// GetHighestLock returns the highest lock that the validator knows of.
func (d *Decision) GetHighestLock() Choice { return d.highestLock }

// GetVoteState returns what the validator may report. Its sets are valid until d changes.
func (d *Decision) GetVoteState() VoteState {
	voteState := VoteState{
		Preferred: d.GetPreference(), Vote: d.durableVote, Lock: d.durableLock, HighestLock: d.highestLock, Rejected: d.rejectedChoice,
		LockTally: d.test.first.CountBackers(d.claims.getBackers(Locked, d.durableLock)),
		Lockers:   d.claims.getBackers(Locked, d.highestLock), Rejecters: d.claims.getBackers(rejected, d.rejectedChoice),
	}
	if d.durableVote.isAfter(d.highestLock) {
		voteState.Voters = d.claims.getBackers(Voted, d.durableVote)
	}
	if d.isRestored {
		voteState.LockTally = Tally{}
	}
	return voteState
}

// GetDecided returns the child to accept once the parent is accepted, or zero. The validator may
// not hold it yet.
func (d *Decision) GetDecided() (chain.Hash, Basis) { return d.decided, d.basis }

// AddFirstRound makes draw the validator's one first round. Later calls change nothing.
func (d *Decision) AddFirstRound(draw Draw) {
	if !d.test.isStarted {
		d.test.first, d.test.isStarted, d.test.openCount, d.test.hasChanged = draw, true, 1, true
	}
}

// ReopenFirstRound notes that the sample of the first round has been asked again.
func (d *Decision) ReopenFirstRound() { d.test.openCount++ }

// CloseFirstRound notes that the first round, or its repetition, has ended.
func (d *Decision) CloseFirstRound() { d.test.openCount-- }

// AddLaterRound pools the tallies of the peers in slots. Without a first round, the own tally counts as missing.
// The caller has drawn them without regard to their tallies, and leaves itself out.
func (d *Decision) AddLaterRound(slots []roster.Slot) { d.test.addRound(slots) }

// Progress says how far a Decision has come.
type Progress struct {
	HasPreference, HasVote, HasDurableLock, KnowsLock bool
	// NeedsSnowball says that the validator cannot vote as it prefers without a round on preferences.
	NeedsSnowball                   bool
	HasFirstRound, IsFirstRoundOpen bool
}

// GetProgress returns the Decision's Progress.
func (d *Decision) GetProgress() Progress {
	preference := d.GetPreference()
	return Progress{
		HasPreference: !preference.IsZero(), HasVote: d.vote.IsSet(), KnowsLock: d.highestLock.IsSet(),
		HasDurableLock: d.durableLock.IsSet(), HasFirstRound: d.test.isStarted, IsFirstRoundOpen: d.test.openCount > 0,
		NeedsSnowball: !preference.IsZero() && (d.awaitsSnowball() || d.vote.IsSet() && d.vote.Child != preference),
	}
}

// awaitsSnowball holds back the first vote of a race for one round. Further rounds would cost more
// than the split ballots that they prevent.
func (d *Decision) awaitsSnowball() bool {
	return d.parameters.Proposers > 1 && !d.vote.IsSet() && !d.highestLock.IsSet() && !d.snowball.isInformed
}

// Observe records the vote state of the member in slot as soon as it is heard, in or out of a round.
func (d *Decision) Observe(slot roster.Slot, voteState *VoteState) {
	if voteState.Accepted {
		d.acceptedByPeer = voteState.Preferred
	}
	d.AddBackers(Locked, voteState.HighestLock, voteState.Lockers)
	d.claims.addBacker(Locked, voteState.Lock, slot)
	d.test.observeTally(slot, voteState.Lock, voteState.LockTally)
	d.test.hasChanged = d.test.hasChanged || slices.Contains(d.test.first.Slots, slot)
	if d.AddBackers(Voted, voteState.Vote, voteState.Voters); voteState.Vote.Ballot >= d.firstOpenBallot {
		d.claims.addBacker(Voted, voteState.Vote, slot)
	}
	d.claims.addBacker(rejected, voteState.Rejected, slot)
	d.claims.addBackers(rejected, voteState.Rejected, voteState.Rejecters)
	if !voteState.Lock.IsSet() && voteState.Vote.Ballot >= d.firstOpenBallot && voteState.Vote.IsSet() { // Nobody locks below its vote.
		d.claims.addBacker(forgone, voteState.Rejected, slot)
	}
}

// AddBackers records that somebody has voted or locked choice, and that the validators in backers durably have.
func (d *Decision) AddBackers(kind ClaimKind, choice Choice, backers Set) {
	isOpenBallot := choice.Ballot >= d.firstOpenBallot
	switch {
	case kind == Locked:
		// A lock on the owned child is never adopted without the block, since its only holder may be dead.
		if choice.isAfter(d.highestLock) && isOpenBallot {
			d.highestLock = choice
		}
		d.claims.addBackers(Locked, choice, backers)
	case isOpenBallot:
		d.nextBallot = max(d.nextBallot, choice.Ballot)
		d.claims.addBackers(Voted, choice, backers)
	}
}

// NoteSplit moves on to the next ballot with the child that leads a split one, unless a lock is known or the
// validator has moved on already.
func (d *Decision) NoteSplit(leader Choice) {
	if !d.highestLock.IsSet() && !d.vote.isAfter(leader) && d.snowball.promote(leader.Child) {
		d.snowball.isInformed, d.nextBallot, d.splitLeader = true, max(d.nextBallot, leader.Ballot+1), leader
	}
}

// TallyPreferences counts one closed round whose sample represents the roster. answerCount of its
// members answered, and poll responses are those of the ones whose preferred chain includes this
// parent. It reports whether this was the first round on rivals and none of them had over 60%.
// The validator moves to a new ballot only if opensBallot.
func (d *Decision) TallyPreferences(answerCount int, pollResponses []PollResponse, opensBallot bool) (isNearEven bool) {
	isNearEven = d.snowball.tallyMajority(pollResponses)
	if opensBallot && d.shouldOpenBallot(answerCount, pollResponses) {
		d.nextBallot = max(d.nextBallot, d.vote.Ballot+1)
	}
	return isNearEven
}

// shouldOpenBallot reports whether the validator voted for a child that it and most others no
// longer prefer, and most others have reached its ballot.
func (d *Decision) shouldOpenBallot(answerCount int, pollResponses []PollResponse) bool {
	preference := d.GetPreference()
	if preference.IsZero() || preference == d.vote.Child || !d.vote.isAfter(d.lock) {
		return false
	}
	inBallot := countPollResponses(pollResponses, func(pollResponse PollResponse) bool {
		return pollResponse.Vote.IsSet() && pollResponse.Vote.Ballot == d.vote.Ballot
	})
	return 2*countPreferring(pollResponses, preference) > answerCount && 2*inBallot > answerCount
}

// GetShortcut returns Counted or Adopted if such evidence would decide once WeighEvidence allows it, and otherwise 0.
func (d *Decision) GetShortcut(quorumSize int) (basis Basis) {
	if d.decided.IsZero() {
		_, basis = d.findShortcut(quorumSize)
	}
	return basis
}

func (d *Decision) findShortcut(quorumSize int) (chain.Hash, Basis) {
	for _, candidate := range d.claims {
		if candidate.kind == Locked && candidate.backers.Count() >= quorumSize {
			return candidate.Child, Counted
		}
	}
	if !d.acceptedByPeer.IsZero() {
		return d.acceptedByPeer, Adopted
	}
	return chain.Hash{}, 0
}

// WeighEvidence draws the conclusions that the evidence supports. Without allowsShortcut, only the
// validator's own test decides.
func (d *Decision) WeighEvidence(quorumSize int, allowsShortcut bool) {
	if !d.decided.IsZero() {
		return
	}
	passesTest := func(candidate *claim) bool {
		return d.test.hasChanged && d.parameters.Evidence == chain.SampledEvidence &&
			d.test.hasEvidence(candidate.Choice, candidate.backers, quorumSize, d.parameters.Epsilon)
	}
	for _, candidate := range d.claims {
		switch {
		case candidate.kind == Locked && passesTest(candidate):
			d.decided, d.basis = candidate.Child, Sampled
		case candidate.kind == Voted && candidate.isAfter(d.highestLock) && candidate.backers.Count() >= quorumSize:
			d.highestLock = candidate.Choice
		case candidate.kind == rejected && candidate.backers.Count() >= quorumSize:
			// Faulty releases are a minority, so the child is invalid and no quorum can lock it.
			d.voidOwnedChild(candidate.Choice)
		}
	}
	d.test.hasChanged = false
	d.followLeadingVote(quorumSize)
	if d.decided.IsZero() && allowsShortcut {
		d.decided, d.basis = d.findShortcut(quorumSize)
	}
}

// followLeadingVote prefers the child with the most votes, once it has two thirds of a quorum. Sets of
// voters travel through third parties, so this ends a split that validators with cut links see differently.
// The sets of earlier ballots no longer travel, so following one could hold a split for good.
func (d *Decision) followLeadingVote(quorumSize int) {
	if d.highestLock.IsSet() {
		return
	}
	var leader Choice
	leaderCount := 0
	for _, candidate := range d.claims {
		if candidate.kind != Voted || leader.isAfter(candidate.Choice) || d.vote.isAfter(candidate.Choice) || !candidate.isAfter(d.splitLeader) {
			continue
		}
		count := candidate.backers.Count()
		isTied := count == leaderCount && bytes.Compare(candidate.Child[:], leader.Child[:]) < 0
		if 3*count > 2*quorumSize && (candidate.isAfter(leader) || count > leaderCount || isTied) {
			leader, leaderCount = candidate.Choice, count
		}
	}
	if d.snowball.promote(leader.Child) {
		d.snowball.isInformed = true
	}
}

// Advance votes and locks as the rule allows. It returns the new vote and the new lock, each unset
// if unchanged. The caller logs them, and calls ConfirmDurable after the sync.
func (d *Decision) Advance() (newVote, newLock Choice) {
	preference := d.GetPreference()
	if preference.IsZero() || d.awaitsSnowball() {
		return Choice{}, Choice{}
	}
	if d.highestLock.isAfter(d.lock) && !d.vote.isAfter(d.highestLock) {
		if d.lock, newLock = d.highestLock, d.highestLock; d.lock.Ballot < d.firstOpenBallot {
			d.vote = d.lock
		}
	}
	// Whoever has locked the owned child votes again only if somebody else has.
	keepsOwnedLock := d.vote.IsSet() && d.vote == d.highestLock && d.vote.Ballot < d.firstOpenBallot && !d.hasOpenVotes()
	if vote := (Choice{max(d.nextBallot, d.lock.Ballot), preference}); vote.isAfter(d.vote) && !keepsOwnedLock {
		d.vote, newVote = vote, vote
	}
	if d.lock.isAfter(d.vote) {
		panic(fmt.Sprintf("snow: the lock in ballot %d is above the vote in ballot %d", d.lock.Ballot, d.vote.Ballot))
	}
	return newVote, newLock
}

func (d *Decision) hasOpenVotes() bool {
	for _, candidate := range d.claims {
		if candidate.kind == Voted {
			return true
		}
	}
	return false
}
