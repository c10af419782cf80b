package ledgerclient

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/payments/accountset"
)

func TestDamagedPendingFileMovesNoMoneyAndOpensNoGap(t *testing.T) {
	t.Parallel()
	payments := []chain.Payment{{From: 1}, {From: 2}, {From: 2, Nonce: 1}}
	for name, test := range map[string]struct {
		damage             func([]byte) []byte
		expectedNextNonces [3]uint64
	}{
		"appends after a torn record": {func(data []byte) []byte { return slices.Delete(data, pendingSize+16, 2*pendingSize) }, [3]uint64{0, 1, 0}},
		"a receiver and an amount":    {func(data []byte) []byte { data[7], data[14] = 2, 1; return data }, [3]uint64{0, 1, 2}},
		"flipped bit in a nonce":      {func(data []byte) []byte { data[20] ^= 1; return data }, [3]uint64{0, 0, 2}},
		"zeros":                       {func(data []byte) []byte { clear(data[pendingSize:]); return data }, [3]uint64{0, 1, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, ledger := startNetwork(t)
			network.AcceptBlocksEvery(10 * time.Millisecond)
			lease, err := ledger.Acquire(t.Context(), "replay", accountset.Set{{First: 1, Last: 2}})
			require.NoError(t, err)
			require.NoError(t, errors.Join(lease.AddPending(payments), lease.Release()))
			require.NoError(t, os.WriteFile(lease.getPath(pendingExtension), test.damage(encodeNonces(payments)), 0o600))
			lease, err = ledger.Acquire(t.Context(), "replay", accountset.NewPrefix(3))
			require.NoError(t, err)
			require.NoError(t, lease.Release())
			for account, expected := range test.expectedNextNonces {
				requireBalance(t, ledger, uint32(account), apitest.OpeningBalance)
				requireNextNonce(t, ledger, uint32(account), expected)
			}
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
	require.True(t, slices.Equal([]chain.NonceKey{sent[0].NonceKey(), sent[1].NonceKey()}, actual), "the lease lists %d transfers, expected %v", len(actual), sent)
}
