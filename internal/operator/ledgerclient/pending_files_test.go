package ledgerclient

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/accountset"
)

func TestDamagedPendingFileGivesNoOtherPayment(t *testing.T) {
	t.Parallel()
	payments := []chain.Payment{{From: 1, To: 2, Amount: 3}, {From: 2, To: 1, Amount: 4}, {From: 2, To: 1, Amount: 2, Nonce: 1}}
	tearSecond := func(data []byte) []byte { return slices.Delete(data, pendingSize+16, 2*pendingSize) }
	for name, test := range map[string]struct {
		damage       func([]byte) []byte
		hasChecksums bool
		expected     []chain.Payment
	}{
		"appends after a torn record": {tearSecond, true, payments[:1]},
		"flipped bit in an amount":    {func(data []byte) []byte { data[14] ^= 1; return data }, true, payments[1:]},
		"zeros":                       {func(data []byte) []byte { clear(data[pendingSize:]); return data }, true, payments[:1]},
		"intact, without checksums":   {slices.Clone[[]byte], false, payments},
		"zeros, without checksums":    {func(data []byte) []byte { clear(data[pendingSize:]); return data }, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			_, ledger := startNetwork(t)
			lease, err := ledger.Acquire(t.Context(), "replay", accountset.Set{{First: 1, Last: 2}})
			require.NoError(t, err)
			require.NoError(t, lease.AddPending(payments[:1]))
			require.NoError(t, lease.AddPending(payments[1:]))
			require.NoError(t, lease.Release())
			require.NoError(t, os.WriteFile(lease.getPath(pendingExtension), test.damage(encodePayments(payments)), 0o600))
			lease.record.HasChecksums = test.hasChecksums
			actual, err := lease.readPending()
			require.NoError(t, err)
			require.Equal(t, test.expected, actual)
		})
	}
}
