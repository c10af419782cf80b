package statesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/migrate"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
)

// genesisSource is the StateSource of a node without snapshots.
type genesisSource func() *execution.State

func (s genesisSource) NewGenesisState() *execution.State { return s() }

func (genesisSource) LoadVersion1State(uint64) *execution.State { return nil }

func (s genesisSource) proveOutcomes(t *testing.T, blockHistory *history.History) []interval.Range {
	unproven, err := migrate.Prover{States: s, History: blockHistory, Depth: testParameters.Depth, Yield: func() {}}.ProveOutcomes(t.Context())
	require.NoError(t, err)
	return unproven
}

// buildUpgradedChain returns 15 blocks of version 1 and 15 of version 2. Each pays 1 out of a balance
// of 9, so the transfers from height 10 on are overdrafts.
func buildUpgradedChain(t *testing.T) (c *testChain, newGenesisState genesisSource) {
	accounts := make(chain.Accounts, 2*chain.AccountSize)
	accounts.SetAccount(0, [32]byte{}, 9)
	parameters := chain.DefaultParameters()
	parameters.Depth = testParameters.Depth
	genesis, err := chain.NewGenesis(parameters, accounts, []chain.Validator{{ID: 1, Name: "n0", Site: "site0"}})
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
			require.NoError(t, backfiller.FillGaps(t.Context(), isArchive))
			_, err := node.storage.History.ReadCheckedBlock(10)
			require.ErrorIs(t, err, storage.ErrUnchecked)
			require.Empty(t, newGenesisState.proveOutcomes(t, backfiller.history))
			for _, expected := range c.blocks[1:] {
				stored, err := node.storage.History.ReadBlock(expected.Height)
				require.NoError(t, err)
				require.Equal(t, expected.Outcomes, stored.Outcomes, "height %d", expected.Height)
			}
		})
	}
}

func TestBackfillServesNoVersion1OutcomeThatNoNodeHasProven(t *testing.T) {
	network := newTestNetwork(t)
	c, newGenesisState := buildUpgradedChain(t)
	network.addPeer(c, 5, 30)
	node := network.addPeer(c, 21, 30)
	backfiller := NewBackfiller(node.client, node.storage.History, 1<<30)
	require.NoError(t, node.storage.History.ConfirmOutcomes([]interval.Range{{First: 9, Last: 12}}, nil)) // As for blocks that it has pruned since.
	require.ErrorIs(t, backfiller.FillGaps(t.Context(), false), errNoPeers)
	require.Equal(t, []interval.Range{{First: 5, Last: 15}}, newGenesisState.proveOutcomes(t, backfiller.history))
	require.Equal(t, []interval.Range{{First: 16, Last: 30}}, node.storage.History.ListCheckedRanges())
	require.ErrorIs(t, backfiller.FillGaps(t.Context(), true), errNoPeers)
	require.Equal(t, []interval.Range{{First: 16, Last: 30}}, node.storage.History.ListCheckedRanges())

	network.addPeer(c, 1, 30)
	require.NoError(t, backfiller.FillGaps(t.Context(), true))
	require.Empty(t, newGenesisState.proveOutcomes(t, backfiller.history))
	require.Equal(t, []interval.Range{{First: 1, Last: 30}}, node.storage.History.ListCheckedRanges())
}

func TestArchiveCopiesTheVersion1BlocksOfAnArchiveWithAGap(t *testing.T) {
	network := newTestNetwork(t)
	c, newGenesisState := buildUpgradedChain(t)
	source := network.addArchive(c, interval.Range{First: 1, Last: 7}, interval.Range{First: 10, Last: 30}).storage.History
	require.NoError(t, source.ConfirmOutcomes([]interval.Range{{First: 12, Last: 15}}, nil))
	successor := network.addArchive(c, interval.Range{First: 21, Last: 30})
	network.recordSpans(source.DeriveSpanRecord([]interval.Range{{First: 1, Last: 7}}))
	backfiller := NewBackfiller(successor.client, successor.storage.History, 1<<30)
	require.ErrorIs(t, backfiller.FillGaps(t.Context(), true), errNoPeers)
	newGenesisState.proveOutcomes(t, backfiller.history)
	require.Equal(t, source.ListRanges(), successor.storage.History.ListRanges())
	require.Equal(t, []interval.Range{{First: 1, Last: 3}, {First: 12, Last: 30}}, successor.storage.History.ListCheckedRanges())
}

// The digests of the chain judge the replay too, since this node's own release may be the faulty one.
func TestReplayOnAFaultyReleaseConfirmsNoWrongOutcome(t *testing.T) {
	c, newGenesisState := buildUpgradedChain(t)
	node := newTestNetwork(t).addPeer(c, 1, 30)
	faulty := genesisSource(func() *execution.State {
		state, table := newGenesisState(), ledger.DefaultRuleTable()
		rules := table[chain.Rules1]
		rules.Pay = func(*ledger.Overlay, chain.Payment) chain.Outcome { return chain.Accepted }
		table[chain.Rules1] = rules
		state.SetRuleTable(table)
		return state
	})
	require.Equal(t, []interval.Range{{First: 1, Last: 15}}, faulty.proveOutcomes(t, node.storage.History))
	require.Equal(t, []interval.Range{{First: 1, Last: 15}}, node.storage.History.ListUncheckedRanges())
	stored, err := node.storage.History.ReadBlock(10)
	require.NoError(t, err)
	require.Equal(t, []chain.Outcome{chain.InsufficientFunds}, stored.Outcomes)
}

func TestArchiveWithAGapChecksItsOutcomesWithItsPeersBlocks(t *testing.T) {
	network := newTestNetwork(t)
	c, newGenesisState := buildUpgradedChain(t)
	misexecuted, _ := buildUpgradedChain(t)
	misexecuted.blocks[10].Outcomes[0] = chain.Accepted
	network.addPeer(c, 1, 30)
	archive, reader := network.addPeer(misexecuted, 5, 30), NewRemoteHistory(network.addPeer(c, 21, 30).client)
	_, err := reader.ReadBlock(t.Context(), 10)
	require.ErrorIs(t, err, storage.ErrUnchecked)
	report, _ := reader.client.FindNonceUse(t.Context(), listHeightsUpTo(interval.All.Last), c.blocks[10].Transfers[0].NonceKey())
	require.Nil(t, report.Use)

	backfiller := NewBackfiller(archive.client, archive.storage.History, 1<<30)
	require.NoError(t, backfiller.FillGaps(t.Context(), true))
	require.Empty(t, newGenesisState.proveOutcomes(t, backfiller.history))
	block, err := NewRemoteHistory(reader.client).ReadBlock(t.Context(), 10)
	require.NoError(t, err)
	require.Equal(t, []chain.Outcome{chain.InsufficientFunds}, block.Outcomes)
}
