package results

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestTornRowIsNeverMisread(t *testing.T) {
	row := Row{
		Status: Rejected, Height: 77, ID: "abcd", Payment: chain.Payment{From: 11, To: 22, Amount: 333, Nonce: 444},
		Reason: "nonce_conflict", Node: "n12", Kind: KindNonceConflict, WinnerID: "ef01", StartHeight: 70, ScheduledRowCount: 100,
	}
	contents := formatRow(row)
	for length := strings.Index(contents, "\n"); length <= len(contents); length++ {
		if actual, err := readFirstRow(contents[:length]); err == nil || length >= len(contents)-1 {
			require.NoError(t, err)
			require.Equal(t, row, actual, contents[:length])
		}
	}
}
