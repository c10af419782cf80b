package statesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/payments/execution"
)

// buildUpgradedChain returns 15 blocks of version 1 and 15 of version 2. Each pays 1 out of a balance
// of 9, so the transfers from height 10 on are overdrafts.
func buildUpgradedChain(t *testing.T) (c *testChain, newGenesisState func() *execution.State) {
	accounts := make(chain.Accounts, 2*chain.AccountSize)
	accounts.SetAccount(0, [32]byte{}, 9)
	genesis, err := chain.NewGenesis(chain.DefaultParameters(), accounts, []chain.Validator{{ID: 1, Name: "n0", Site: "site0"}})
	require.NoError(t, err)
	newGenesisState = func() *execution.State { return execution.NewState(genesis, accounts) }
	state, c := newGenesisState(), &testChain{blocks: []chain.ExecutedBlock{{Block: &chain.Block{ID: genesis.Hash}}}}
	for height := uint64(1); height <= 30; height++ {
		transfers := []chain.Transfer{{Payment: chain.Payment{To: 1, Amount: 1, Nonce: height - 1}}}
		block := chain.NewBlock(chain.Header{Rules: chain.Rules1, Height: height, Parent: state.BlockID, Digest: state.GetExpectedDigest(height)}, nil, transfers)
		if height > 15 {
			block, _ = state.Build(nil, chain.Header{}, nil, transfers)
		}
		executed, err := state.Apply(block)
		require.NoError(t, err)
		c.blocks = append(c.blocks, executed)
	}
	return c, newGenesisState
}

func TestBackfillCorrectsVersion1OutcomesThatEveryPeerHasWrong(t *testing.T) {
	for name, isArchive := range map[string]bool{"archive": true, "other node": false} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			c, newGenesisState := buildUpgradedChain(t)
			misexecuted, _ := buildUpgradedChain(t)
			misexecuted.blocks[10].Outcomes[0] = chain.Accepted
			network.addPeer(misexecuted, 1, 30)
			network.addPeer(misexecuted, 1, 30)
			node := network.addPeer(c, 21, 30)
			backfiller := NewBackfiller(node.client, node.storage.History, 1<<30)
			backfiller.SetGenesisState(newGenesisState)
			require.NoError(t, backfiller.FillGaps(t.Context(), testParameters.Depth, isArchive))
			for _, expected := range c.blocks[1:] {
				stored, err := node.storage.History.ReadBlock(expected.Height)
				require.NoError(t, err)
				require.Equal(t, expected.Outcomes, stored.Outcomes, "height %d", expected.Height)
			}
		})
	}
}

func TestBackfillStoresNoVersion1BlockThatItCannotReplay(t *testing.T) {
	network := newTestNetwork(t)
	c, newGenesisState := buildUpgradedChain(t)
	network.addPeer(c, 5, 30)
	node := network.addPeer(c, 21, 30)
	backfiller := NewBackfiller(node.client, node.storage.History, 1<<30)
	backfiller.SetGenesisState(newGenesisState)
	require.NoError(t, backfiller.FillGaps(t.Context(), testParameters.Depth, false))
	require.ErrorContains(t, backfiller.FillGaps(t.Context(), testParameters.Depth, true), "version-1 block 15: fetch block 1")
	require.Equal(t, []store.Range{{First: 16, Last: 30}}, node.storage.History.ListRanges())

	network.addPeer(c, 1, 30)
	require.NoError(t, backfiller.FillGaps(t.Context(), testParameters.Depth, true))
	require.Equal(t, []store.Range{{First: 1, Last: 30}}, node.storage.History.ListRanges())
}
