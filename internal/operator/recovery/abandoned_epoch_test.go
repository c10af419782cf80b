package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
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
			require.NoError(t, demoteAbandonedEpoch(t.Context(), n, nodes, nil, nil))
			plan, err := BuildPlan(t.Context(), n, n.genesis.Parameters, nodes, nil, 0, false)
			require.NoError(t, err)
			require.Equal(t, test.expectedForked, plan.Forked)
			require.Equal(t, test.expectedEpoch, plan.Epoch)
			require.Equal(t, test.returningHeight+1, plan.Height)
		})
	}
}

func TestChainThatLacksACompletedEpochDemotesNoDisk(t *testing.T) {
	for name, test := range map[string]struct {
		// isNewer gives the head of n0 a later time than that of the last block of epoch 1.
		isNewer, hasNewKey, isDestroyed, expectedRefusal bool
	}{
		"old backup":         {hasNewKey: true},
		"key of the roster":  {expectedRefusal: true},
		"newer head":         {isNewer: true, hasNewKey: true, expectedRefusal: true},
		"named as destroyed": {isDestroyed: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, 9)
			for index := range testNodeCount {
				n.runNode(index, 5)
			}
			first := n.recoverChain(true)
			state, _ := n.restoreNode("n1")
			base, _ := state.Build(nil, chain.Header{Epoch: first.Epoch, Proposer: 2, TimeMs: first.blocks[len(first.blocks)-1].TimeMs + 1}, nil, []chain.Transfer{n.signer.Sign(chain.Payment{To: 1, Amount: 2, Nonce: 6})})
			for index := range testNodeCount {
				require.NoError(t, n.AcceptBlocks(t.Context(), n.genesis.Validators[index].Name, []*chain.Block{base}))
			}
			second := n.recoverChain(true)
			n.files["n0"] = vfs.NewMemory()
			n.runNode(0, 8)
			header := chain.Header{Proposer: 1}
			if test.isNewer {
				header.TimeMs = base.TimeMs + 1
			}
			head, _ := n.states[8].Build(nil, header, nil, n.blocks[9].Transfers)
			require.NoError(t, n.AcceptBlocks(t.Context(), "n0", []*chain.Block{head}))

			nodes := n.surveyNodes()
			if test.hasNewKey {
				nodes[0].Key += 1000
			}
			var destroyedNames []string
			if test.isDestroyed {
				destroyedNames = []string{"n0"}
			}
			err := demoteAbandonedEpoch(t.Context(), n, nodes, nil, destroyedNames)
			if test.expectedRefusal {
				require.ErrorContains(t, err, "epoch 2 up to height 8 on n1")
				require.ErrorContains(t, err, "epoch 0 up to height 9 on n0")
				return
			}
			require.NoError(t, err)
			plan, err := BuildPlan(t.Context(), n, n.genesis.Parameters, nodes, nil, 0, false)
			require.NoError(t, err)
			require.Equal(t, []string{"n0"}, plan.Forked)
			require.Equal(t, second.Height, plan.SurvivingHeight)
		})
	}
}
