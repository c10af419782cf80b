package execution

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
)

// A proof must never cover a wrong outcome. Without wrong outcomes above it, only a roster change prevents one.
func TestRewinderProvesExactlyTheRightOutcomes(t *testing.T) {
	genesisState := newTestState(t)
	rapid.Check(t, func(t *rapid.T) {
		state, blocks := genesisState.Clone(), []chain.ExecutedBlock(nil)
		changesRoster := map[uint64]bool{}
		for height := range rapid.Uint64Range(1, 80).Draw(t, "blockCount") {
			var changes []chain.RosterChange
			if rapid.IntRange(0, 9).Draw(t, "join") == 9 {
				changes = append(changes, chain.RosterChange{Kind: chain.Join, RequestHeight: height, Validator: chain.Validator{ID: chain.ValidatorID(height + 2), Name: "n1", Site: "site0"}})
			}
			transfers := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) chain.Transfer {
				account := rapid.Uint32Range(0, 3)
				return chain.Transfer{Payment: chain.Payment{
					From: account.Draw(t, "from"), To: account.Draw(t, "to"), Amount: rapid.Uint64Range(0, 60).Draw(t, "amount"), Nonce: rapid.Uint64Range(0, 200).Draw(t, "nonce"),
				}}
			}), 1, 4).Draw(t, "transfers")
			members := state.Roster
			executed, err := state.Apply(chain.NewBlock(buildHeader(state), changes, transfers))
			require.NoError(t, err)
			blocks, changesRoster[executed.Height] = append(blocks, executed), state.Roster != members
		}
		wrongHeight, rewinder := rapid.Uint64Range(0, state.Height).Draw(t, "wrongHeight"), state.NewRewinder()
		for _, block := range slices.Backward(blocks) {
			if block.Height == wrongHeight {
				block.Outcomes[0] = block.Outcomes[0]%chain.NonceExpired + 1
			}
			if isProven := rewinder.UndoBlock(block); block.Height >= wrongHeight {
				require.Equal(t, block.Height != wrongHeight && !changesRoster[block.Height], isProven, "height %d", block.Height)
			}
		}
	})
}
