package replay

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/trace"
)

// Each nonce occurs twice, the second time in the trace's second half.
func TestRandomNoncesOpenNoGapAndKeepTheirConflicts(t *testing.T) {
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
	for index, nonce := range nonces[:nonceCount] {
		require.EqualValues(t, index, nonce)
	}
}

func TestCutTraceLeavesNoGap(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 10, 100)
	path := writeTrace(t, "time_ms,from,to,amount,nonce\n0,0,1,1,9\n0,0,1,1,\n0,0,1,1,5\n5000,0,1,1,7\n5000,0,1,1,3\n")
	summary, _ := network.runLoad(t.Context(), Options{TracePath: path, Duration: 100 * time.Millisecond})
	require.NoError(t, summary.Check())
	require.Equal(t, 3, network.requireNoGaps())
}

// formatInterleavedTrace gives the first gapCount rows the odd offsets from firstNonce. The even ones follow after 200 ms.
func formatInterleavedTrace(gapCount, firstNonce int) string {
	contents := "time_ms,from,to,amount,nonce\n"
	for index := range 2 * gapCount {
		contents += fmt.Sprintf("%d,0,1,%d,%d\n", index/gapCount*200, index+1, firstNonce+index%gapCount*2+1-index/gapCount)
	}
	return contents
}

func TestKeepNoncesFinishesItsOwnCutReplay(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 10, 1000)
	// Renumbering would give the last row of account 0 the nonce of an equal row, and that of account 2 the nonce of this payment.
	network.runLoad(t.Context(), Options{TracePath: writeTrace(t, "from,to,amount,nonce\n2,1,7,1\n"), KeepNonces: true})
	path := writeTrace(t, "time_ms,from,to,amount,nonce\n0,0,1,1,0\n0,0,1,1,2\n0,2,1,1,0\n200,0,1,1,4\n200,2,1,1,5\n")
	network.runLoad(t.Context(), Options{TracePath: path, KeepNonces: true, Duration: 100 * time.Millisecond})
	summary, _ := network.runLoad(t.Context(), Options{TracePath: path, KeepNonces: true})
	require.EqualValues(t, 5, summary.Accepted)
	require.EqualValues(t, 3, summary.AlreadyDecided)
}
