package statesync

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
)

// slowLink is a peer's Network whose replies pass through carry.
type slowLink struct {
	*testPeer
	carry func(ctx context.Context, from chain.ValidatorID, method string) error
}

func (l slowLink) Call(ctx context.Context, to chain.ValidatorID, method string, request []byte) ([]byte, error) {
	reply, err := l.testPeer.Call(ctx, to, method, request)
	if err != nil {
		return nil, &p2p.RemoteError{Message: err.Error(), IsBusy: errors.Is(err, p2p.ErrBusy)}
	}
	if err := l.carry(ctx, to, method); err != nil {
		return nil, err
	}
	return reply, nil
}

// runOnFakeClock runs test with a network whose timeouts take no real time.
func runOnFakeClock(t *testing.T, test func(*testing.T, *testNetwork)) {
	network := newTestNetwork(t)
	synctest.Test(t, func(t *testing.T) {
		network.t = t
		test(t, network)
		time.Sleep(queryTimeout) // A call may outlast its look-up.
	})
}

// delayReplies gives p's calls to distant the three round trips of 300 ms that a new stream takes.
func (p *testPeer) delayReplies(distant *testPeer) {
	p.client.network = slowLink{p, func(ctx context.Context, from chain.ValidatorID, _ string) error {
		if from == distant.ID {
			clock.Sleep(ctx, 900*time.Millisecond)
		}
		return ctx.Err()
	}}
}

func TestNodeCatchesUpFromDistantPeerBesideStaleNeighbor(t *testing.T) {
	runOnFakeClock(t, func(_ *testing.T, network *testNetwork) {
		c := newChainWithSnapshotSize(50, 0, 1000)
		distant, _, local := network.addPeer(c, 1, 50, 40), network.addPeer(c, 1, 5), network.addPeer(c, 1, 5)
		local.delayReplies(distant)
		local.expectStep(c, StoredSnapshot, 40)
		local.expectStep(c, ImportedBlocks, 50)
	})
}

func TestNodeReadsAndBackfillsFromDistantArchive(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c := newTestChain(19, 0)
		distant, _ := network.addArchive(c, interval.Range{First: 1, Last: 19}), network.addPeer(c, 10, 19)
		local := network.addArchive(c, interval.Range{First: 15, Last: 19})
		local.delayReplies(distant)
		remote := NewRemoteHistory(local.client)
		for _, height := range []uint64{12, 3} { // The survey for the first ends without the distant peer.
			block, err := remote.ReadBlock(t.Context(), height)
			require.NoError(t, err)
			require.Equal(t, c.blocks[height].ID, block.ID)
		}
		require.NoError(t, NewBackfiller(local.client, local.storage.History, 1<<30).FillGaps(t.Context(), true))
		require.Equal(t, []interval.Range{{First: 1, Last: 19}}, local.storage.History.ListRanges())
	})
}

// narrowLink gives p a link that its calls of method share, and that carries one reply in replyTime.
func (p *testPeer) narrowLink(method string, replyTime time.Duration) {
	var callCount atomic.Int64
	p.client.network = slowLink{p, func(ctx context.Context, _ chain.ValidatorID, calledMethod string) error {
		if calledMethod == method {
			callCount.Add(1)
			defer callCount.Add(-1)
			for remaining := replyTime; remaining > 0 && clock.Sleep(ctx, time.Second); {
				remaining -= time.Second / time.Duration(callCount.Load())
			}
		}
		return ctx.Err()
	}}
}

func TestSnapshotDownloadCompletesBehindNarrowLink(t *testing.T) {
	// In the second case, parallel chunks exceed the longest duration of a call.
	for _, chunkTime := range []time.Duration{5 * time.Second, 40 * time.Second} {
		t.Run(chunkTime.String(), func(t *testing.T) {
			runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
				c := newTestChain(30, 0)
				_, local := network.addPeer(c, 21, 30, 20), network.addPeer(c, 1, 0)
				local.narrowLink(methodSnapshotChunk, chunkTime)
				if step, _ := local.syncer.Sync(t.Context(), local); step != StoredSnapshot {
					local.expectStep(c, StoredSnapshot, 20)
				}
			})
		})
	}
}

func TestSlowGenesisDownloadsSurviveLossOfLease(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		accounts := make(chain.Accounts, (parallelChunks+1)*chain.SnapshotChunkSize/chain.AccountSize*chain.AccountSize)
		genesis, err := chain.NewGenesis(chain.DefaultParameters(), accounts, []chain.Validator{{ID: 1, Name: "n0", Site: "site0"}})
		require.NoError(t, err)
		for range maxGenesisDownloaders + 2 {
			network.addPeer(newTestChain(0, 0), 1, 0).narrowLink(methodAccountsChunk, time.Second)
		}
		source := network.peers[0]
		ServeGenesis(source, genesis, accounts)
		var group sync.WaitGroup
		for _, peer := range network.peers[1:] {
			group.Go(func() {
				file, err := vfs.NewMemory().Open("/accounts", vfs.Create)
				if err == nil {
					err = peer.client.fetchAccounts(t.Context(), file, source.ID, genesis)
				}
				assert.NoError(t, err)
			})
		}
		group.Wait()
	})
}

func TestSlowModeStartsOnlyOnceEveryHolderTimesOut(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c := newTestChain(5, 0)
		silent, other, local := network.addPeer(c, 1, 5), network.addPeer(c, 1, 5), network.addPeer(c, 1, 0)
		local.client.network = slowLink{local, func(_ context.Context, from chain.ValidatorID, _ string) error {
			if from == silent.ID {
				return os.ErrDeadlineExceeded
			}
			return nil
		}}
		fetchFrom := func(holders ...chain.ValidatorID) error {
			_, err := askAny(t.Context(), local.client, holders, 0, func(peer chain.ValidatorID) ([]linkedHeader, error) {
				return local.client.fetchHeaders(t.Context(), peer, 1, 5)
			})
			return err
		}
		require.NoError(t, fetchFrom(silent.ID, other.ID))
		require.False(t, local.client.bulk.isInSlowMode())
		require.Error(t, fetchFrom(silent.ID))
		require.True(t, local.client.bulk.isInSlowMode())
		time.Sleep(slowModeDuration)
		require.False(t, local.client.bulk.isInSlowMode())
	})
}

func TestReadWaitsForBusyHolder(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c := newTestChain(5, 0)
		_, local := network.addArchive(c, interval.Range{First: 1, Last: 5}), network.addPeer(c, 5, 5)
		busyUntil := time.Now().Add(time.Second)
		local.client.network = slowLink{local, func(_ context.Context, _ chain.ValidatorID, method string) error {
			if method == methodBlocks && time.Now().Before(busyUntil) {
				return &p2p.RemoteError{Message: errTooManyDownloads.Error(), IsBusy: true}
			}
			return nil
		}}
		_, err := NewRemoteHistory(local.client).ReadBlock(t.Context(), 1)
		require.NoError(t, err)
	})
}

func TestSequentialReadWaitsForBusyHolderBeyondItsDeadline(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c := newTestChain(5, 0)
		_, local := network.addArchive(c, interval.Range{First: 1, Last: 5}), network.addPeer(c, 5, 5)
		var busyUntil time.Time
		local.client.network = slowLink{local, func(_ context.Context, _ chain.ValidatorID, method string) error {
			if method == methodBlocks && time.Now().Before(busyUntil) {
				return &p2p.RemoteError{Message: errTooManyDownloads.Error(), IsBusy: true}
			}
			return nil
		}}
		history := NewRemoteHistory(local.client)
		readBlock := func(height uint64, busyDuration time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			busyUntil = time.Now().Add(busyDuration)
			_, err := history.ReadBlock(ctx, height)
			return err
		}
		require.Error(t, readBlock(1, 2*singleItemTimeout))
		require.NoError(t, readBlock(1, singleItemTimeout/2))
		require.NoError(t, readBlock(2, singleItemTimeout/2), "this read begins with a read-ahead")
	})
}

func TestReadStopsRetryingABusyHolderOnceItsCallerHasLeft(t *testing.T) {
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		const searchTimeout, waitTime = 3 * time.Second, 5 * time.Second
		c := newTestChain(5, 0)
		archive, local := network.addArchive(c, interval.Range{First: 1, Last: 5}), network.addPeer(c, 5, 5)
		archive.Handle(methodBlocks, func(context.Context, chain.ValidatorID, []byte) ([]byte, error) { return nil, errTooManyDownloads })
		caller, leave := context.WithCancel(t.Context())
		time.AfterFunc(waitTime, leave)
		ctx, cancel := WithSearchTimeout(caller, searchTimeout)
		defer cancel()
		startedAt := time.Now()
		_, err := NewRemoteHistory(local.client).ReadBlock(ctx, 1)
		require.ErrorIs(t, err, p2p.ErrBusy)
		require.InDelta(t, waitTime, time.Since(startedAt), float64(2*busyRetryInterval))
	})
}
