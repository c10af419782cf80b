package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// n0 gets the transfer and answers at once from its own blocks. n1 serves.
func TestPoolIgnoresOutcomesThatARecoveryMayHaveDropped(t *testing.T) {
	for name, test := range map[string]struct {
		minEpoch, epoch, otherEpoch               uint32
		isRelease2, isServing, hasUntriedEndpoint bool
		expectedNode                              string
	}{
		"no recovery":                {expectedNode: "n0"},
		"below another node":         {otherEpoch: 1, expectedNode: "n1"},
		"below MinEpoch":             {minEpoch: 2, epoch: 1, expectedNode: "n1"},
		"last epoch":                 {minEpoch: 1, epoch: 1, otherEpoch: 1, expectedNode: "n0"},
		"serving below another node": {otherEpoch: 9, isServing: true, expectedNode: "n0"},
		"untried endpoint":           {hasUntriedEndpoint: true, expectedNode: "n1"},
		"release 2, no recovery":     {isRelease2: true, expectedNode: "n0"},
		"release 2, MinEpoch":        {isRelease2: true, minEpoch: 1, expectedNode: "n1"},
		"release 2, another node":    {isRelease2: true, otherEpoch: 1, expectedNode: "n1"},
		"release 2, serving":         {isRelease2: true, minEpoch: 1, isServing: true, expectedNode: "n0"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 2, 0)
			first, other := s.peers[0], s.peers[1]
			s.options.MinEpoch, other.genesisHash = test.minEpoch, "hash"
			if !test.isRelease2 {
				first.genesisHash = other.genesisHash
			}
			if test.hasUntriedEndpoint {
				s.nodes["n2"] = &node{}
			}
			s.writeEvent(other, StreamEvent{Health: HealthServing, Epoch: test.otherEpoch, AcceptedHeight: 10})
			submitted := s.submit(first.node)
			s.advance(checkInterval)
			if !test.isServing {
				first.reportedHealth = HealthStalled
			}
			require.Len(t, first.held, 1)
			first.held = nil
			s.writeEvent(first, StreamEvent{Health: first.reportedHealth, Epoch: test.epoch, AcceptedHeight: 40})
			s.writeEvent(first, StreamEvent{Index: 1, Epoch: test.epoch, AcceptedHeight: 40, Result: &Result{Status: StatusAccepted, Height: 30, AlreadyKnown: true}})
			require.Less(t, s.finish(0), time.Second)
			require.Equal(t, test.expectedNode, submitted.answer.Node)
			require.Equal(t, test.expectedNode == "n0", submitted.answer.AlreadyKnown)
		})
	}
}
