package trace

import (
	"cmp"
	"slices"
	"sort"
)

// nonceRun is a run of consecutive nonces. rank is the number of nonces in earlier runs.
type nonceRun struct{ first, last, rank uint64 }

// nonceSet holds one sender's explicit nonces. Its memory grows only with the gaps between them.
type nonceSet struct{ runs []nonceRun }

func (s *nonceSet) addNonce(nonce uint64) {
	if len(s.runs) == cap(s.runs) {
		s.mergeRuns()
		s.runs = slices.Grow(s.runs, len(s.runs))
	}
	s.runs = append(s.runs, nonceRun{first: nonce, last: nonce})
}

// mergeRuns sorts the runs, joins those that touch, and sets their ranks.
func (s *nonceSet) mergeRuns() {
	if len(s.runs) == 0 {
		return
	}
	slices.SortFunc(s.runs, func(a, b nonceRun) int { return cmp.Compare(a.first, b.first) })
	merged := s.runs[:1]
	for _, run := range s.runs[1:] {
		if previous := &merged[len(merged)-1]; run.first <= previous.last || run.first-1 == previous.last {
			previous.last = max(previous.last, run.last)
		} else {
			merged = append(merged, nonceRun{run.first, run.last, previous.rank + previous.last - previous.first + 1})
		}
	}
	s.runs = merged
}

// FindRank returns the number of the sender's distinct explicit nonces below nonce, and whether nonce is one of them.
func (s Sender) FindRank(nonce uint64) (rank uint64, exists bool) {
	runs := s.nonces.runs
	index := sort.Search(len(runs), func(index int) bool { return runs[index].last >= nonce })
	if index == len(runs) || runs[index].first > nonce {
		return 0, false
	}
	return runs[index].rank + nonce - runs[index].first, true
}
