package observe

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

// maxListedDemotions bounds the findings on demoted proposers. The latest are kept.
const maxListedDemotions = 5

// findBottleneck returns the stage that most serving nodes name, and a sentence about it. Both are
// empty unless the network is overloaded.
func findBottleneck(current inventory.Inventory) (bottleneck string, findings []string) {
	serving, namesByStage := current.Filter(inventory.NodeStatus.IsServing), map[string][]string{}
	for _, status := range serving {
		if stage := status.Detail.Bottleneck; stage != "" {
			namesByStage[stage] = append(namesByStage[stage], status.Name)
		}
	}
	if len(namesByStage) == 0 {
		return "", nil
	}
	bottleneck = slices.MaxFunc(slices.Sorted(maps.Keys(namesByStage)), func(a, b string) int { return len(namesByStage[a]) - len(namesByStage[b]) })
	if names := namesByStage[bottleneck]; 2*len(names) < len(serving) {
		return bottleneck, []string{fmt.Sprintf("overloaded at %s; the bottleneck is %s", inventory.FormatNames(names), bottleneck)}
	}
	return bottleneck, []string{"the network is overloaded; the bottleneck is " + bottleneck}
}

// DescribeDemotions names each proposer that a serving node passes over, with its release and fault.
// A node that is cut off demotes proposers for its own fault, so its report is left out. So is a demotion
// that at most a fifth of the serving nodes report, since those may run a faulty release.
func DescribeDemotions(current inventory.Inventory) (findings []string) {
	latest, counts, releases := map[string]client.Demotion{}, map[string]int{}, map[string]string{}
	servingCount := 0
	for _, status := range current.Nodes {
		if releases[status.Name] = status.Release; !status.IsServing() {
			continue
		}
		servingCount++
		for _, demotion := range status.Detail.Demotions {
			if counts[demotion.Name]++; demotion.Height >= latest[demotion.Name].Height {
				latest[demotion.Name] = demotion
			}
		}
	}
	maps.DeleteFunc(latest, func(name string, _ client.Demotion) bool { return 5*counts[name] <= servingCount })
	sorted := slices.SortedFunc(maps.Values(latest), func(a, b client.Demotion) int {
		return cmp.Or(cmp.Compare(b.Height, a.Height), cmp.Compare(a.Name, b.Name))
	})
	for _, demotion := range sorted[:min(len(sorted), maxListedDemotions)] {
		findings = append(findings, fmt.Sprintf("the proposer %s on release %s is demoted by %s: at height %d it %s",
			demotion.Name, cmp.Or(releases[demotion.Name], "unknown"), inventory.FormatNodeCount(counts[demotion.Name]), demotion.Height, demotion.Fault))
	}
	return findings
}
