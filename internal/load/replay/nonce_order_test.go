package replay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/trace"
	"rowena.example/snownet/internal/payments/ledger"
)

// Each nonce occurs twice, the second time in the trace's second half.
func TestRandomNoncesOpenFewGapsAndKeepTheirConflicts(t *testing.T) {
	const nonceCount = 8000
	var rows strings.Builder
	for _, nonce := range rand.New(rand.NewPCG(1, 0)).Perm(nonceCount) {
		fmt.Fprintf(&rows, "0,1,1,%d\n", 7*nonce)
	}
	opened, err := trace.Open(t.Context(), writeTrace(t, "from,to,amount,nonce\n"+rows.String()+rows.String()), 2, nil)
	require.NoError(t, err)
	source, err := newRecordedLoad(Options{}, opened, buildAccountTable(2, 0))
	require.NoError(t, err)
	var nonces []uint64
	for next, err := range source.listSteps() {
		require.NoError(t, err)
		nonces = append(nonces, next.rows[0].payment.Nonce)
	}
	require.Equal(t, nonces[:nonceCount], nonces[nonceCount:])
	for rowCount := 100; rowCount <= nonceCount; rowCount += 100 {
		gapCount, nextNonce := 0, uint64(0)
		for _, nonce := range slices.Sorted(slices.Values(nonces[:rowCount])) {
			if nonce != nextNonce {
				gapCount++
			}
			nextNonce = nonce + 1
		}
		require.LessOrEqual(t, gapCount, ledger.GuaranteedGaps+maxBorrowedTraceGaps, "after %d rows", rowCount)
		if rowCount == nonceCount {
			require.Zero(t, gapCount)
		}
	}
}
