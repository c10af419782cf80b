package ledgerclient

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/clock"
)

// slowAgent reads requests at bytesPerSecond.
type slowAgent struct {
	host.Host
	task           atomic.Pointer[host.AnyTask]
	bytesPerSecond int
	byteCount      atomic.Int64
}

func newSlowAgent(bytesPerSecond int) *slowAgent {
	agent := &slowAgent{bytesPerSecond: bytesPerSecond}
	agent.restart()
	return agent
}

func (a *slowAgent) restart() { a.task.Store(new(NewLeaseTask())) }

func (a *slowAgent) RunTask(ctx context.Context, _ host.AnyTask, request json.RawMessage) (json.RawMessage, error) {
	if a.byteCount.Add(int64(len(request))); !clock.Sleep(ctx, time.Duration(len(request))*time.Second/time.Duration(a.bytesPerSecond)) {
		return nil, ctx.Err()
	}
	return new(host.Local).RunTask(ctx, *a.task.Load(), request)
}

// acquireLease leases count accounts, of which no two are adjacent, until the test ends. Each takes 7 bytes.
func (a *slowAgent) acquireLease(t *testing.T, count uint32) (*Lease, error) {
	var accounts accountset.Set
	for index := range count {
		accounts = append(accounts, accountset.Range{First: 100_000 + 2*index, Last: 100_000 + 2*index})
	}
	lease := (&Client{Genesis: &chain.Genesis{}, network: agentNetwork{agent: a}}).newLease("replay", leaseRecord{}, accounts)
	err := lease.acquireOnHosts(t.Context(), nil)
	t.Cleanup(lease.releaseOnHosts)
	return lease, err
}

func TestSlowAgentIsNotTakenForOneWithoutAConflict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agent := newSlowAgent(10_000)
		_, err := agent.acquireLease(t, 1)
		require.NoError(t, err)
		large, err := agent.acquireLease(t, 10_000)
		require.NoError(t, err)
		require.NotEmpty(t, large.Blocker)
		_, err = agent.acquireLease(t, 100_000)
		require.ErrorContains(t, err, "is up, but has not answered")
	})
}

func TestSilentAgentDelaysALeaseOnlyUntilItsProbeFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, err := newSlowAgent(1).acquireLease(t, 1)
		require.NoError(t, err)
		require.InDelta(t, hostProbeDelay+hostProbeTimeout, time.Since(began), float64(time.Millisecond))
	})
}

func TestLeaseIsSentAgainOnlyToAnAgentThatLacksIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const accountCount = 10_000
		agent := newSlowAgent(1e9)
		_, err := agent.acquireLease(t, accountCount)
		require.NoError(t, err)
		agent.restart()
		time.Sleep(2 * hostLeaseExpiry)
		require.Less(t, agent.byteCount.Load(), int64(3*7*accountCount))
		other, err := agent.acquireLease(t, 1)
		require.NoError(t, err)
		require.NotEmpty(t, other.Blocker)
	})
}
