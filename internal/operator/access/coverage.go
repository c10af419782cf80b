package access

import (
	"fmt"
	"slices"

	"rowena.example/snownet/internal/operator/inventory"
)

// minServingPercent is the share of the nodes with which a network keeps its latency promise.
const minServingPercent = 80

// coverage says which nodes have one policy.
type coverage struct {
	nodeCount int
	// servingCount counts the serving nodes that have confirmed it, and runningCount all nodes that are known to run.
	servingCount, runningCount int
	// lagging names the nodes that may lack it. Of those, awaited may still confirm it.
	lagging, awaited []string
}

// measureCoverage classifies statuses for the policy with version, which the hosts in failures lack. A stopped
// or paused node on any other host reads the policy as soon as it runs.
func measureCoverage(statuses []inventory.NodeStatus, version uint64, failures map[string]error) coverage {
	measured := coverage{nodeCount: len(statuses)}
	for _, status := range statuses {
		hasFile := failures[status.Host] == nil && !status.Unmanaged
		if status.Detail != nil || status.PID != 0 {
			measured.runningCount++
		}
		switch {
		case status.Detail != nil && status.Detail.CredentialVersion == version && failures[status.Host] == nil:
			if status.IsServing() {
				measured.servingCount++
			}
		case hasFile && !status.HostUnreachable && (status.PID == 0 || status.Paused):
		case hasFile || status.Unmanaged && status.Detail != nil:
			measured.awaited = append(measured.awaited, status.Name)
			fallthrough
		default:
			measured.lagging = append(measured.lagging, status.Name)
		}
	}
	return measured
}

// predictCoverage returns the coverage if all nodes got a policy, except those of the hosts at addresses and those out of reach.
func predictCoverage(statuses []inventory.NodeStatus, addresses []string) coverage {
	predicted := coverage{nodeCount: len(statuses)}
	for _, status := range statuses {
		if status.Detail != nil || status.PID != 0 {
			predicted.runningCount++
		}
		if slices.Contains(addresses, status.Host) || status.Unmanaged || status.HostUnreachable {
			predicted.lagging = append(predicted.lagging, status.Name)
		} else if status.IsServing() {
			predicted.servingCount++
		}
	}
	if predicted.runningCount == 0 { // No later command brings the lagging nodes back, so judge the network after its start.
		predicted.servingCount = predicted.nodeCount - len(predicted.lagging)
		predicted.runningCount = predicted.nodeCount
	}
	return predicted
}

// checkCutoff fails unless the network can do without the lagging nodes: enough others serve, or a majority is stopped.
func (c coverage) checkCutoff() error {
	if len(c.lagging) == 0 || 100*c.servingCount >= minServingPercent*c.nodeCount || c.runningCount == 0 && 2*len(c.lagging) < c.nodeCount {
		return nil
	}
	return fmt.Errorf("the next step would cut off %s, and only %d of %d nodes would serve, expected %d%%. Run the command again when they are back, or pass --force",
		inventory.FormatNames(c.lagging), c.servingCount, c.nodeCount, minServingPercent)
}
