package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// requireGaps compares the ranges of ledger with those that follow from usedNonces.
func requireGaps(t *testing.T, ledger *Ledger, usedNonces map[uint32][]uint64) {
	t.Helper()
	var expected []nonceRange
	for account := range uint32(len(ledger.accounts)) {
		var next uint64
		for _, nonce := range slices.Sorted(slices.Values(usedNonces[account])) {
			if nonce > next {
				expected = append(expected, nonceRange{account: account, first: next, last: nonce - 1})
			}
			next = nonce + 1
		}
	}
	require.True(t, slices.Equal(expected, slices.Collect(ledger.ranges.freezeRanges()().iterateFrom(nonceRange{}))))
	require.Equal(t, len(expected), ledger.ranges.totals.all)
}

// Some nonces are never sent, so accounts reach each limit of the cache, and later use nonces in gaps that were written back.
func TestRecentNoncesAreWrittenBackAtEachLimit(t *testing.T) {
	for name, test := range map[string]struct {
		accountCount, transferCount, lateCount int
		stride                                 uint64
	}{
		"accounts":             {2 * maxRecentAccounts, 8 * maxRecentAccounts, 4 * maxRecentAccounts, 2},
		"words":                {64, 2 * maxRecentWords, 20_000, 70},
		"words of one account": {1, 3 * maxAccountWords, 2000, 70},
		"long runs":            {1, 40 * maxMovedRun, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			random, ledger := rand.New(rand.NewPCG(1, 1)), buildLedger(make([]uint64, test.accountCount)...)
			var keys []chain.NonceKey
			for index := range test.transferCount {
				if random.IntN(2*maxMovedRun) > 0 {
					keys = append(keys, chain.NonceKey{Account: uint32(index % test.accountCount), Nonce: uint64(index/test.accountCount) * test.stride})
					other := max(len(keys)-1-random.IntN(1+test.lateCount), 0)
					keys[other], keys[len(keys)-1] = keys[len(keys)-1], keys[other]
				}
			}
			usedNonces, hasWrittenBack := map[uint32][]uint64{}, false
			for part := range slices.Chunk(keys, len(keys)/3) {
				for block := range slices.Chunk(part, 1000) {
					for _, key := range block {
						if ledger.GetNonceState(key) != NonceUnused {
							t.Fatalf("%+v is not unused", key)
						}
						usedNonces[key.Account] = append(usedNonces[key.Account], key.Nonce)
					}
					ledger.useNonces(block...)
					require.LessOrEqual(t, len(ledger.ranges.recent.accounts), maxRecentAccounts)
					require.LessOrEqual(t, ledger.ranges.recent.wordCount, maxRecentWords)
					hasWrittenBack = hasWrittenBack || ledger.ranges.ranges.chunks.Len() > 0
				}
				requireGaps(t, ledger, usedNonces)
			}
			require.True(t, hasWrittenBack)
			require.False(t, slices.ContainsFunc(keys, func(key chain.NonceKey) bool { return ledger.GetNonceState(key) != NonceUsed }))
		})
	}
}

func TestReadingANonceAllocatesNothing(t *testing.T) {
	ledger, rules := buildLedger(0), DefaultRuleTable()[chain.Rules2]
	ledger.useNonces(chain.NonceKey{Nonce: 5})
	parent := ledger.NewOverlay(nil, rules, 1)
	parent.Apply(chain.Payment{Nonce: 9})
	require.Zero(t, testing.AllocsPerRun(10, func() {
		ledger.HasGapMargin(parent, rules, 0, 1, 1)
		ledger.GetNextNonceState(parent, rules, chain.NonceKey{Nonce: 2})
		ledger.GetNonceState(chain.NonceKey{Nonce: 2})
	}))
}
