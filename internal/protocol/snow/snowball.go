package snow

import (
	"bytes"
	"cmp"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// maxLead bounds how far a child's wins trail the leader's, so that a preference built up
// during a long partition is overturned in four rounds.
const maxLead = 3

// PollResponse is the part of a VoteState that Snowball counts.
type PollResponse struct {
	Preferred chain.Hash
	Vote      Choice
}

// child is a held and verified block that competes in a Decision.
type child struct {
	id       chain.Hash
	position uint32
	wins     int
}

// snowball tracks which child has won the most rounds. It affects speed, never safety.
type snowball struct {
	children  []child // Best rank first.
	preferred chain.Hash
	// isInformed says that preferred rests on a round or on the votes of peers, and not only on the order of arrival.
	isInformed bool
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

// promote makes id the preferred child, with no fewer wins than any other. It reports whether id is held.
func (s *snowball) promote(id chain.Hash) bool {
	promoted := s.findChild(id)
	if promoted == nil {
		return false
	}
	for _, other := range s.children {
		promoted.wins = max(promoted.wins, other.wins)
	}
	s.preferred = id
	return true
}

func (s *snowball) addWin(winner *child) {
	if winner.wins++; winner.wins > s.findChild(s.preferred).wins {
		s.preferred = winner.id
	}
}

// tallyMajority gives the round to the child that most poll responses prefer or, if there is none, to the
// best-ranked that any prefers. It reports whether this was the first round and a near-even split.
func (s *snowball) tallyMajority(pollResponses []PollResponse) (isNearEven bool) {
	var winner *child
	total := len(pollResponses) - countPreferring(pollResponses, chain.Hash{})
	greatestCount := 0
	for i := range s.children {
		count := countPreferring(pollResponses, s.children[i].id)
		if greatestCount = max(greatestCount, count); 2*count > total || winner == nil && count > 0 {
			winner = &s.children[i]
		}
	}
	if winner == nil {
		return false
	}
	s.addWin(winner)
	for i := range s.children {
		s.children[i].wins = max(s.children[i].wins, winner.wins-maxLead)
	}
	isNearEven, s.isInformed = !s.isInformed && len(s.children) > 1 && 5*greatestCount <= 3*total, true
	return isNearEven
}

func countPreferring(pollResponses []PollResponse, id chain.Hash) int {
	return countPollResponses(pollResponses, func(pollResponse PollResponse) bool { return pollResponse.Preferred == id })
}

func countPollResponses(pollResponses []PollResponse, matches func(PollResponse) bool) (count int) {
	for _, pollResponse := range pollResponses {
		if matches(pollResponse) {
			count++
		}
	}
	return count
}
