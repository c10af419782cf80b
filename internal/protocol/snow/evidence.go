// Package snow decides between the children of one block.
//
// A Decision holds one validator's preference, vote and lock for one parent, and a Claim weighs
// the evidence that more than some share of the roster backs a statement. The caller draws the
// samples, makes votes and locks durable before it reports them, and accepts in height order.
// Nothing here reads a clock or is safe for concurrent use. docs/consensus.md has the argument.
package snow

import (
	"math"
	"slices"

	"rowena.example/snownet/internal/chain/roster"
)

const (
	// AcceptedShare is the share of the roster whose acceptance of a block lets others accept it.
	AcceptedShare = 0.10
	// MaxStreak is the greatest β: a test looks at no more rounds than this.
	MaxStreak = 64
)

// Sample describes one round as it bears on one height.
type Sample struct {
	// Size is the number of that height's members that the round drew.
	Size int
	// LiveShare is at most |L|/N, where the round drew uniformly from L of the height's N members.
	LiveShare float64
	// RosterSize is N.
	RosterSize int
}

// GetQuorumSize returns the least count that exceeds share of rosterSize. A majority quorum of four
// or more validators is one larger where two such quorums would share only one validator, whose disk
// could be an old copy.
func GetQuorumSize(share float64, rosterSize int) int {
	const roundingSlack = 1e-9 // share*rosterSize may round to just below an integer.
	size := int(share*float64(rosterSize)+roundingSlack) + 1
	if share > 0.5 && rosterSize > 3 && 2*size-rosterSize < 2 {
		size++
	}
	return size
}

// tally is the result of one or more rounds for one Claim.
type tally struct {
	backers, size float64
	// expected is the most backers to expect if the claim is false.
	expected float64
}

// getSurprise returns -ln of the Chernoff bound on seeing this many backers of a false claim.
// The bound also holds for draws without replacement, and for rounds with different shares.
func (t tally) getSurprise() float64 {
	if t.backers <= t.expected {
		return 0
	}
	surprise := t.backers * math.Log(t.backers/t.expected)
	if others := t.size - t.backers; others > 0 {
		surprise += others * math.Log(others/(t.size-t.expected))
	}
	return surprise
}

// Claim collects evidence that more than a share of the roster backs one statement. The statement
// must stay true of a validator once it is true, such as "has voted for X in ballot 0".
type Claim struct {
	share, requiredSurprise float64

	backers     []uint64 // A bit for each slot heard backing the claim.
	backerCount int
	streak      []tally
	testPassed  bool
}

// NewClaim returns a Claim that errs with probability at most epsilon in each test.
func NewClaim(share, epsilon float64) Claim {
	return Claim{share: share, requiredSurprise: -math.Log(epsilon)}
}

// AddBacker records that the member in slot backs the claim, however that was learned.
func (c *Claim) AddBacker(slot roster.Slot) {
	word, bit := int(slot/64), uint64(1)<<(slot%64)
	if word >= len(c.backers) {
		c.backers = append(c.backers, make([]uint64, word+1-len(c.backers))...)
	}
	if c.backers[word]&bit == 0 {
		c.backers[word] |= bit
		c.backerCount++
	}
}

// AddRound records the backers of one round and tests every streak that ends with it. Rounds must
// be added in the order in which they were started, none left out for its result.
func (c *Claim) AddRound(backerCount int, sample Sample) {
	if c.testPassed || sample.Size == 0 {
		return
	}
	backers, size := float64(backerCount), float64(sample.Size)
	if backers <= min(c.share, 0.5)*size {
		c.streak = c.streak[:0]
		return
	}
	if len(c.streak) == MaxStreak {
		c.streak = slices.Delete(c.streak, 0, 1)
	}
	falseShare := c.share
	if sample.RosterSize > 0 {
		falseShare = max(falseShare, float64(GetQuorumSize(c.share, sample.RosterSize)-1)/float64(sample.RosterSize))
	}
	c.streak = append(c.streak, tally{backers, size, size * min(1, falseShare/sample.LiveShare)})
	var total tally
	for _, round := range slices.Backward(c.streak) {
		total = tally{total.backers + round.backers, total.size + round.size, total.expected + round.expected}
		if total.getSurprise() >= c.requiredSurprise {
			c.testPassed = true
			return
		}
	}
}

// HasEvidence reports whether a streak passed its test or enough members were heard one by one.
func (c *Claim) HasEvidence(rosterSize int) bool {
	return c.testPassed || c.backerCount >= GetQuorumSize(c.share, rosterSize)
}
