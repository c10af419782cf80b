package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// version1Height is the length of a version1Chain. Its snapshots are at heights 12, 24 and 36, and no
// block commits to the last.
const version1Height = 37

// version1Chain is a chain of release 1, with one transfer in each block. One of them is an overdraft,
// which further ones may follow in its block.
type version1Chain struct {
	network         *testNetwork
	overdraftHeight uint64
	// blocks and states are by height.
	blocks []chain.ExecutedBlock
	states []*execution.State
}

func buildVersion1Chain(network *testNetwork, overdraftHeight uint64, furtherOverdrafts ...chain.Payment) *version1Chain {
	c := &version1Chain{network, overdraftHeight, make([]chain.ExecutedBlock, 1), []*execution.State{execution.NewState(network.genesis, network.accounts)}}
	for height := uint64(1); height <= version1Height; height++ {
		state := c.states[height-1].Clone()
		header := chain.Header{Rules: chain.Rules1, Height: height, Parent: state.BlockID, Digest: state.GetExpectedDigest(height)}
		if snapshotHeight, isCarrier := network.genesis.Parameters.GetCommittedSnapshot(height); isCarrier {
			header.SnapshotHash = c.states[snapshotHeight].ComputeCommitment(chain.Rules1)
		}
		payment := chain.Payment{From: 1, To: 2, Amount: 1, Nonce: height - 1}
		payments := []chain.Payment{payment}
		if height == overdraftHeight {
			payments[0].Amount = 2 * openingBalance
			payments = append(payments, furtherOverdrafts...)
		}
		var transfers []chain.Transfer
		for _, payment := range payments {
			transfers = append(transfers, network.signer.Sign(payment))
		}
		executed, err := state.Apply(chain.NewBlock(header, nil, transfers))
		require.NoError(network.t, err)
		c.blocks, c.states = append(c.blocks, executed), append(c.states, state)
	}
	return c
}

// secondOverdraft gives a block two wrong outcomes, which undoing it cannot correct.
var secondOverdraft = chain.Payment{From: 3, To: 2, Amount: 2 * openingBalance}

// executeFaulty returns the state at height of a release that accepts an overdraft, and credits it.
func (c *version1Chain) executeFaulty(height uint64) *execution.State {
	state, table := c.states[c.overdraftHeight-1].Clone(), ledger.DefaultRuleTable()
	rules := table[chain.Rules1]
	rules.Pay = func(accounts *ledger.Overlay, payment chain.Payment) chain.Outcome {
		accounts.MoveFunds(payment.From, payment.To, min(payment.Amount, accounts.GetBalance(payment.From)))
		return chain.Accepted
	}
	table[chain.Rules1] = rules
	state.SetRuleTable(table)
	for _, block := range c.blocks[c.overdraftHeight : height+1] {
		_, err := state.Apply(block.Block)
		require.NoError(c.network.t, err)
	}
	return state
}

// storeChain gives node the history from firstHeight on. The node has accepted the overdraft. If that
// is less than Depth blocks before the end, it has not diverged yet, and its later snapshot is wrong too.
func (c *version1Chain) storeChain(node *testNode, firstHeight uint64) {
	t, parameters := c.network.t, c.network.genesis.Parameters
	require.NoError(t, store.Use(node.config.DataDirectory, store.Options{}, func(opened *store.Store) error {
		for _, block := range c.blocks[1:] {
			require.NoError(t, opened.Log.CommitAccepted([]*chain.Block{block.Block}, 0))
			if block.Height == c.overdraftHeight {
				block.Outcomes = slices.Repeat([]chain.Outcome{chain.Accepted}, len(block.Outcomes))
			}
			if block.Height >= firstHeight {
				require.NoError(t, opened.History.Append(block))
			}
			if state := c.states[block.Height]; parameters.IsSnapshotHeight(block.Height) {
				if block.Height >= c.overdraftHeight && c.overdraftHeight+parameters.Depth > version1Height {
					state = c.executeFaulty(block.Height)
				}
				require.NoError(t, opened.SaveSnapshot(snapshot.NewManifest(state.Height, state.BlockID, state.Encode()), state.Encode()))
			}
		}
		return nil
	}))
}

// expectAnswers checks the first answer that node gives about each transfer and block from firstHeight on.
func (c *version1Chain) expectAnswers(node *testNode, firstHeight uint64) {
	t := c.network.t
	t.Helper()
	if c.overdraftHeight >= firstHeight {
		node.expectResult(c.blocks[c.overdraftHeight].Transfers[0].Payment, client.StatusRejected, c.overdraftHeight)
	}
	for _, expected := range c.blocks[firstHeight:] {
		node.expectResult(expected.Transfers[0].Payment, c.getStatus(expected.Height), expected.Height)
		var block chain.ExecutedBlock
		node.waitForStatus("it serves the block", func(client.Status) bool {
			var err error
			block, err = node.node.ReadBlock(t.Context(), expected.Height)
			return err == nil
		})
		require.Equal(t, expected.Outcomes, block.Outcomes, "height %d", expected.Height)
	}
	account, err := node.api.GetAccount(t.Context(), 2)
	require.NoError(t, err)
	require.Equal(t, c.states[version1Height].Ledger.GetBalance(2), account.Balance)
}

func (c *version1Chain) getStatus(height uint64) string {
	if height == c.overdraftHeight {
		return client.StatusRejected
	}
	return client.StatusAccepted
}

// The node is alone, so no peer can tell it the right answer.
func TestWrongResultsOfRelease1AreCorrectedBeforeTheyAreServed(t *testing.T) {
	for name, test := range map[string]struct{ overdraftHeight, firstHeight uint64 }{
		"below every snapshot":           {5, 1},
		"in the last block":              {version1Height, 1},
		"with a wrong snapshot":          {35, 1},
		"pruned, below every snapshot":   {8, 3},
		"pruned, above a snapshot":       {15, 3},
		"pruned, with a wrong snapshot":  {35, 3},
		"pruned, and in the lowest held": {13, 13},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t, 1)
			node, c := network.nodes[0], buildVersion1Chain(network, test.overdraftHeight)
			c.storeChain(node, test.firstHeight)
			for range 2 {
				node.start()
				c.expectAnswers(node, test.firstHeight)
				network.stopNodes(node)
			}
		})
	}
}

// No state below the wrong block is left on the faulty node, so it cannot execute that block again.
func TestWrongOutcomeBelowEverySnapshotOfAPrunedNodeIsLeftToPeers(t *testing.T) {
	const overdraftHeight = 8
	for _, hasArchive := range []bool{false, true} {
		t.Run(fmt.Sprint("archive=", hasArchive), func(t *testing.T) {
			network := newTestNetwork(t, 2)
			faulty, other, c := network.nodes[0], network.nodes[1], buildVersion1Chain(network, overdraftHeight, secondOverdraft)
			faulty.config.DisableBackfill, other.config.Archive = true, hasArchive
			c.storeChain(faulty, 3)
			c.storeChain(other, map[bool]uint64{false: 3, true: 1}[hasArchive])
			network.startNodes(faulty, other)
			if hasArchive {
				c.expectAnswers(faulty, 1)
				return
			}
			c.expectAnswers(faulty, overdraftHeight+1)
			_, err := faulty.node.ReadBlock(t.Context(), overdraftHeight)
			require.ErrorIs(t, err, api.ErrUnavailable)
			_, err = faulty.node.FindNonceUse(t.Context(), c.blocks[overdraftHeight].Transfers[0].NonceKey())
			require.ErrorIs(t, err, api.ErrUnavailable)
		})
	}
}

// No block touches the two accounts, so only the hash of the next snapshot reveals the fault.
func TestWrongSnapshotIsCorrectedAfterARollback(t *testing.T) {
	network := startTestNetwork(t, 4)
	faulty, healthy := network.nodes[0], network.nodes[1]
	faulty.node.currentDriver.Load().runner.inspect(func(e *engine.Engine, _ time.Duration) {
		e.GetState().Ledger.Apply([]chain.Transfer{{Payment: chain.Payment{From: 50, To: 51, Amount: 1}}})
	})
	healthy.startLoad()
	faulty.waitForStatus("it diverges, with a wrong snapshot", func(status client.Status) bool {
		return status.Health == client.HealthDiverged && status.SnapshotHeight > 0
	})
	network.stopNodes(faulty)
	network.startNodes(faulty)
	account, err := faulty.api.GetAccount(t.Context(), 51)
	require.NoError(t, err)
	require.EqualValues(t, openingBalance, account.Balance)
}
