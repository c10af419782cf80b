package ledgerclient

import (
	"os"
	"slices"
	"syscall"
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

// The limit on file sizes applies to the whole process, so this test is not parallel.
func TestFailedAppendLeavesNoPendingTransfer(t *testing.T) {
	const maxFileBytes = 4 << 20
	_, ledger := startNetwork(t)
	lease, err := ledger.Acquire(t.Context(), "replay", accountset.NewPrefix(5))
	require.NoError(t, err)
	sent := []chain.Payment{{From: 1, Nonce: 1}, {From: 1, Nonce: 2}}
	require.NoError(t, lease.AddPending(sent[:1]))

	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: maxFileBytes, Max: limit.Max}))
	err = lease.AddPending(slices.Repeat([]chain.Payment{payment}, maxFileBytes/pendingSize+1))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
	require.ErrorIs(t, err, syscall.EFBIG)

	require.NoError(t, lease.AddPending(sent[1:]))
	require.NoError(t, lease.Release())
	actual, err := lease.readPending()
	require.NoError(t, err)
	require.True(t, slices.Equal(sent, actual), "the lease lists %d transfers, expected %v", len(actual), sent)
}
