package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/platform/knownissue"
)

// Two directories claim a name at the same time, so both ask for the same minimum index.
func TestConcurrentClaimsGetDifferentNames(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ areHostsDisjoint, keepsRegistry bool }{
		"on disjoint hosts": {true, true}, "on agents of release 4": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newNetwork(t)
			agents := []*testAgent{startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})}
			startOnAgents(t, network, 2, agents...)
			var firstIndexes [2]int
			for index, directory := range []*apply.Executor{network, attachNetwork(t, network)} {
				current, err := directory.ReadState()
				require.NoError(t, err)
				descriptions, failures := observe.DescribeHosts(t.Context(), directory.GroupAllHosts(current))
				require.Empty(t, failures)
				for address, description := range descriptions {
					description.KeepsRegistry = test.keepsRegistry
					descriptions[address] = description
				}
				if test.areHostsDisjoint {
					delete(descriptions, agents[index].address)
				}
				firstIndexes[index], err = directory.ClaimNames(t.Context(), descriptions, 2, 1)
				require.NoError(t, err)
			}
			var violation error
			if firstIndexes[0] == firstIndexes[1] {
				violation = fmt.Errorf("both directories have got index %d", firstIndexes[0])
			}
			knownissue.ExpectFailure(t, "concurrent-adds-share-a-name", violation)
		})
	}
}
