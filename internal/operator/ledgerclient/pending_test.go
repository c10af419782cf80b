package ledgerclient

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/accountset"
)

// observedTransport calls observePath before each request.
type observedTransport struct {
	http.RoundTripper
	observePath func(path string)
}

func (o observedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	o.observePath(request.URL.Path)
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	return o.RoundTripper.RoundTrip(request)
}

func TestObsoleteLeasesShareOneProbeAndStayDeletedAfterAnInterruption(t *testing.T) {
	t.Parallel()
	const leaseCount = 5
	network, ledger := startNetwork(t)
	network.AcceptBlocksEvery(10 * time.Millisecond)
	accepted, accounts := chain.Payment{To: 1, Amount: 1}, accountset.NewPrefix(1)
	_, err := ledger.SendPayment(t.Context(), accepted)
	require.NoError(t, err)
	for range leaseCount {
		lease := ledger.newLease("transfer", leaseRecord{IsSingle: true, HasFixedNonce: true}, accounts)
		require.NoError(t, errors.Join(lease.announcePayment(t.Context(), accepted), lease.Release()))
	}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var probeCount, readCount int
	ledger.httpClient.Transport = observedTransport{ledger.httpClient.Transport, func(path string) {
		if strings.HasSuffix(path, "/status") {
			probeCount++
		} else if readCount++; readCount == leaseCount {
			cancel()
		}
	}}
	_, err = ledger.Acquire(ctx, "replay", accounts)
	require.ErrorIs(t, err, context.Canceled)
	assert.Equal(t, 1, probeCount)
	assert.Len(t, ledger.listLeasePaths(leaseExtension), 1)
}

func TestTransferWaitsWhileAnotherCommandResendsAnEndedLoad(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	load, err := ledger.Acquire(t.Context(), "replay", accountset.NewPrefix(3))
	require.NoError(t, err)
	require.NoError(t, errors.Join(load.AddPending([]chain.Payment{{From: 1, To: 2, Amount: 8}}), load.Release()))
	resender := ledger.newLease("transfer", leaseRecord{IsSingle: true}, accountset.NewPrefix(1))
	abandoned, err := resender.inspectLeases()
	require.NoError(t, err)
	require.Len(t, abandoned, 1)

	later := chain.Payment{From: 1, To: 2, Amount: 7}
	waiting := ledger.newLease("transfer", leaseRecord{IsSingle: true}, accountset.Set{{First: later.From, Last: later.From}})
	require.ErrorAs(t, errors.Join(waiting.tryAcquire(t.Context()), waiting.Release()), &busyError{})

	require.NoError(t, abandoned[0].lock.Close())
	network.AcceptBlocksEvery(10 * time.Millisecond)
	receipt, err := ledger.SendNewPayment(t.Context(), later)
	require.NoError(t, err)
	assert.EqualValues(t, 1, receipt.Nonce)
}
