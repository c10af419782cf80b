// Package execution is the replicated state machine: the ledger, the keys, the roster, the archive set and the
// ancestry at one accepted height, and the digests with which validators compare their results.
//
// Execute and Build compute the Result of a block on top of uncommitted ancestors, and Commit
// advances the State. Executing the same blocks always gives the same digests and commitments.
//
// A State and its Results are not safe for concurrent use; Freeze and Clone give a copy of the
// committed state that another goroutine may own.
package execution

import (
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/activation"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/chain/archiveset"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/payments/ledger"
)

// State is the result of executing every block up to Height.
type State struct {
	Height  uint64
	BlockID chain.Hash
	Epoch   uint32
	// Format and Rules are the versions of the block at Height.
	Format chain.FormatVersion
	Rules  chain.RuleVersion
	// Ledger is nil in the result of Freeze, which has Frozen instead.
	Ledger *ledger.Ledger
	Frozen *ledger.Snapshot
	// Keys has the opened accounts and the replaced keys. It is empty under chain.Format0.
	Keys   *keytable.Table
	Roster *roster.Roster
	// Schedule says which version the next block has.
	Schedule *activation.Schedule
	// Archives is empty under chain.Format0.
	Archives *archiveset.Set
	// Ancestry commits to the IDs of the blocks up to Height. Its base is the last chain.Format0 block, or the genesis.
	Ancestry *ancestry.Accumulator

	genesis     *chain.Genesis
	ruleTable   ledger.RuleTable
	buildFormat chain.FormatVersion
	observer    Observer
	// digests holds the digests of the last Depth heights, indexed by height modulo Depth.
	digests []chain.Hash
	// blockBytes is the size of the blocks above the last snapshot below Height. It is 0 under chain.Format0.
	blockBytes uint64
}

// NewState returns the state at height 0.
func NewState(genesis *chain.Genesis, accounts chain.Accounts) *State {
	state, depth := newEmptyState(genesis), genesis.Parameters.Depth
	state.BlockID, state.Ledger, state.Roster = genesis.Hash, ledger.New(accounts), roster.New(depth, genesis.Validators, 1)
	state.digests = slices.Repeat([]chain.Hash{genesis.Hash}, int(depth))
	state.Ancestry = state.newAccumulator(0, genesis.Hash, 0)
	return state
}

// newAccumulator returns the ancestry after a chain.Format0 block, which knows no other block.
func (s *State) newAccumulator(height uint64, blockID chain.Hash, epoch uint32) *ancestry.Accumulator {
	return ancestry.New(ancestry.GetSpanLength(s.genesis.Parameters), ancestry.Head{Height: height, BlockID: blockID, Epoch: epoch})
}

// newEmptyState sets the fields that the oldest snapshot format lacks.
func newEmptyState(genesis *chain.Genesis) *State {
	return &State{
		Rules: chain.Rules1, Schedule: activation.GetInitial(), Archives: &archiveset.Set{}, Keys: keytable.New(genesis),
		genesis: genesis, ruleTable: ledger.DefaultRuleTable(), buildFormat: chain.CurrentFormat,
	}
}

// SetRuleTable replaces this release's ledger rules, in s and its later clones.
func (s *State) SetRuleTable(table ledger.RuleTable) { s.ruleTable = table }

// SetBuildFormat replaces chain.CurrentFormat as the format of the blocks that Build returns, in s and its
// later clones. Tests and the simulator use it to create the chains that a migration starts from.
func (s *State) SetBuildFormat(format chain.FormatVersion) { s.buildFormat = format }

// GetDigest returns the digest after executing height, which is one of the last Depth heights.
func (s *State) GetDigest(height uint64) chain.Hash { return s.digests[height%uint64(len(s.digests))] }

// GetExpectedDigest returns the Digest of a version-1 block at one of the next Depth heights.
func (s *State) GetExpectedDigest(blockHeight uint64) chain.Hash { return s.GetDigest(blockHeight) }

// Apply executes and commits the accepted block at Height+1. After an error the state is unchanged.
func (s *State) Apply(block *chain.Block) (chain.ExecutedBlock, error) {
	result, err := s.Execute(nil, block)
	if err != nil {
		return chain.ExecutedBlock{}, err
	}
	s.Commit(result)
	return result.ExecutedBlock, nil
}

// Commit makes result, which must be that of a child of BlockID, part of the state. Results of its
// descendants stay valid, and those of its rivals and their descendants do not.
func (s *State) Commit(result *Result) {
	if result.Parent != s.BlockID || result.overlay == nil {
		panic(fmt.Sprintf("execution: block %d is committed already, or does not extend block %d (%s)", result.Height, s.Height, s.BlockID))
	}
	s.Ledger.Commit(result.overlay)
	s.Keys.Commit(&result.keys)
	if s.IsSnapshotDue() {
		s.blockBytes = 0
	}
	if result.Format >= chain.Format1 {
		s.blockBytes += uint64(len(result.Bytes()))
	}
	s.Height, s.BlockID, s.Epoch, s.Format, s.Rules = result.Height, result.ID, result.Epoch, result.Format, result.Rules
	s.Roster, s.Schedule, s.Archives, s.Ancestry = result.Roster, result.Schedule, result.Archives, result.Ancestry
	s.digests[s.Height%uint64(len(s.digests))] = result.Digest
	result.overlay, result.link.parent = nil, nil
}

// IsSnapshotDue reports whether validators take a snapshot of s.
func (s *State) IsSnapshotDue() bool {
	return s.genesis.Parameters.IsSnapshotDue(s.Height, s.blockBytes)
}

// Clone returns a copy that shares nothing mutable with s, and is not frozen. It copies every account.
func (s *State) Clone() *State {
	clone := *s
	clone.observer = nil
	if clone.digests, clone.Keys = slices.Clone(s.digests), s.Keys.Clone(); s.Frozen != nil {
		clone.Ledger, clone.Frozen = s.Frozen.Restore(), nil
	} else {
		clone.Ledger = s.Ledger.Clone()
	}
	return &clone
}

// Freeze returns a copy that can only be hashed, encoded and cloned. It copies no account.
func (s *State) Freeze() *State {
	frozen := *s
	frozen.observer = nil
	frozen.Ledger, frozen.Frozen, frozen.digests = nil, s.Ledger.TakeSnapshot(), slices.Clone(s.digests)
	frozen.Keys = s.Keys.Freeze()
	return &frozen
}
