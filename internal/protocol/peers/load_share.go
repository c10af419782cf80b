package peers

import "rowena.example/snownet/internal/protocol/liveness"

// countLoads updates the results of GetLoadShare, which every step reads several times.
func (v *View) countLoads() {
	clear(v.loadCounts[:])
	v.countedLoadChanges = v.table.CountLoadChanges()
	for _, slot := range v.population {
		v.loadCounts[v.GetLoad(slot)]++
	}
}

// GetLoadShare returns the share of the population whose machines have minLoad or more.
func (v *View) GetLoadShare(minLoad liveness.Load) float64 {
	if v.countedLoadChanges != v.table.CountLoadChanges() {
		v.countLoads()
	}
	count := 0
	for _, loadCount := range v.loadCounts[minLoad:] {
		count += loadCount
	}
	return float64(count) / float64(max(len(v.population), 1))
}

// minSaturatedShare exceeds the fifth of the validators that may be degraded without delaying the others.
const minSaturatedShare = 0.25

// IsSaturated reports whether so many machines lack spare CPU that further work would slow the whole network. A delay
// then says little about one peer.
func (v *View) IsSaturated() bool { return v.busy.isSaturated }
