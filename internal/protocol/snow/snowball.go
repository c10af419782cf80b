package snow

import (
	"bytes"
	"cmp"
	"slices"

	"rowena.example/snownet/internal/chain"
)

const (
	// rankBias is how many times the backers of a better-ranked child a rival needs to win a round.
	// It tips an even split at once: 839 ms instead of 1,080 ms in the design's model.
	rankBias = 1.5
	// maxLead bounds how far a child's wins trail the leader's, so that a preference built up
	// during a long partition is overturned in four rounds.
	maxLead = 3

	// The textbook rule: α = 15 of k = 20, and β = 20.
	classicQuorumShare = 0.75
	classicStreak      = 20
)

// child is a held and verified block that competes in a Decision.
type child struct {
	id       chain.Hash
	position uint32
	wins     int
}

// snowball tracks which child has won the most rounds. It affects speed, never safety, except
// under the classic rule.
type snowball struct {
	children  []child // Best rank first.
	preferred chain.Hash

	// The classic rule's run of consecutive wins.
	streakChild  chain.Hash
	streakLength int
}

// addChild starts the child at most maxLead wins behind, since the leader may win no further round.
func (s *snowball) addChild(id chain.Hash, position uint32) {
	added := child{id: id, position: position}
	for _, other := range s.children {
		added.wins = max(added.wins, other.wins-maxLead)
	}
	s.children = append(s.children, added)
	slices.SortFunc(s.children, func(a, b child) int {
		return cmp.Or(cmp.Compare(a.position, b.position), bytes.Compare(a.id[:], b.id[:]))
	})
	if s.preferred.IsZero() {
		s.preferred = id
	}
}

func (s *snowball) findChild(id chain.Hash) *child {
	for i := range s.children {
		if s.children[i].id == id {
			return &s.children[i]
		}
	}
	return nil
}

func (s *snowball) addWin(winner *child) {
	if winner.wins++; winner.wins > s.findChild(s.preferred).wins {
		s.preferred = winner.id
	}
}

// tallyPlurality gives the round to the child that most answers prefer, with the rank bias.
func (s *snowball) tallyPlurality(stances []*Stance) {
	var winner *child
	winnerCount := 0
	for i := range s.children {
		if count := countPreferring(stances, s.children[i].id); float64(count) > rankBias*float64(winnerCount) {
			winner, winnerCount = &s.children[i], count
		}
	}
	if winner == nil {
		return
	}
	s.addWin(winner)
	for i := range s.children {
		s.children[i].wins = max(s.children[i].wins, winner.wins-maxLead)
	}
}

// tallyClassic applies textbook Snowball and reports whether streakChild is final.
func (s *snowball) tallyClassic(stances []*Stance, sampleSize int) bool {
	for i := range s.children {
		winner := &s.children[i]
		if float64(countPreferring(stances, winner.id)) < classicQuorumShare*float64(sampleSize) {
			continue
		}
		s.addWin(winner)
		if s.streakChild != winner.id {
			s.streakChild, s.streakLength = winner.id, 0
		}
		s.streakLength++
		return s.streakLength >= classicStreak
	}
	// An even split would never reach α, so a round that fails still moves the preference.
	s.tallyPlurality(stances)
	s.streakLength = 0
	return false
}

func countPreferring(stances []*Stance, id chain.Hash) int {
	return countStances(stances, func(stance *Stance) bool { return stance.Preferred == id })
}

func countStances(stances []*Stance, matches func(*Stance) bool) (count int) {
	for _, stance := range stances {
		if matches(stance) {
			count++
		}
	}
	return count
}
