package retention

import (
	"cmp"
	"slices"
)

// Availability orders candidates by how soon they can copy blocks.
type Availability int

const (
	// Unreachable nodes cannot be given the role now.
	Unreachable Availability = iota
	// Stopped nodes backfill once they are started.
	Stopped
	// Starting nodes run or are paused, and do not vote.
	Starting
	// Available nodes vote, or are archives that are only restarting.
	Available
)

// Candidate is a node that stays in the network.
type Candidate struct {
	Name, Site   string
	IsArchive    bool
	Availability Availability
}

// ChooseSuccessors returns the names of the candidates that must become archives, because one archive
// leaves from each of leaverSites. Afterwards an available node is an archive, there are archiveCount
// archives unless there were fewer before, and each of those sites has one, as far as candidates allow.
// Of two equal candidates it takes the first.
func ChooseSuccessors(candidates []Candidate, leaverSites []string, archiveCount int) (names []string) {
	candidates = slices.Clone(candidates)
	countsBySite, count := map[string]int{}, 0
	for _, candidate := range candidates {
		if candidate.IsArchive {
			countsBySite[candidate.Site]++
			count++
		}
	}
	promoteBest := func(site string, isEligible func(Candidate) bool) {
		eligible := slices.DeleteFunc(slices.Clone(candidates), func(candidate Candidate) bool { return candidate.IsArchive || !isEligible(candidate) })
		if len(eligible) == 0 {
			return
		}
		best := slices.MaxFunc(eligible, func(a, b Candidate) int {
			return cmp.Or(cmp.Compare(a.Availability, b.Availability),
				compareBools(countsBySite[a.Site] == 0, countsBySite[b.Site] == 0), compareBools(a.Site == site, b.Site == site))
		})
		candidates[slices.Index(candidates, best)].IsArchive = true
		countsBySite[best.Site]++
		count++
		names = append(names, best.Name)
	}
	isAvailable := func(candidate Candidate) bool { return candidate.Availability == Available }
	for _, site := range leaverSites {
		hasAvailableArchive := slices.ContainsFunc(candidates, func(candidate Candidate) bool { return candidate.IsArchive && isAvailable(candidate) })
		if count < archiveCount || !hasAvailableArchive {
			promoteBest(site, isAvailable)
		}
	}
	for _, site := range leaverSites {
		if countsBySite[site] == 0 {
			promoteBest(site, func(candidate Candidate) bool { return candidate.Site == site })
		}
	}
	isReachable := func(candidate Candidate) bool { return candidate.Availability > Unreachable }
	if len(leaverSites) > 0 && !slices.ContainsFunc(candidates, func(candidate Candidate) bool { return candidate.IsArchive && isReachable(candidate) }) {
		promoteBest(leaverSites[0], isReachable)
	}
	return names
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
