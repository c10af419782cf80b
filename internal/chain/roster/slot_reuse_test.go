package roster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

// An entry is kept for four depths, and one cycle takes two. So the name needs at most three entries.
func TestNodeThatKeepsReturningWithANewKeyReusesItsSlots(t *testing.T) {
	require.LessOrEqual(t, countSlotsAfterReturns(t, chain.Format1), 8)
}

// The table is part of the state hashes that earlier releases have stored.
func TestFormat0KeepsItsAllocationOfSlots(t *testing.T) {
	require.Equal(t, 14, countSlotsAfterReturns(t, chain.Format0))
}

// countSlotsAfterReturns evicts one of six validators 12 times, and lets it return at once with a new key.
func countSlotsAfterReturns(t *testing.T, format chain.FormatVersion) int {
	const depth = 8
	var validators []chain.Validator
	for id := range chain.ValidatorID(6) {
		validators = append(validators, chain.Validator{ID: id + 1, Name: id.String(), Site: "site0"})
	}
	members, wiped, height := roster.New(depth, validators, 1), validators[3], uint64(0)
	applyChange := func(kind chain.ChangeKind) {
		var applied []chain.RosterChange
		members, applied = members.ApplyUnder(format, chain.Rules2, height+1, []chain.RosterChange{{Kind: kind, RequestHeight: height, Validator: wiped}})
		require.Len(t, applied, 1)
		height += depth
	}
	for range 12 {
		applyChange(chain.Evict)
		wiped.ID += 100
		applyChange(chain.Join)
	}
	return members.SlotCount()
}
