package p2p

import (
	"context"
	"errors"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

func TestDuplicateReplacesARecordOnlyAfterItsCheck(t *testing.T) {
	t.Parallel()
	for name, id := range map[string]chain.ValidatorID{"same key": 3, "new key": 30} {
		for result, checkErr := range map[string]error{"refused": errors.New("the original runs"), "passed": nil} {
			t.Run(name+" "+result, func(t *testing.T) {
				t.Parallel()
				peer := startNode(t, newTestConfig(1))
				original := startNode(t, newTestConfig(3, peer.address))
				clocktest.WaitUntil(t, testTimeout, "the original has claimed its name", func() bool { return peer.findRoute(3).version >= minClaimedVersion })
				original.Close() // It would hide a wrong claim by superseding it.

				config, checked, results := newTestConfig(3, peer.address), make(chan Peer, 1), make(chan error)
				config.Self.ID = id
				config.CheckDuplicate = func(ctx context.Context, other Peer) error {
					checked <- other
					select {
					case err := <-results:
						return err
					case <-ctx.Done():
						return nil
					}
				}
				duplicate, exited := listenNode(t, config), make(chan error, 1)
				go func() { exited <- duplicate.Run(t.Context(), Handlers{}) }()
				require.Equal(t, original.address, (<-checked).Address)
				require.Equal(t, original.address, peer.findPeer("n3").Address)
				require.Equal(t, original.address, peer.findRoute(3).address.String())

				if results <- checkErr; checkErr != nil {
					require.ErrorIs(t, <-exited, checkErr)
					require.Equal(t, original.address, peer.findPeer("n3").Address)
				} else {
					clocktest.WaitUntil(t, testTimeout, "the peer has the new address", func() bool { return peer.findPeer("n3").Address == duplicate.address })
				}
			})
		}
	}
}

func TestNodesThatHaveAllMovedFindEachOther(t *testing.T) {
	t.Parallel()
	const nodeCount = 12
	s := newGossipSimulation(t, nodeCount)
	s.runUntilConverged()
	// Each node has a peer file with the old addresses, and the new address of its predecessor.
	for index, old := range s.nodes[:nodeCount] {
		old.isStopped = true
		node := s.addNode(old.book.self.id, old.book.self.record.Name, 1)
		node.book.makeVersionProvisional()
		node.setBootstrapAddresses(0, []netip.AddrPort{getSimulatedAddress(nodeCount + index - 1)})
		for _, cached := range old.book.listRecords(0) {
			cached.Version += minClaimedVersion
			node.mergeRecord(0, agedRecord{cached.record, listExpiry})
		}
	}
	for startedAt := s.now; !s.hasConverged(); s.runStep() {
		for _, node := range s.nodes[nodeCount:] {
			if node.book.duplicate.Name != "" {
				node.supersedeDuplicate(s.now - node.startedAt)
			}
		}
		require.Less(t, s.now-startedAt, isolationTimeout)
	}
}
