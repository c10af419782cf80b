package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// drawTransfers returns runs and single nonces in three words at each end of the 64-bit range.
func drawTransfers(random *rand.Rand, accountCount uint32) (transfers []chain.Transfer) {
	for range random.IntN(12) {
		from, nonce := random.Uint32N(accountCount), random.Uint64N(192)
		if random.IntN(8) == 0 {
			nonce = maxNonce - []uint64{nonce, nonce % 4}[random.IntN(2)]
		}
		for offset := range []uint64{1, 1, 3, 70}[random.IntN(4)] {
			transfers = append(transfers, buildTransfer(from, random.Uint32N(accountCount), random.Uint64N(30), nonce+offset))
		}
	}
	return transfers
}

func TestOverlaysOnUncommittedAncestorsMatchModel(t *testing.T) {
	const accountCount = 3
	for seed := range uint64(25) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected := model{maxAccountGaps: 1 + random.IntN(12), maxTotalGaps: 1 + random.IntN(30), version: chain.Rules1}
		for range accountCount {
			expected.accounts = append(expected.accounts, &modelAccount{balance: 100, usedNonces: map[uint64]bool{}})
		}
		ledger := buildLedger(100, 100, 100)
		uncommitted := []*Overlay{nil}
		for range 10 {
			if random.IntN(3) == 0 {
				expected.version = chain.Rules2
			}
			rules, block := DefaultRuleTable()[expected.version], drawTransfers(random, accountCount)
			rules.MaxAccountGaps, rules.MaxSharedGaps = expected.maxAccountGaps, expected.maxTotalGaps
			overlay := ledger.NewOverlay(uncommitted[len(uncommitted)-1], rules, len(block))
			for index, outcome := range overlay.ApplyAll(block) {
				require.Equal(t, expected.applyPayment(block[index].Payment), outcome, "seed %d: %+v", seed, block[index].Payment)
			}
			for uncommitted = append(uncommitted, overlay); len(uncommitted) > 1 && random.IntN(2) == 0; uncommitted = uncommitted[1:] {
				ledger.Commit(uncommitted[1])
				uncommitted[1] = nil
			}
		}
		for _, overlay := range uncommitted[1:] {
			ledger.Commit(overlay)
		}
		decoded, err := decodeLedger(ledger.AppendEncoded(nil), accountCount)
		require.NoError(t, err)
		require.Equal(t, decoded.ranges.gapCounts.counts, ledger.ranges.gapCounts.counts)
		for index, account := range expected.accounts {
			require.Equal(t, account.balance, ledger.GetBalance(uint32(index)))
			for offset := range uint64(600) {
				key := chain.NonceKey{Account: uint32(index), Nonce: offset - 300}
				require.Equal(t, account.getNonceState(key.Nonce), ledger.GetNonceState(key), "seed %d: %+v", seed, key)
			}
		}
	}
}
