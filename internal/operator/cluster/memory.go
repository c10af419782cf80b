package cluster

import (
	"fmt"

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
	// bytesPerOpenedAccount covers the ledger's array, and its previous copy while it grows. The key table is in files.
	bytesPerOpenedAccount = 40
)

// estimateHostMemory returns the memory of nodeCount validators on one host, which share the accounts' keys,
// once clients have opened openedCount accounts.
func estimateHostMemory(accountCount, openedCount, nodeCount int) uint64 {
	base := min(minBaseMemoryBytes+baseBytesPerAccount*accountCount, maxBaseMemoryBytes)
	return uint64(chain.AccountSize*accountCount + nodeCount*(base+privateBytesPerAccount*accountCount+bytesPerOpenedAccount*openedCount))
}

// fitOpeningLimit returns the default limit on openings of a new network. Opened accounts may take half of each
// host's spare memory, which leaves the rest for nodes that are added later.
func fitOpeningLimit(s *spec.State, locations []location, accountCount int) int {
	counts, limit := newPlacer(locations, s.Nodes).countsByHost, uint64(chain.MaxOpenedAccounts)
	for _, target := range locations {
		if nodeCount := counts[target.host]; nodeCount > 0 && target.memoryBytes > 0 {
			spareBytes := target.memoryBytes - min(target.memoryBytes, estimateHostMemory(accountCount, 0, nodeCount))
			limit = min(limit, spareBytes/2/uint64(nodeCount*bytesPerOpenedAccount))
		}
	}
	return int(max(limit, 1)) // A genesis with 0 allows chain.MaxOpenedAccounts.
}

// checkMemory fails if the nodes of a host that has one of the last addedCount entries exceed its memory.
func checkMemory(s *spec.State, locations []location, accountCount, openingLimit, addedCount int) error {
	counts, isExtended := newPlacer(locations, s.Nodes).countsByHost, map[string]bool{}
	for _, entry := range s.Nodes[len(s.Nodes)-addedCount:] {
		isExtended[entry.Host] = true
	}
	for _, target := range locations {
		required := estimateHostMemory(accountCount, openingLimit, counts[target.host])
		if !isExtended[target.host] || target.memoryBytes == 0 || required <= target.memoryBytes {
			continue
		}
		name := "host " + target.host
		if target.host == inventory.LocalHost {
			name = "this machine"
		}
		accounts := fmt.Sprint(accountCount)
		if estimateHostMemory(accountCount, 0, counts[target.host]) <= target.memoryBytes {
			accounts += fmt.Sprintf(" accounts and up to %d opened", openingLimit)
		}
		return plan.NewOptionError("%s with %s accounts would need %s of memory, but %s has %s: use fewer nodes on each host, or fewer accounts",
			inventory.FormatNodeCount(counts[target.host]), accounts, humanize.IBytes(required), name, humanize.IBytes(target.memoryBytes))
	}
	return nil
}
