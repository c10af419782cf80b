package execution

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
)

// A proof must never cover a wrong outcome. Only a block with two of them, or one below it, may lack a proof.
func TestRewinderProvesExactlyTheRightOutcomes(t *testing.T) {
	var validators []chain.Validator
	for index := range 12 {
		validators = append(validators, chain.Validator{ID: chain.ValidatorID(index + 1), Name: fmt.Sprint("v", index), Site: "site0"})
	}
	t.Run("1 validator", func(t *testing.T) { checkRewinderProofs(t, newTestState(t)) })
	t.Run("12 validators", func(t *testing.T) { checkRewinderProofs(t, newTestState(t, validators...)) })
}

func checkRewinderProofs(t *testing.T, genesisState *State) {
	rapid.Check(t, func(t *rapid.T) {
		state, blocks := genesisState.Clone(), []chain.ExecutedBlock(nil)
		for height := range rapid.Uint64Range(1, 80).Draw(t, "blockCount") {
			var changes []chain.RosterChange
			if rapid.IntRange(0, 9).Draw(t, "join") == 9 {
				name := rapid.SampledFrom([]string{"n1", fmt.Sprint("n", height+2)}).Draw(t, "name")
				changes = append(changes, chain.RosterChange{Kind: chain.Join, RequestHeight: height, Validator: chain.Validator{ID: chain.ValidatorID(height + 1000), Name: name, Site: "site0"}})
			}
			if rapid.IntRange(0, 9).Draw(t, "departure") == 9 {
				kind, member := rapid.SampledFrom([]chain.ChangeKind{chain.Leave, chain.Evict}).Draw(t, "kind"), rapid.SampledFrom(state.Roster.ListMembers(height+1)).Draw(t, "member")
				changes = append(changes, chain.RosterChange{Kind: kind, RequestHeight: height, Validator: member})
			}
			transfers := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) chain.Transfer {
				account := rapid.Uint32Range(0, 3)
				return chain.Transfer{Payment: chain.Payment{
					From: account.Draw(t, "from"), To: account.Draw(t, "to"), Amount: rapid.Uint64Range(0, 60).Draw(t, "amount"), Nonce: rapid.Uint64Range(0, 200).Draw(t, "nonce"),
				}}
			}), 1, 4).Draw(t, "transfers")
			executed, err := state.Apply(chain.NewBlock(buildHeader(state), changes, transfers))
			require.NoError(t, err)
			blocks = append(blocks, executed)
		}
		wrongHeight, wrongCount := rapid.Uint64Range(0, state.Height).Draw(t, "wrongHeight"), rapid.IntRange(1, 2).Draw(t, "wrongCount")
		rewinder, isProvable := state.NewRewinder(func(height uint64) []chain.RosterChange { return blocks[height-1].Changes }), true
		for _, block := range slices.Backward(blocks) {
			expected := slices.Clone(block.Outcomes)
			if block.Height == wrongHeight {
				for index, outcome := range expected[:min(wrongCount, len(expected))] {
					block.Outcomes[index], isProvable = outcome%chain.NonceExpired+1, index == 0
				}
			}
			outcomes, isProven := rewinder.UndoBlock(block)
			if isProvable || isProven {
				require.True(t, isProven, "height %d", block.Height)
				require.Equal(t, expected, outcomes, "height %d", block.Height)
			}
		}
	})
}
