package node

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// storedChain is a chain that a test writes to data directories. Its slices are indexed by height.
type storedChain struct {
	network *testNetwork
	blocks  []chain.ExecutedBlock
	states  []*execution.State
}

// buildStoredChain returns the same empty blocks at each call.
func buildStoredChain(network *testNetwork, height int) *storedChain {
	c := &storedChain{network, make([]chain.ExecutedBlock, 1), []*execution.State{execution.NewState(network.genesis, network.accounts)}}
	for range height {
		c.appendBlock(0)
	}
	return c
}

// appendBlock begins epoch with the genesis validators at survivorIndexes, if there are any.
func (c *storedChain) appendBlock(epoch uint32, survivorIndexes ...int) *storedChain {
	state, validators := c.states[len(c.states)-1].Clone(), c.network.genesis.Validators
	header := chain.Header{Epoch: epoch, Proposer: validators[0].ID}
	if snapshotHeight, isCarrier := c.network.genesis.Parameters.GetCommittedSnapshot(state.Height + 1); isCarrier {
		header.SnapshotHash = c.states[snapshotHeight].ComputeCommitment(chain.Rules2)
	}
	var changes []chain.RosterChange
	for _, index := range survivorIndexes {
		changes = append(changes, chain.RosterChange{Kind: chain.Survive, RequestHeight: state.Height, Validator: validators[index]})
	}
	block, _ := state.Build(nil, header, changes, nil)
	executed, err := state.Apply(block)
	require.NoError(c.network.t, err)
	c.blocks, c.states = append(c.blocks, executed), append(c.states, state)
	return c
}

func (c *storedChain) writeLog(node *testNode, firstHeight int) {
	require.NoError(c.network.t, store.Use(node.config.DataDirectory, store.Options{}, func(opened *store.Store) error {
		for _, block := range c.blocks[firstHeight:] {
			require.NoError(c.network.t, opened.Log.CommitAccepted([]*chain.Block{block.Block}, 0))
		}
		return nil
	}))
}

// waitForVerdict returns the node's first health other than catching_up.
func (n *testNode) waitForVerdict() string {
	return n.waitForStatus("it has a verdict", func(status client.Status) bool { return status.Health != client.HealthCatchingUp }).Health
}

func TestDivergenceLastsUntilALaterEpochKeepsTheChain(t *testing.T) {
	network := newTestNetwork(t, 2)
	survivor, dropped := network.nodes[0], network.nodes[1]
	buildStoredChain(network, 3).appendBlock(1, 0).writeLog(survivor, 1)
	buildStoredChain(network, 6).writeLog(dropped, 1)
	network.startNodes(survivor)
	survivor.waitForStatus("it knows where epoch 1 began", func(client.Status) bool { return survivor.node.epochs.GetRecord().Starts.IsComplete(1) })
	dropped.start()
	dropped.waitForStatus("it diverges", func(status client.Status) bool { return status.Health == client.HealthDiverged })
	network.stopNodes(survivor, dropped)

	dropped.start()
	require.Equal(t, client.HealthDiverged, dropped.waitForVerdict())
	require.EqualValues(t, 6, dropped.node.GetStatus().AcceptedHeight)
	require.ErrorContains(t, dropped.node.checkChainIsServable(), "has diverged")
	network.stopNodes(dropped)

	buildStoredChain(network, 6).appendBlock(2, 1).writeLog(dropped, 7)
	network.startNodes(dropped)
	require.Nil(t, lineage.ReadVerdict(dropped.config.DataDirectory))
}

func TestOlderOfTwoEpochsWithDisjointRostersDiverges(t *testing.T) {
	network := newTestNetwork(t, 2)
	older, newer := network.nodes[0], network.nodes[1]
	buildStoredChain(network, 3).appendBlock(1, 0).writeLog(older, 1)
	buildStoredChain(network, 3).appendBlock(2, 1).writeLog(newer, 1)
	network.startNodes(older)
	newer.start()
	older.waitForStatus("it diverges", func(status client.Status) bool { return status.Health == client.HealthDiverged })
	newer.waitForHeight(newer.node.GetStatus().AcceptedHeight + 1)
}

func TestLogThatContradictsTheHistoryIsADivergence(t *testing.T) {
	network := newTestNetwork(t, 1)
	node := network.nodes[0]
	buildStoredChain(network, 3).appendBlock(1, 0).writeLog(node, 1)
	require.NoError(t, store.Use(node.config.DataDirectory, store.Options{}, func(opened *store.Store) error {
		return opened.History.Append(buildStoredChain(network, 4).blocks[4])
	}))
	node.start()
	require.Equal(t, client.HealthDiverged, node.waitForVerdict())
}

func TestQuorumOfAnEndedEpochDoesNotServe(t *testing.T) {
	network := newTestNetwork(t, 1)
	node := network.nodes[0]
	buildStoredChain(network, 3).writeLog(node, 1)
	epochs, err := lineage.Open(vfs.OS{}, nodeconfig.FormatMarkDirectory(node.config.GenesisDirectory, node.config.Name), node.config.Name, network.genesis.Hash)
	require.NoError(t, err)
	require.NoError(t, epochs.RecordEpoch(1, lineage.Starts{{Epoch: 1, Height: 4}}))
	node.start()
	status := node.waitForStatus("it serves or fails to sync", func(status client.Status) bool {
		return status.Health == client.HealthServing || node.node.health.syncError.Load() != nil && strings.Contains(status.Reason, "epoch")
	})
	require.Contains(t, status.Reason, "recovered into epoch 1")
	require.False(t, status.Voting)
	require.ErrorContains(t, node.node.checkChainIsServable(), "has not reached epoch 1")
}

func TestReturningDiskLosesAKeyThatWasReplaced(t *testing.T) {
	network := startTestNetwork(t, 4)
	network.nodes[0].startLoad()
	node := network.nodes[3]
	stopOnceRecorded := func() string {
		status := node.waitForStatus("it records its key", func(status client.Status) bool {
			return node.node.epochs.GetRecord().MemberKey.String() == status.ValidatorID
		})
		network.stopNodes(node)
		return status.ValidatorID
	}
	oldKey, offlineDirectory := stopOnceRecorded(), node.config.DataDirectory+".offline"
	require.NoError(t, os.CopyFS(offlineDirectory, os.DirFS(node.config.DataDirectory)))
	require.NoError(t, store.DeleteFiles(vfs.OS{}, node.config.DataDirectory))
	network.startNodes(node)
	stopOnceRecorded()
	network.stopNodes(network.nodes...)

	require.NoError(t, os.RemoveAll(node.config.DataDirectory))
	require.NoError(t, os.Rename(offlineDirectory, node.config.DataDirectory))
	node.start()
	require.NotEqual(t, oldKey, node.node.GetStatus().ValidatorID)
}

// No block carries the hash of the snapshot at height 36 yet, and the chain needs the faulty node's vote.
func TestPrunedNodeReplacesTheLastOfSeveralWrongSnapshots(t *testing.T) {
	network := newTestNetwork(t, 2)
	archive, faulty, c := network.nodes[0], network.nodes[1], buildStoredChain(network, 37)
	archive.config.Archive = true
	for _, node := range network.nodes {
		c.writeLog(node, 1)
		require.NoError(t, store.Use(node.config.DataDirectory, store.Options{}, func(opened *store.Store) error {
			for _, block := range c.blocks[1:] {
				if node == archive || block.Height >= 10 {
					require.NoError(t, opened.History.Append(block))
				}
				if state := c.states[block.Height].Clone(); network.genesis.Parameters.IsSnapshotHeight(block.Height) {
					if node == faulty {
						state.Ledger.Apply([]chain.Transfer{{Payment: chain.Payment{From: 50, To: 51, Amount: 1}}})
					}
					require.NoError(t, opened.SaveSnapshot(snapshot.NewManifest(state.Height, state.BlockID, state.Encode()), state.Encode()))
				}
			}
			return nil
		}))
	}
	network.startNodes(archive, faulty)
	var account client.Account
	faulty.waitForStatus("it serves the account", func(client.Status) bool {
		var err error
		account, err = faulty.api.GetAccount(t.Context(), 51)
		return err == nil
	})
	require.EqualValues(t, openingBalance, account.Balance)
}
