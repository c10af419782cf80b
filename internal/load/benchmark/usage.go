package benchmark

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/internal/operator/inventory"
)

// Usage is the CPU time of a validator, or of a host's validators, as a number of cores.
type Usage struct {
	Name        string  `json:"name"`
	Cores       float64 `json:"cores"`
	MedianCores float64 `json:"median_cores"`
}

// findBusiest returns the host and the validator whose CPU time grew most between two reports. It omits restarted nodes.
func findBusiest(before, after []inventory.NodeStatus, elapsed time.Duration) (host, validator Usage) {
	earlier, byHost, byValidator := map[string]inventory.NodeStatus{}, map[string]float64{}, map[string]float64{}
	for _, node := range before {
		earlier[node.Name] = node
	}
	for _, node := range after {
		if first, last := earlier[node.Name].Detail, node.Detail; first != nil && last != nil && first.StartedAtUnixMs == last.StartedAtUnixMs {
			byValidator[node.Name] = (last.CPUSeconds - first.CPUSeconds) / elapsed.Seconds()
			byHost[node.Host] += byValidator[node.Name]
		}
	}
	return findMaxUsage(byHost), findMaxUsage(byValidator)
}

func findMaxUsage(cores map[string]float64) Usage {
	names := slices.SortedFunc(maps.Keys(cores), func(a, b string) int { return cmp.Or(cmp.Compare(cores[b], cores[a]), cmp.Compare(a, b)) })
	if len(names) == 0 {
		return Usage{}
	}
	return Usage{names[0], cores[names[0]], cores[names[len(names)/2]]}
}
