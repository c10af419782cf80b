package execution

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
)

func buildTransfer(from uint32, amount, nonce uint64) chain.Transfer {
	return chain.Transfer{Payment: chain.Payment{From: from, To: 3, Amount: amount, Nonce: nonce}}
}

// buildRuleTable returns the default rules with caps that a few transfers reach.
func buildRuleTable(maxAccountGaps, maxSharedGaps int) ledger.RuleTable {
	table := ledger.DefaultRuleTable()
	for version, rules := range table {
		rules.MaxAccountGaps, rules.MaxSharedGaps = maxAccountGaps, maxSharedGaps
		table[version] = rules
	}
	return table
}

// The reference for each block of a random tree is a state that has committed all its ancestors.
func TestSpeculativeExecutionEqualsCommittedExecution(t *testing.T) {
	type node struct {
		parent    *node
		result    *Result
		reference *State
	}
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		state := newTestState(t)
		state.SetRuleTable(buildRuleTable(7, 3+int(seed%20)))
		nodes := []*node{{reference: state.Clone()}}
		for step := range uint64(120) {
			parent := nodes[max(0, len(nodes)-1-random.IntN(12)/10)]
			transfers := make([]chain.Transfer, random.IntN(12))
			for i := range transfers {
				transfers[i].Payment = chain.Payment{From: random.Uint32N(4), To: random.Uint32N(4), Amount: random.Uint64N(50), Nonce: step + random.Uint64N(30)}
			}
			block := chain.NewBlock(buildHeader(parent.reference), nil, transfers)
			if step >= 2*seed || parent.reference.Rules != chain.Rules1 {
				block, _ = state.Build(parent.result, chain.Header{}, nil, transfers)
			}
			result, err := state.Execute(parent.result, block)
			require.NoError(t, err, "seed %d", seed)
			child := &node{parent, result, parent.reference.Clone()}
			executed, err := child.reference.Apply(block)
			require.NoError(t, err, "seed %d", seed)
			require.Equal(t, executed.Outcomes, result.Outcomes)
			require.NoError(t, result.CheckOutcomes())
			require.Equal(t, child.reference.GetDigest(block.Height), result.Digest)
			for _, transfer := range transfers {
				require.Equal(t, child.reference.GetNonceState(nil, transfer.NonceKey()), state.GetNonceState(result, transfer.NonceKey()))
			}
			nodes = append(nodes, child)
			if random.Uint64N(4) >= seed%4 { // Some seeds never commit.
				continue
			}
			findAncestor := func(descendant *node) *node {
				for descendant.reference.Height > state.Height+1 {
					descendant = descendant.parent
				}
				return descendant
			}
			winner := findAncestor(child)
			nodes = slices.DeleteFunc(nodes, func(other *node) bool { return findAncestor(other) != winner })
			state.Commit(winner.result)
			require.Equal(t, winner.reference.Encode(), state.Encode())
		}
	}
}

func TestWrongLedgerIsAMismatchAtItsOwnHeight(t *testing.T) {
	correct, faulty, table := newTestState(t), newTestState(t), ledger.DefaultRuleTable()
	rules := table[chain.Rules2]
	rules.Pay = func(*ledger.Overlay, chain.Payment) chain.Outcome { return chain.Accepted }
	table[chain.Rules2] = rules
	faulty.SetRuleTable(table)
	for _, amount := range []uint64{1, 101} { // A wrong effect, then a wrong outcome.
		block, _ := faulty.Build(nil, chain.Header{}, nil, []chain.Transfer{buildTransfer(0, amount, 0)})
		_, expected := correct.Build(nil, chain.Header{}, nil, block.Transfers)
		_, err := correct.Execute(nil, block)
		require.Equal(t, &MismatchError{Height: 1, Claimed: block.Digest, Computed: expected.Digest}, err)
	}
	block, _ := correct.Build(nil, chain.Header{}, nil, []chain.Transfer{buildTransfer(0, 101, 0)})
	header := block.Header
	header.OutcomesHash = chain.HashOutcomes([]chain.Outcome{chain.Accepted})
	_, err := correct.Execute(nil, chain.NewBlock(header, nil, block.Transfers))
	_, isMismatch := errors.AsType[*MismatchError](err)
	require.True(t, isMismatch, "got %v", err)
}

func TestBuildOrdersByNonceAndOmitsWhatCannotExecute(t *testing.T) {
	state := newTestState(t)
	state.SetRuleTable(buildRuleTable(10, 0))
	_, parent := state.Build(nil, chain.Header{}, nil, []chain.Transfer{buildTransfer(1, 0, 1), buildTransfer(1, 0, 3), buildTransfer(1, 0, 5), buildTransfer(1, 0, 7)})
	unknownAccount, used, waiting, loser := buildTransfer(4, 0, 0), buildTransfer(1, 0, 1), buildTransfer(1, 0, 9), buildTransfer(0, 9, 0)
	stale := chain.RosterChange{Kind: chain.Evict, Validator: chain.Validator{ID: 9, Name: "n9", Site: "site0"}}
	block, result := state.Build(parent, chain.Header{}, []chain.RosterChange{stale}, []chain.Transfer{
		buildTransfer(0, 1, 1), buildTransfer(2, 1, 0), buildTransfer(0, 2, 0), unknownAccount, used, waiting, loser,
	})
	require.Equal(t, []chain.Transfer{buildTransfer(0, 2, 0), buildTransfer(2, 1, 0), buildTransfer(0, 1, 1)}, block.Transfers)
	require.Equal(t, []chain.Outcome{chain.Accepted, chain.InsufficientFunds, chain.Accepted}, result.Outcomes)
	require.Empty(t, block.Changes)
	require.Equal(t, ledger.NonceWaiting, state.GetNonceState(result, waiting.NonceKey()))

	block, _ = state.Build(result, chain.Header{}, nil, []chain.Transfer{waiting, buildTransfer(1, 0, 8)})
	require.Equal(t, []chain.Transfer{buildTransfer(1, 0, 8), waiting}, block.Transfers)
}

func TestVersionNeverFallsAndNeverSkips(t *testing.T) {
	state := newTestState(t)
	block, result := state.Build(nil, chain.Header{}, nil, nil)
	require.Equal(t, chain.Rules2, block.Rules)
	for _, version := range []chain.RuleVersion{chain.Rules1, chain.Rules2 + 1} {
		_, err := state.Execute(result, chain.NewBlock(chain.Header{Rules: version, Height: 2, Parent: block.ID, Digest: state.BlockID}, nil, nil))
		require.ErrorContains(t, err, "expected 2")
	}
}

func TestAbandonedBranchCannotBeExtended(t *testing.T) {
	state := newTestState(t)
	_, winner := state.Build(nil, chain.Header{Proposer: 1}, nil, nil)
	_, loser := state.Build(nil, chain.Header{Proposer: 2}, nil, nil)
	_, child := state.Build(loser, chain.Header{}, nil, nil)
	grandchild, _ := state.Build(child, chain.Header{}, nil, nil)
	state.Commit(winner)
	_, err := state.Execute(child, grandchild)
	require.ErrorContains(t, err, "does not extend")
	require.Panics(t, func() { state.Commit(child) })
}

func TestResultKeepsNoCommittedAncestorAlive(t *testing.T) {
	state := newTestState(t)
	block, parent := state.Build(nil, chain.Header{}, nil, []chain.Transfer{buildTransfer(0, 1, 0)})
	_, child := state.Build(parent, chain.Header{}, nil, nil)
	_, grandchild := state.Build(child, chain.Header{}, nil, nil)
	weakBlock, weakOverlay, weakLink := weak.Make(block), weak.Make(parent.overlay), weak.Make(parent.link)
	state.Commit(parent)
	state.Commit(child)
	runtime.GC()
	require.True(t, weakBlock.Value() == nil && weakOverlay.Value() == nil && weakLink.Value() == nil)
	runtime.KeepAlive(grandchild)
}
