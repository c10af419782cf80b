package recovery

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
)

// forkChain returns a view of the same disks whose chain leaves that of n above commonHeight, and ends at lastHeight.
// Its blocks take their epoch and time from template, and use the same nonces as those of n.
func (n *testNetwork) forkChain(commonHeight, lastHeight uint64, template chain.Header) *testNetwork {
	fork := new(*n)
	fork.blocks, fork.states = slices.Clone(n.blocks[:commonHeight+1]), slices.Clone(n.states[:commonHeight+1])
	for height := commonHeight + 1; height <= lastHeight; height++ {
		state, rival := fork.states[height-1].Clone(), fork.buildBlock(height, 2)
		header := chain.Header{Proposer: 1, Epoch: template.Epoch, TimeMs: template.TimeMs, SnapshotHash: rival.SnapshotHash}
		var block *chain.Block
		if template.Epoch > state.Epoch {
			var changes []chain.RosterChange
			for _, validator := range n.genesis.Validators {
				changes = append(changes, chain.RosterChange{Kind: chain.Survive, RequestHeight: commonHeight, Validator: validator})
			}
			block, _ = state.Build(nil, header, changes, nil)
		} else {
			block, _ = state.Build(nil, header, nil, rival.Transfers)
		}
		executed, err := state.Apply(block)
		require.NoError(n.t, err)
		fork.blocks, fork.states = append(fork.blocks, executed), append(fork.states, state)
	}
	return fork
}

// requireConflict requires that a forced recovery lists one branch for each of holders, and changes no disk.
func (n *testNetwork) requireConflict(expected Conflict, holders ...string) {
	n.t.Helper()
	listDiskHeads := func() []nodeHead { return listHeads(n.surveyNodes(), nil) }
	before := listDiskHeads()
	_, err := n.buildPlan(true)
	var refusal *BranchError
	require.ErrorAs(n.t, err, &refusal)
	require.Equal(n.t, expected, refusal.Conflict, refusal.Error())
	var listed []string
	for _, branch := range refusal.Branches {
		listed = append(listed, branch.Holders[0])
		require.ErrorContains(n.t, err, branch.Head.BlockID.String())
	}
	require.ElementsMatch(n.t, holders, listed)
	require.Equal(n.t, before, listDiskHeads())
}

func (n *testNetwork) keepBranchOf(index int) { n.keepID = n.surveyNodes()[index].BlockID }

// n0 has block 5 of the restored network, and n6 a rival chain from height 5 on.
func TestOperatorChoosesBetweenAnyTwoChains(t *testing.T) {
	for name, test := range map[string]struct {
		rival        chain.Header
		rivalHeight  uint64
		gapHeights   []int
		lacksIDLists bool
	}{
		"same epoch":                       {rivalHeight: 37},
		"same epoch and height":            {rivalHeight: 5},
		"same epoch across a gap":          {rivalHeight: 37, gapHeights: []int{5, 6}},
		"no ID lists":                      {rivalHeight: 37, gapHeights: []int{5, 6}, lacksIDLists: true},
		"later epoch":                      {rival: chain.Header{Epoch: 9}, rivalHeight: 7},
		"later epoch with one block":       {rival: chain.Header{Epoch: 9}, rivalHeight: 5},
		"pruned later epoch that ran last": {rival: chain.Header{Epoch: 9, TimeMs: math.MaxInt64}, rivalHeight: 37, gapHeights: []int{5, 6}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, keptIndex := range []int{0, 6} {
				for drainedCount := range 2 {
					n := newTestNetwork(t, 5)
					rival := n.forkChain(4, test.rivalHeight, test.rival)
					rival.lacksIDLists = test.lacksIDLists
					n.runNode(0, 5)
					rival.runNode(6, test.rivalHeight)
					for _, height := range test.gapHeights {
						rival.damageBlock("n6", "history", height)
					}
					n.drainedCount = drainedCount
					n.requireConflict(map[bool]Conflict{true: ConflictFork, false: ConflictUnproven}[!test.lacksIDLists], "n0", "n6")

					kept := n.surveyNodes()[keptIndex]
					n.keepID = kept.BlockID
					plan := n.recoverChain(false)
					require.Equal(t, kept.BlockID, plan.blocks[len(plan.blocks)-1].Parent)
					n.requireEpoch(test.rival.Epoch+1, kept.Height+1, plan.Survivors...)
					require.False(t, n.recoverChain(false).StartsEpoch, "the same command can be repeated")
				}
			}
		})
	}
}

func TestOperatorChoosesBetweenDrainedNodesIfEveryMemberIsBehind(t *testing.T) {
	for _, memberHeight := range []uint64{0, 3} {
		n := newTestNetwork(t, 6)
		n.runNode(0, memberHeight)
		n.runNode(5, 6)
		n.forkChain(4, 9, chain.Header{Epoch: 1}).runNode(6, 9)
		n.drainedCount = 2
		n.requireConflict(ConflictFork, "n5", "n6")
		n.keepBranchOf(5)
		n.recoverChain(false)
		n.requireEpoch(2, 7, "n0")
	}
}

func TestInterruptedEpochAndTheChainThatItsMembersResumedAreTwoBranches(t *testing.T) {
	n := newTestNetwork(t, 9)
	for index := range 6 {
		n.runNode(index, 5)
	}
	interrupted, err := n.buildPlan(true)
	require.NoError(t, err)
	require.NoError(t, interrupted.Apply(t.Context(), n, "n0"))
	for _, validator := range n.genesis.Validators[1:6] {
		require.NoError(t, n.AcceptBlocks(t.Context(), validator.Name, n.listBlocks(9)))
	}
	n.requireConflict(ConflictFork, "n0", "n1")
	n.keepBranchOf(1)
	require.Equal(t, []string{"n0"}, n.recoverChain(false).Forked)
	n.requireEpoch(2, 10, "n1", "n2", "n3", "n4", "n5")
}

// Without a new epoch, nothing would keep the other branch from running.
func TestKeepStartsAnEpochAlthoughItsQuorumIsIntact(t *testing.T) {
	n := newTestNetwork(t, 6)
	for index := range 6 {
		n.runNode(index, 6)
	}
	n.forkChain(4, 6, chain.Header{}).runNode(6, 6)
	n.keepBranchOf(0)
	require.True(t, n.recoverChain(false).StartsEpoch)
}

func TestRivalBlocksAboveAGapAreABranch(t *testing.T) {
	n := newTestNetwork(t, 8)
	n.runNode(0, 4)
	for index, holder := range map[int]*testNetwork{1: n, 2: n.forkChain(5, 9, chain.Header{})} {
		holder.runNode(index, uint64(len(holder.blocks)-1))
		holder.damageBlock(n.genesis.Validators[index].Name, "log", 4)
		holder.damageBlock(n.genesis.Validators[index].Name, "history", 4)
	}
	n.requireConflict(ConflictFork, "n1", "n2")
	n.keepID = n.blocks[5].ID
	n.requireConflict(ConflictKeepAmbiguous, "n1", "n2")
	n.keepID = chain.Hash{1}
	n.requireConflict(ConflictKeepUnknown, "n1", "n2")
	n.keepID = n.blocks[8].ID
	n.recoverChain(false)
	n.requireEpoch(1, 9, "n0", "n1", "n2")
}

func TestKeptBranchOfADrainedNodeNeedsADiskThatCanTakeIt(t *testing.T) {
	n := newTestNetwork(t, 5)
	for index := range 6 {
		n.runNode(index, 5)
	}
	n.forkChain(4, 6, chain.Header{}).runNode(6, 6)
	n.drainedCount = 1
	n.keepBranchOf(6)
	_, err := n.buildPlan(false)
	require.ErrorIs(t, err, errNoTarget)
	n.files["n3"] = vfs.NewMemory()
	n.requireEpoch(1, 7, n.recoverChain(false).Survivors...)
}

func TestPrunedDiskProvesAHeadThatIsFarBehind(t *testing.T) {
	n := newTestNetwork(t, maxSurvivorLag+27)
	n.runNode(0, 5)
	n.runNode(1, maxSurvivorLag+27)
	n.useStore(1, func(opened *store.Store) error { return opened.History.QuarantineFrom(1) })
	require.Contains(t, n.recoverChain(false).Rejoining, "n0")
}
