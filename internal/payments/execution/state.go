// Package execution is the replicated state machine: the ledger and the roster at one accepted
// height, and the digests with which validators compare their results.
//
// Execute and Build compute the Result of a block on top of uncommitted ancestors, and Commit
// advances the State. Executing the same blocks always gives the same digests and commitments.
//
// A State and its Results are not safe for concurrent use; Clone gives a copy of the committed
// state that another goroutine may own.
package execution

import (
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/activation"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/payments/ledger"
)

// State is the result of executing every block up to Height.
type State struct {
	Height  uint64
	BlockID chain.Hash
	Epoch   uint32
	// Rules is the version of the block at Height.
	Rules  chain.RuleVersion
	Ledger *ledger.Ledger
	Roster *roster.Roster
	// Schedule says which version the next block has.
	Schedule *activation.Schedule

	genesis   *chain.Genesis
	ruleTable ledger.RuleTable
	// digests holds the digests of the last Depth heights, indexed by height modulo Depth.
	digests []chain.Hash
}

// NewState returns the state at height 0.
func NewState(genesis *chain.Genesis, accounts chain.Accounts) *State {
	depth := genesis.Parameters.Depth
	return &State{
		BlockID: genesis.Hash, Rules: chain.Rules1, Ledger: ledger.New(accounts), Roster: roster.New(depth, genesis.Validators, 1),
		Schedule: activation.GetInitial(), genesis: genesis, ruleTable: ledger.DefaultRuleTable(), digests: slices.Repeat([]chain.Hash{genesis.Hash}, int(depth)),
	}
}

// SetRuleTable replaces this release's ledger rules, in s and its later clones.
func (s *State) SetRuleTable(table ledger.RuleTable) { s.ruleTable = table }

// GetDigest returns the digest after executing height, which is one of the last Depth heights.
func (s *State) GetDigest(height uint64) chain.Hash { return s.digests[height%uint64(len(s.digests))] }

// GetExpectedDigest returns the Digest of a version-1 block at one of the next Depth heights.
func (s *State) GetExpectedDigest(blockHeight uint64) chain.Hash { return s.GetDigest(blockHeight) }

// CheckAccounts checks that transfers name only accounts that exist.
func (s *State) CheckAccounts(transfers []chain.Transfer) error {
	for i := range transfers {
		if account := max(transfers[i].From, transfers[i].To); int(account) >= s.genesis.AccountCount {
			return fmt.Errorf("transfer %d names account %d, but there are %d accounts", i, account, s.genesis.AccountCount)
		}
	}
	return nil
}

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
	s.Height, s.BlockID, s.Epoch, s.Rules = result.Height, result.ID, result.Epoch, result.Rules
	s.Roster, s.Schedule = result.Roster, result.Schedule
	s.digests[s.Height%uint64(len(s.digests))] = result.Digest
	result.overlay, result.link.parent = nil, nil
}

// Clone returns a copy that shares nothing mutable with s.
func (s *State) Clone() *State {
	clone := *s
	clone.Ledger, clone.digests = s.Ledger.Clone(), slices.Clone(s.digests)
	return &clone
}
