package statesync

import (
	"fmt"
	"testing"

	"rowena.example/snownet/internal/platform/knownissue"
)

func TestOnlyUpgradedNodeLeavesInAnArchiveOutage(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		f := newPruneFixture(network, 4)
		for _, node := range f.nodes[1:] {
			ServeChain(node, node.storage, func() error { return nil }, func() Coverage { return Coverage{Name: node.Name} })
		}
		f.nodes[0].isLeaving = true
		var violation error
		if pending := f.nodes[0].listPendingHandOver(); len(pending) > 0 {
			violation = fmt.Errorf("the drain waits for heights %v, which three nodes of release 2 hold", pending)
		}
		knownissue.ExpectFailure(t, "drain-among-release-2-nodes", violation)
	})
}
