package roster_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/platform/knownissue"
)

// An entry is kept for four depths, and one cycle takes two. So the name needs at most three entries.
func TestNodeThatKeepsReturningWithANewKeyReusesItsSlots(t *testing.T) {
	const depth, maxSlotCount = 8, 8
	var validators []chain.Validator
	for id := range chain.ValidatorID(6) {
		validators = append(validators, chain.Validator{ID: id + 1, Name: id.String(), Site: "site0"})
	}
	members, wiped, height := roster.New(depth, validators, 1), validators[3], uint64(0)
	applyChange := func(kind chain.ChangeKind) {
		var applied []chain.RosterChange
		members, applied = members.Apply(height+1, []chain.RosterChange{{Kind: kind, RequestHeight: height, Validator: wiped}})
		require.Len(t, applied, 1)
		height += depth
	}
	for range 12 {
		applyChange(chain.Evict)
		wiped.ID += 100
		applyChange(chain.Join)
	}
	var violation error
	if members.SlotCount() > maxSlotCount {
		violation = fmt.Errorf("6 validators have %d slots after 12 returns, expected at most %d", members.SlotCount(), maxSlotCount)
	}
	knownissue.ExpectFailure(t, "roster-slot-leak", violation)
}
