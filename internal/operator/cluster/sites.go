package cluster

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// expandRoundTripsMs returns one round trip for each pair of sites, if any is emulated.
func (o UpOptions) expandRoundTripsMs(siteCount int) []float64 {
	roundTrips := o.SiteRoundTrips
	if len(roundTrips) == 1 {
		roundTrips = slices.Repeat(roundTrips, len(spec.ListSitePairs(siteCount)))
	}
	return collections.Map(roundTrips, convertToMs)
}

func convertToMs(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
