package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// listGroupSizes returns, in rising order, how many of the network's processes hold each memory of shared checks.
func (n *testNetwork) listGroupSizes() (sizes []int) {
	var groups []os.FileInfo
	for _, node := range n.listNodes() {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", node.PID)) // The pattern is valid.
		for _, path := range paths {
			target, _ := os.Readlink(path) // A descriptor may have been closed.
			if info, err := os.Stat(path); err == nil && strings.HasPrefix(target, "/memfd:snownet-checks-") {
				if index := slices.IndexFunc(groups, func(group os.FileInfo) bool { return os.SameFile(group, info) }); index >= 0 {
					sizes[index]++
				} else {
					groups, sizes = append(groups, info), append(sizes, 1)
				}
			}
		}
	}
	slices.Sort(sizes)
	return sizes
}

func (n *testNetwork) waitForGroupSizes(expected ...int) {
	n.t.Helper()
	n.waitUntil(func() error {
		if sizes := n.listGroupSizes(); !slices.Equal(sizes, expected) {
			return fmt.Errorf("the groups have sizes %v, expected %v", sizes, expected)
		}
		return nil
	})
}

func TestValidatorsOfOneMachineShareChecksWithinASixthOfTheRoster(t *testing.T) {
	n := startNetwork(t, 12)
	n.waitForGroupSizes(2, 2, 2, 2, 2, 2)
	n.runCommand("replay --rate 200 --duration 2s")
	var verifiedCount, sharedCount uint64
	for _, node := range n.listNodes() {
		status := n.waitForStatus(node.Name, "verify shared", func(status client.Status) bool { return status.Verify == "shared" })
		verifiedCount, sharedCount = verifiedCount+status.Counters["verified_signatures"], sharedCount+status.Counters["shared_signatures"]
	}
	require.NotZero(t, sharedCount)
	require.NotZero(t, verifiedCount)

	// The group of a paused member carries on, and the slot of a killed one is free for its next process.
	// An agent replaces the genesis file whenever it gets new settings.
	genesisPath := filepath.Join(n.directory, "genesis", chain.GenesisFileName)
	genesis, err := os.ReadFile(genesisPath)
	require.NoError(t, errors.Join(err, statefile.Write(vfs.OS{}, genesisPath, genesis)))
	n.runCommand("fault pause n1")
	n.runCommand("fault kill n2")
	n.runCommand("replay --rate 200 --duration 2s")
	n.runCommand("fault resume n1")
	n.runCommand("up")
	n.waitForGroupSizes(2, 2, 2, 2, 2, 2)
	n.runCommand("audit")

	n.runCommand("drain n11")
	n.waitForGroupSizes()
}
