package recovery

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

const (
	testDirectory = "/data"
	testNodeCount = 7
)

// testNetwork implements Disks in memory. Every disk begins wiped.
type testNetwork struct {
	t        *testing.T
	genesis  *chain.Genesis
	accounts chain.Accounts
	signer   *keys.Signer
	// blocks and states are indexed by height.
	blocks []chain.ExecutedBlock
	states []*execution.State
	files  map[string]*vfs.Memory
	// diskMutex stands in for the lock that a host holds on a stopped node.
	diskMutex *sync.Mutex

	// announcedEpoch is in the network's settings, and recordedEpoch in every node's lineage.Record.
	announcedEpoch, recordedEpoch uint32
	// keepID is Options.Keep, and the last drainedCount nodes have drained.
	keepID       chain.Hash
	drainedCount int
	// lacksIDLists keeps runNode from storing them.
	lacksIDLists bool
}

func newTestNetwork(t *testing.T, lastHeight int) *testNetwork {
	n := &testNetwork{t: t, diskMutex: &sync.Mutex{}, accounts: keys.Seed{1}.BuildAccounts(2, func(uint32) uint64 { return 1000 }), files: map[string]*vfs.Memory{}}
	parameters := chain.DefaultParameters()
	parameters.Depth, parameters.SnapshotInterval = 4, 10
	var validators []chain.Validator
	for index := range testNodeCount {
		validators = append(validators, chain.Validator{ID: chain.ValidatorID(index + 1), Name: fmt.Sprint("n", index), Site: "site0"})
		n.files[validators[index].Name] = vfs.NewMemory()
	}
	var err error
	n.genesis, err = chain.NewGenesis(parameters, n.accounts, validators)
	require.NoError(n.t, err)
	n.signer = keys.NewSigner(keys.Seed{1}, n.genesis.Hash)
	n.blocks, n.states = make([]chain.ExecutedBlock, 1), []*execution.State{execution.NewState(n.genesis, n.accounts)}
	for height := range uint64(lastHeight) {
		state := n.states[height].Clone()
		executed, err := state.Apply(n.buildBlock(height+1, 1))
		require.NoError(n.t, err)
		n.blocks, n.states = append(n.blocks, executed), append(n.states, state)
	}
	return n
}

// buildBlock returns a valid child of the chain's block below height. The chain's own has amount 1.
func (n *testNetwork) buildBlock(height, amount uint64) *chain.Block {
	return n.buildBlockWith(height, n.signer.Sign(chain.Payment{To: 1, Amount: amount, Nonce: height}))
}

func (n *testNetwork) buildBlockWith(height uint64, transfer chain.Transfer) *chain.Block {
	header := chain.Header{Proposer: 1}
	if snapshotHeight, ok := n.genesis.Parameters.GetCommittedSnapshot(height); ok {
		header.SnapshotHash = n.states[snapshotHeight].ComputeCommitment(chain.Rules2)
	}
	block, _ := n.states[height-1].Build(nil, header, nil, []chain.Transfer{transfer})
	return block
}

func (n *testNetwork) useStore(index int, use func(*store.Store) error) {
	validator := n.genesis.Validators[index]
	require.NoError(n.t, store.Use(testDirectory, store.Options{Files: n.files[validator.Name], InitialID: validator.ID}, use))
}

// runNode gives a disk its genesis key and the chain up to height, as its node would have stored it.
func (n *testNetwork) runNode(index int, height uint64) {
	n.useStore(index, func(opened *store.Store) error {
		for _, block := range n.blocks[1 : height+1] {
			require.NoError(n.t, errors.Join(opened.Log.CommitAccepted([]*chain.Block{block.Block}, block.Height), opened.History.Append(block)))
			if n.genesis.Parameters.IsSnapshotHeight(block.Height) {
				ids := append(n.states[block.Height-1].Ancestry.ListOpenIDs(), block.ID)
				if !n.lacksIDLists {
					require.NoError(n.t, opened.History.StoreIDList(n.states[block.Height].Ancestry.GetSpan(block.Height), ids))
				}
				data := n.states[block.Height].Encode()
				require.NoError(n.t, opened.SaveSnapshot(snapshot.NewManifest(block.Height, block.ID, data), data))
			}
		}
		return nil
	})
}

func (n *testNetwork) addRecord(index int, kind chain.RecordKind, ballot uint32, block *chain.Block) {
	n.useStore(index, func(opened *store.Store) error {
		return opened.Log.Commit([]chain.Record{
			{Kind: chain.BlockRecord, Height: block.Height, BlockID: block.ID, Block: block},
			{Kind: kind, Height: block.Height, BlockID: block.ID, Ballot: ballot},
		})
	})
}

func (n *testNetwork) useDisk(name string, use func(*Disk) error) error {
	n.diskMutex.Lock()
	defer n.diskMutex.Unlock()
	return store.Use(testDirectory, store.Options{Files: n.files[name], Archive: true, RepairLog: true}, func(opened *store.Store) error {
		disk, err := LoadDisk(opened, n.genesis)
		if err != nil {
			return err
		}
		return use(disk)
	})
}

func (n *testNetwork) TakeSurvey(_ context.Context, name string) (survey Survey, err error) {
	err = n.useDisk(name, func(disk *Disk) error { survey, err = disk.TakeSurvey(); return err })
	return survey, err
}

func (n *testNetwork) ListBlocks(_ context.Context, name string, head ancestry.Head, fromHeight uint64) (blocks [][]byte, err error) {
	err = n.useDisk(name, func(disk *Disk) error { blocks, err = disk.ListBlocks(head, fromHeight); return err })
	return blocks, err
}

func (n *testNetwork) ExportPart(_ context.Context, name string, head ancestry.Head, fromHeight uint64) (part Export, err error) {
	err = n.useDisk(name, func(disk *Disk) error { part, err = disk.ExportPart(head, fromHeight); return err })
	return part, err
}

func (n *testNetwork) ImportPart(_ context.Context, name string, part Export) error {
	return n.useDisk(name, func(disk *Disk) error { return importPart(disk.store, part) })
}

func (n *testNetwork) GetLockedBlock(_ context.Context, name string, id chain.Hash) (block []byte, err error) {
	err = n.useDisk(name, func(disk *Disk) error { block, err = disk.GetLockedBlock(id); return err })
	return block, err
}

func (n *testNetwork) ListRecentBlocks(_ context.Context, name string, fromHeight uint64) (blocks [][]byte, err error) {
	err = n.useDisk(name, func(disk *Disk) error { blocks, err = disk.ListRecentBlocks(fromHeight); return err })
	return blocks, err
}

func (n *testNetwork) ComputeTip(_ context.Context, name string, request TipRequest) (tip Tip, err error) {
	err = n.useDisk(name, func(disk *Disk) error { tip, err = disk.ComputeTip(n.accounts, request); return err })
	return tip, err
}

func (n *testNetwork) AcceptBlocks(_ context.Context, name string, blocks []*chain.Block) error {
	return n.useDisk(name, func(disk *Disk) error { return disk.AcceptBlocks(blocks) })
}

func (n *testNetwork) surveyNodes() (nodes []Node) {
	for _, validator := range n.genesis.Validators {
		survey, err := n.TakeSurvey(n.t.Context(), validator.Name)
		require.NoError(n.t, err)
		survey.KnownEpoch = max(survey.KnownEpoch, n.recordedEpoch)
		nodes = append(nodes, Node{Name: validator.Name, Site: validator.Site, Survey: survey})
	}
	return nodes
}

func (n *testNetwork) ProveAncestors(_ context.Context, name string, request ProofRequest) (proof Proof, err error) {
	err = n.useDisk(name, func(disk *Disk) error { proof = disk.ProveAncestors(request); return nil })
	return proof, err
}

// surveyBranch is recoverer.surveyBranch. Its clock makes the numbers of epochs consecutive.
func (n *testNetwork) surveyBranch() (input PlanInput, err error) {
	input.AnnouncedEpoch, input.Now = n.announcedEpoch, time.UnixMilli(1)
	for hasCopied := true; hasCopied && err == nil; {
		nodes := n.surveyNodes()
		input.Nodes, input.Drained = nodes[:testNodeCount-n.drainedCount], nodes[testNodeCount-n.drainedCount:]
		if input.Branch, err = findBranch(n.t.Context(), n, input.Nodes, input.Drained, ancestry.Head{BlockID: n.keepID}); err == nil {
			hasCopied, err = completeBranch(n.t.Context(), n, input.Branch, input.Nodes, input.Drained)
		}
	}
	return input, err
}

func (n *testNetwork) buildPlan(force bool) (*Plan, error) {
	input, err := n.surveyBranch()
	if input.Force = force; err != nil {
		return nil, err
	}
	return BuildPlan(n.t.Context(), n, n.genesis.Parameters, input)
}

func (n *testNetwork) recoverChain(force bool) *Plan {
	plan, err := n.buildPlan(force)
	require.NoError(n.t, err)
	for _, name := range plan.Survivors {
		require.NoError(n.t, plan.Apply(n.t.Context(), n, name))
	}
	return plan
}

// restoreNode loads a disk into the real engine, and returns its state and the blocks that it executed.
func (n *testNetwork) restoreNode(name string) (state *execution.State, executed []*chain.Block) {
	require.NoError(n.t, n.useDisk(name, func(disk *Disk) (err error) {
		if state = n.states[0].Clone(); disk.base.Height > 0 {
			state, err = disk.decodeSnapshot(disk.base.Height)
			require.NoError(n.t, err)
		}
		self := chain.Validator{ID: disk.store.GetIdentity(), Name: name, Site: "site0"}
		restored := engine.New(engine.Config{Genesis: n.genesis, Self: self, Random: rand.New(rand.NewPCG(1, 1))}, state)
		if disk.base.Height > 0 {
			restored.ConfirmSnapshot(disk.base.Height, state.ComputeCommitments())
		}
		err = disk.store.Log.Replay(func(record chain.Record) error {
			output, err := restored.Restore(record)
			if err != nil {
				return err
			}
			for _, block := range output.Executed {
				executed = append(executed, block.Block)
			}
			for _, snapshot := range output.Snapshots {
				restored.ConfirmSnapshot(snapshot.Height, snapshot.ComputeCommitments())
			}
			return nil
		})
		state = restored.GetState()
		return err
	}))
	return state, executed
}

// requireEpoch checks that the named nodes agree on a head, and are its roster.
func (n *testNetwork) requireEpoch(epoch uint32, height uint64, names ...string) {
	n.t.Helper()
	first, _ := n.restoreNode(names[0])
	for _, name := range names {
		state, _ := n.restoreNode(name)
		var members []string
		for _, member := range state.Roster.ListMembers(height + 1) {
			members = append(members, member.Name)
		}
		if state.Epoch != epoch || state.Height != height || state.BlockID != first.BlockID || !slices.Equal(members, names) {
			n.t.Fatalf("%s has epoch %d, height %d and roster %v; expected %d, %d and %v", name, state.Epoch, state.Height, members, epoch, height, names)
		}
	}
}

func TestLongestChainIsExtendedByTheHighestLocks(t *testing.T) {
	n := newTestNetwork(t, 16)
	n.runNode(0, 12)
	n.runNode(1, 13)
	n.runNode(2, 8)
	lockedRival := n.buildBlock(15, 2)
	n.addRecord(0, chain.LockRecord, 5, n.buildBlock(13, 3)) // Below the longest chain's head.
	n.addRecord(1, chain.LockRecord, 0, n.blocks[14].Block)
	n.addRecord(1, chain.LockRecord, 1, n.blocks[15].Block)
	n.addRecord(1, chain.LockRecord, 0, n.blocks[16].Block) // On the branch that loses.
	n.addRecord(1, chain.VoteRecord, 9, n.buildBlock(15, 4))
	n.addRecord(0, chain.VoteRecord, 6, n.blocks[13].Block) // A log holds the ancestors of each block.
	n.addRecord(0, chain.VoteRecord, 0, n.blocks[14].Block)
	n.addRecord(0, chain.LockRecord, 2, lockedRival)

	plan := n.recoverChain(false)
	if plan.Source != "n1" || plan.LockedBlockCount != 2 || plan.IntactCount != 3 || len(plan.Rejoining) != 4 {
		t.Fatalf("plan is %+v", plan)
	}
	n.requireEpoch(1, 16, "n0", "n1", "n2")
	if _, executed := n.restoreNode("n2"); executed[14].ID != lockedRival.ID {
		t.Fatalf("height 15 has block %s, expected the highest lock %s", executed[14].ID, lockedRival.ID)
	}
	if plan := n.recoverChain(false); plan.StartsEpoch {
		t.Fatalf("a repeated recovery started another epoch: %+v", plan)
	}
	n.requireEpoch(1, 16, "n0", "n1", "n2")
}

// The engine diverges unless the epoch's first block carries the right digest and snapshot hash.
func TestEpochCanStartAtAnyHeight(t *testing.T) {
	for height := uint64(1); height <= 29; height++ {
		n := newTestNetwork(t, int(height)+1)
		n.runNode(3, height)
		n.addRecord(3, chain.LockRecord, 0, n.blocks[height+1].Block)
		n.recoverChain(false)
		n.requireEpoch(1, height+2, "n3")
	}
}

func TestIntactQuorumStartsNoEpochUnlessForced(t *testing.T) {
	n := newTestNetwork(t, 6)
	for index := range 5 {
		n.runNode(index, 5)
	}
	n.addRecord(0, chain.LockRecord, 0, n.blocks[6].Block)
	n.recoverChain(false)
	if state, _ := n.restoreNode("n0"); state.Epoch != 0 || state.Height != 5 {
		t.Fatalf("n0 has epoch %d and height %d, expected no change", state.Epoch, state.Height)
	}
	n.recoverChain(true)
	n.requireEpoch(1, 7, "n0", "n1", "n2", "n3", "n4")
}

func TestStaleAndForkedNodesAreLeftOut(t *testing.T) {
	n := newTestNetwork(t, maxSurvivorLag+10)
	n.runNode(0, maxSurvivorLag+10)
	n.runNode(1, 9)
	n.runNode(2, 10)
	n.runNode(3, 20)
	n.addRecord(3, chain.AcceptRecord, 0, n.buildBlock(21, 2))
	n.requireConflict(ConflictFork, "n0", "n3")
	n.keepBranchOf(0)
	plan := n.recoverChain(false)
	if !slices.Equal(plan.Forked, []string{"n3"}) || plan.Rejoining[0] != "n1" {
		t.Fatalf("plan is %+v, expected n3 forked and n1 rejoining", plan)
	}
	n.requireEpoch(1, maxSurvivorLag+11, "n0", "n2")
}

func TestHistoryReplacesALostLog(t *testing.T) {
	n := newTestNetwork(t, 17)
	n.runNode(0, 17)
	entries, err := n.files["n0"].ListFiles(testDirectory + "/log")
	require.NoError(n.t, errors.Join(err, n.files["n0"].Remove(testDirectory+"/log/"+entries[0].Name)))
	n.recoverChain(false)
	n.requireEpoch(1, 18, "n0")
}

func TestEpochOnAnUnreadableDiskIsSuperseded(t *testing.T) {
	// With 5 disks, the second attempt finds a quorum of the old epoch.
	for _, diskCount := range []int{3, 5} {
		n := newTestNetwork(t, 5)
		for index := range diskCount {
			n.runNode(index, 5)
		}
		interrupted, err := n.buildPlan(true)
		require.NoError(n.t, errors.Join(err, interrupted.Apply(t.Context(), n, "n0")))
		n.announcedEpoch = interrupted.Epoch

		unreadable := n.files["n0"]
		n.files["n0"] = vfs.NewMemory()
		survivors := n.recoverChain(false).Survivors
		n.requireEpoch(2, 6, survivors...)

		n.files["n0"], n.announcedEpoch = unreadable, 2
		n.requireConflict(ConflictFork, "n0", "n1")
		n.keepBranchOf(1)
		if plan := n.recoverChain(false); plan.StartsEpoch || !slices.Equal(plan.Forked, []string{"n0"}) {
			t.Fatalf("plan is %+v after the disk returned, expected n0 forked and no new epoch", plan)
		}
	}
}

func TestEpochThatWasOnlyAnnouncedIsSuperseded(t *testing.T) {
	n := newTestNetwork(t, 5)
	for index := range 5 {
		n.runNode(index, 5)
	}
	n.recordedEpoch = 1
	n.requireEpoch(2, 6, n.recoverChain(false).Survivors...)
}

func TestWipedNetworkIsRefused(t *testing.T) {
	if _, err := newTestNetwork(t, 0).buildPlan(false); !errors.Is(err, ErrNoSurvivors) {
		t.Fatalf("error is %v, expected %v", err, ErrNoSurvivors)
	}
}

func TestRecoveryFinishesAfterACrashAtEveryOperation(t *testing.T) {
	for operationCount, hasCrashed := 0, true; hasCrashed; operationCount++ {
		n, random := newTestNetwork(t, 13), rand.New(rand.NewPCG(uint64(operationCount), 0))
		n.runNode(0, 9)
		n.runNode(1, 12)
		n.runNode(2, 11)
		n.addRecord(1, chain.LockRecord, 0, n.blocks[13].Block)
		plan, err := n.buildPlan(false)
		require.NoError(n.t, err)
		remaining := operationCount
		for _, name := range plan.Survivors {
			n.files[name].SetFault(func(vfs.Operation, string) error {
				if remaining--; remaining < 0 {
					return errors.New("injected crash")
				}
				return nil
			})
			hasCrashed = plan.Apply(t.Context(), n, name) != nil
			n.files[name] = n.files[name].CutPower(random, 0.5)
		}
		n.recoverChain(false)
		n.requireEpoch(1, 14, "n0", "n1", "n2")
	}
}

// listBlocks returns the chain up to lastHeight.
func (n *testNetwork) listBlocks(lastHeight uint64) (blocks []*chain.Block) {
	for _, executed := range n.blocks[1 : lastHeight+1] {
		blocks = append(blocks, executed.Block)
	}
	return blocks
}

func TestForcedRecoveryStartsFromTheGenesisIfEveryKeyWasReplacedAtHeight0(t *testing.T) {
	n := newTestNetwork(t, 1)
	input, err := n.surveyBranch()
	require.NoError(t, err)
	input.Force, input.Drained = true, []Node{{Name: "n0", Survey: Survey{StoredHeight: 1}}}
	_, err = BuildPlan(t.Context(), n, n.genesis.Parameters, input)
	require.ErrorIs(t, err, ErrNoSurvivors)

	plan := n.recoverChain(true)
	require.Len(t, plan.Survivors, testNodeCount)
	state, _ := n.restoreNode("n0")
	require.Equal(t, uint64(1), state.Height)
	require.Equal(t, uint32(1), state.Epoch)
}
