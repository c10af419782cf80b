package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEpochOnOneDiskYieldsToTheChainThatItsMembersResumed(t *testing.T) {
	for name, test := range map[string]struct {
		// returningHeight is the later head of n1 to n5, and outsiderHeight that of n6, which is no member of epoch 1.
		returningHeight, outsiderHeight uint64
		expectedEpoch                   uint32
		expectedForked                  []string
		hasNewKeys                      bool
	}{
		"resumed":               {returningHeight: 9, expectedEpoch: 2, expectedForked: []string{"n0"}},
		"resumed with new keys": {returningHeight: 9, expectedEpoch: 2, expectedForked: []string{"n0"}, hasNewKeys: true},
		"only interrupted":      {returningHeight: 5, expectedEpoch: 1, expectedForked: []string{}},
		"longer chain returned": {returningHeight: 5, outsiderHeight: 9, expectedEpoch: 1, expectedForked: []string{"n6"}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 9)
			for index := range 6 {
				n.runNode(index, 5)
			}
			interrupted, err := n.buildPlan(true)
			require.NoError(t, err)
			require.NoError(t, interrupted.Apply(t.Context(), n, "n0"))
			for index := 1; index < 6; index++ {
				require.NoError(t, n.AcceptBlocks(t.Context(), n.genesis.Validators[index].Name, n.listBlocks(test.returningHeight)))
			}
			require.NoError(t, n.AcceptBlocks(t.Context(), "n6", n.listBlocks(test.outsiderHeight)))

			nodes := n.surveyNodes()
			for index := 1; test.hasNewKeys && index < 6; index++ {
				nodes[index].Key += 1000
			}
			require.NoError(t, demoteAbandonedEpoch(t.Context(), n, nodes, nil))
			plan, err := BuildPlan(t.Context(), n, n.genesis.Parameters, nodes, nil, 0, false)
			require.NoError(t, err)
			require.Equal(t, test.expectedForked, plan.Forked)
			require.Equal(t, test.expectedEpoch, plan.Epoch)
			require.Equal(t, test.returningHeight+1, plan.Height)
		})
	}
}
