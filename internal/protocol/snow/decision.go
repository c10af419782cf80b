package snow

import (
	"cmp"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

// maxClaims caps the claims of one Decision. Past it, the claim of the lowest ballot is dropped,
// which loses evidence and so costs only time.
const maxClaims = 64

type claimKind uint8

const (
	voted claimKind = iota
	locked
	accepted
)

// statement is what a claim says of each of its backers. An accepted statement has ballot 0.
type statement struct {
	kind claimKind
	Choice
}

func (s *statement) isBackedBy(stance *Stance) bool {
	if stance.Accepted {
		return stance.Preferred == s.Child
	}
	return s.kind == voted && stance.Vote == s.Choice || s.kind == locked && stance.Lock == s.Choice
}

type trackedClaim struct {
	statement
	Claim
}

// Decision is one validator's state for the children of one block.
//
// Invariants: vote and lock only move to higher ballots, lock.Ballot <= vote.Ballot, highestLock
// is never below lock, and vote and lock name children that were added.
type Decision struct {
	parameters *chain.Parameters
	snowball   snowball
	claims     []*trackedClaim

	vote, lock, highestLock Choice
	// nextBallot is the highest ballot seen or opened. The validator votes in it if it has not yet.
	nextBallot uint32
	decided    chain.Hash
}

// NewDecision returns a Decision with no children.
func NewDecision(parameters *chain.Parameters) *Decision { return &Decision{parameters: parameters} }

// AddChild adds a child that the validator holds and has verified. No other child is ever backed.
func (d *Decision) AddChild(id chain.Hash, position uint32) {
	if d.snowball.addChild(id, position); id == d.vote.Child {
		d.snowball.preferred = id
	}
}

// RestoreVote reinstates a vote from the log, before its child is added.
func (d *Decision) RestoreVote(vote Choice) { d.vote = vote }

// RestoreLock reinstates a lock from the log.
func (d *Decision) RestoreLock(lock Choice) { d.lock, d.highestLock = lock, lock }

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

// GetStance returns what the validator may report once its vote and lock are durable.
func (d *Decision) GetStance() Stance {
	return Stance{Preferred: d.GetPreference(), Vote: d.vote, Lock: d.lock, HighestLock: d.highestLock}
}

// GetDecided returns the child to accept once the parent is accepted, or zero. The validator may
// not hold it yet.
func (d *Decision) GetDecided() chain.Hash { return d.decided }

// Observe records the stance of the member in slot as soon as it is heard, in or out of a round.
func (d *Decision) Observe(slot roster.Slot, stance *Stance) {
	if d.parameters.Consensus == chain.Classic {
		return
	}
	if stance.HighestLock.isAfter(d.highestLock) {
		d.highestLock = stance.HighestLock
	}
	if stance.Accepted {
		d.trackClaim(statement{accepted, Choice{Child: stance.Preferred}})
	}
	if stance.Vote.isAfter(d.highestLock) {
		d.trackClaim(statement{voted, stance.Vote})
	}
	if stance.Lock.IsSet() {
		d.trackClaim(statement{locked, stance.Lock})
	}
	for _, claim := range d.claims {
		if claim.isBackedBy(stance) {
			claim.AddBacker(slot)
		}
	}
}

func (d *Decision) trackClaim(subject statement) {
	if slices.ContainsFunc(d.claims, func(claim *trackedClaim) bool { return claim.statement == subject }) {
		return
	}
	if len(d.claims) == maxClaims {
		lowest := slices.MinFunc(d.claims, func(a, b *trackedClaim) int { return cmp.Compare(a.Ballot, b.Ballot) })
		d.claims = slices.DeleteFunc(d.claims, func(claim *trackedClaim) bool { return claim == lowest })
	}
	share := d.parameters.Theta
	if subject.kind == accepted {
		share = AcceptedShare
	}
	d.claims = append(d.claims, &trackedClaim{subject, NewClaim(share, d.parameters.Epsilon)})
}

// TallyRound counts one closed round. answerCount of the sampled members answered, and stances
// holds the stance of those whose preferred chain includes this parent.
func (d *Decision) TallyRound(sample Sample, answerCount int, stances []*Stance) {
	if sample.Size == 0 {
		return
	}
	if d.parameters.Consensus == chain.Classic {
		if d.decided.IsZero() && d.snowball.tallyClassic(stances, sample.Size) {
			d.decided, d.snowball.preferred = d.snowball.streakChild, d.snowball.streakChild
		}
		return
	}
	for _, claim := range d.claims {
		claim.AddRound(countStances(stances, claim.isBackedBy), sample)
	}
	d.snowball.tallyPlurality(stances)
	for _, stance := range stances {
		d.nextBallot = max(d.nextBallot, stance.Vote.Ballot)
	}
	if d.shouldOpenBallot(answerCount, stances) {
		d.nextBallot = max(d.nextBallot, d.vote.Ballot+1)
	}
}

// shouldOpenBallot reports whether the validator voted for a child that it and most others no
// longer prefer, and most others have reached its ballot.
func (d *Decision) shouldOpenBallot(answerCount int, stances []*Stance) bool {
	preference := d.GetPreference()
	if preference.IsZero() || preference == d.vote.Child || !d.vote.isAfter(d.lock) {
		return false
	}
	inBallot := countStances(stances, func(stance *Stance) bool {
		return stance.Accepted || stance.Vote.IsSet() && stance.Vote.Ballot == d.vote.Ballot
	})
	return 2*countPreferring(stances, preference) > answerCount && 2*inBallot > answerCount
}

// Advance draws conclusions from the evidence and, if canVote, votes and locks as the rule allows.
// It returns the new vote and the new lock, each unset if unchanged. The caller logs the vote first.
func (d *Decision) Advance(rosterSize int, canVote bool) (newVote, newLock Choice) {
	for _, claim := range d.claims {
		switch {
		case !claim.HasEvidence(rosterSize):
		case claim.kind != voted:
			d.decided = claim.Child
		case claim.isAfter(d.highestLock):
			d.highestLock = claim.Choice
		}
	}
	preference := d.GetPreference()
	if !canVote || preference.IsZero() || d.parameters.Consensus == chain.Classic {
		return Choice{}, Choice{}
	}
	if d.highestLock.isAfter(d.lock) && !d.vote.isAfter(d.highestLock) {
		d.lock, newLock = d.highestLock, d.highestLock
	}
	if vote := (Choice{max(d.nextBallot, d.lock.Ballot), preference}); vote.isAfter(d.vote) {
		d.vote, newVote = vote, vote
	}
	return newVote, newLock
}
