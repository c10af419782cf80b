package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Racers that keep in step split the validators by site, and Snowball ends that split within one ballot.
func TestRaceBeginsNearEvenAndMeetsItsLatencyGoal(t *testing.T) {
	t.Parallel()
	options := newLoadOptions()
	options.NodeCount, options.CostScale, options.Parameters.Proposers = 60, 0.5, siteCount
	report := runLoad(t, options)
	getCounter := func(name string) float64 {
		if index := slices.IndexFunc(report.Counters, func(row NamedValue[float64]) bool { return row.Name == name }); index >= 0 {
			return report.Counters[index].Value
		}
		return 0
	}
	assert.Greater(t, getCounter("NearEvenSplits"), getCounter("RivalHeights")/2)
	assert.Positive(t, getCounter("RivalConflicts"))
	assert.Less(t, max(report.ConflictFreeMs.P99, report.ConflictGroupMs.P99), 600.0)
}
