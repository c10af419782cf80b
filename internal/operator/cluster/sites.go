package cluster

import (
	"slices"
	"strconv"
	"time"
)

// expandRoundTripsMs returns one round trip for each pair of sites, if any is emulated.
func (o UpOptions) expandRoundTripsMs(siteCount int) []float64 {
	roundTrips := o.SiteRoundTrips
	if len(roundTrips) == 1 {
		roundTrips = slices.Repeat(roundTrips, len(listSitePairs(siteCount)))
	}
	return mapSlice(roundTrips, convertToMs)
}

func convertToMs(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

// listSitePairs returns the pairs of site indexes, nearest first: 0-1, 1-2, 0-2 for three sites.
func listSitePairs(siteCount int) [][2]int {
	var pairs [][2]int
	for distance := 1; distance < siteCount; distance++ {
		for first := range siteCount - distance {
			pairs = append(pairs, [2]int{first, first + distance})
		}
	}
	return pairs
}

func formatSiteName(index int) string { return "site" + strconv.Itoa(index) }

// buildRoundTripTable returns the emulated round trips, indexed by two site names.
func (s settings) buildRoundTripTable() map[string]map[string]float64 {
	if len(s.SiteRoundTripsMs) == 0 {
		return nil
	}
	table := map[string]map[string]float64{}
	for _, site := range s.Sites {
		table[site] = map[string]float64{}
	}
	for index, pair := range listSitePairs(len(s.Sites)) {
		first, second := s.Sites[pair[0]], s.Sites[pair[1]]
		table[first][second], table[second][first] = s.SiteRoundTripsMs[index], s.SiteRoundTripsMs[index]
	}
	return table
}
