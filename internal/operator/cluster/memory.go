package cluster

import (
	"github.com/dustin/go-humanize"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
)

// A validator's private memory is at most maxBaseMemoryBytes plus privateBytesPerAccount for each account.
// Small networks carry less load, so their base is estimated as minBaseMemoryBytes plus baseBytesPerAccount.
const (
	minBaseMemoryBytes, maxBaseMemoryBytes      = 16 << 20, 192 << 20
	baseBytesPerAccount, privateBytesPerAccount = 16, 20
)

// estimateHostMemory returns the memory of nodeCount validators on one host, which share the accounts' keys.
func estimateHostMemory(accountCount, nodeCount int) uint64 {
	base := min(minBaseMemoryBytes+baseBytesPerAccount*accountCount, maxBaseMemoryBytes)
	return uint64(chain.AccountSize*accountCount + nodeCount*(base+privateBytesPerAccount*accountCount))
}

// checkMemory fails if the nodes of a host that has one of the last addedCount entries exceed its memory.
func checkMemory(s *spec.State, locations []location, accountCount, addedCount int) error {
	counts, isExtended := newPlacer(locations, s.Nodes).countsByHost, map[string]bool{}
	for _, entry := range s.Nodes[len(s.Nodes)-addedCount:] {
		isExtended[entry.Host] = true
	}
	for _, target := range locations {
		required := estimateHostMemory(accountCount, counts[target.host])
		if !isExtended[target.host] || target.memoryBytes == 0 || required <= target.memoryBytes {
			continue
		}
		name := "host " + target.host
		if target.host == inventory.LocalHost {
			name = "this machine"
		}
		return plan.NewOptionError("%s with %d accounts would need %s of memory, but %s has %s: use fewer nodes on each host, or fewer accounts",
			inventory.FormatNodeCount(counts[target.host]), accountCount, humanize.IBytes(required), name, humanize.IBytes(target.memoryBytes))
	}
	return nil
}
