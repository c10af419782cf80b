package ledger

import (
	"math"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

// The balances are set directly, as a faulty rule would, so their sum may exceed 64 bits.
func TestSupplyIsTheSumOfTheBalances(t *testing.T) {
	const accountCount = 5
	rapid.Check(t, func(t *rapid.T) {
		ledger := newEmptyLedger(accountCount)
		for range rapid.IntRange(1, 20).Draw(t, "commits") {
			overlay := ledger.NewOverlay(nil, DefaultRuleTable()[chain.Rules2], 1)
			overlay.SetBalance(rapid.Uint32Range(0, accountCount-1).Draw(t, "account"), math.MaxUint64>>rapid.IntRange(0, 64).Draw(t, "shift"))
			ledger.Commit(overlay)
			expected := new(big.Int)
			for index := range uint32(accountCount) {
				expected.Add(expected, new(big.Int).SetUint64(ledger.GetBalance(index)))
			}
			require.Equal(t, expected.String(), ledger.Clone().GetSupply().String())
			if reader := wire.NewReader(ledger.AppendEncoded(nil)); expected.IsUint64() {
				require.Equal(t, expected.String(), Read(&reader, accountCount).GetSupply().String())
			}
		}
	})
}
