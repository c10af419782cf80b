package peers

import "rowena.example/snownet/internal/protocol/liveness"

// GetLoadShare returns the share of the population whose machines have minLoad or more.
func (v *View) GetLoadShare(minLoad liveness.Load) float64 {
	count := 0
	for _, slot := range v.population {
		if v.GetLoad(slot) >= minLoad {
			count++
		}
	}
	return float64(count) / float64(max(len(v.population), 1))
}
