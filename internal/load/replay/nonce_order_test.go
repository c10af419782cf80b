package replay

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/trace"
	"rowena.example/snownet/internal/platform/knownissue"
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

// The trace's nonces are the account's next two, in descending order. The first replay ends after one row.
func TestKeepNoncesAfterACutReplayPaysNoRowTwice(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 10, 100)
	path := writeTrace(t, "time_ms,from,to,amount,nonce\n0,0,1,5,1\n200,0,2,7,0\n")
	_, first := network.runLoad(t.Context(), Options{TracePath: path, Duration: 100 * time.Millisecond})
	_, second := network.runLoad(t.Context(), Options{TracePath: path, KeepNonces: true})
	require.EqualValues(t, "accepted", first[0].Status)
	require.EqualValues(t, "accepted", second[0].Status)
	var violation error
	if first[0].ID != second[0].ID {
		violation = fmt.Errorf("row 0 was paid with nonce %d, and again with nonce %d", first[0].Nonce, second[0].Nonce)
	}
	knownissue.ExpectFailure(t, "keep-nonces-after-renumbering", violation)
}
