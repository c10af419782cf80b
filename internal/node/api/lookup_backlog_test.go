package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// measureReadDelay returns the simulated time that a stream takes to read 5,000 settled transfers whose look-ups take latency each.
func measureReadDelay(t *testing.T, latency time.Duration, isLocal bool) (delay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		server := newLookupServer(distantBackend{latency: latency, isLocal: isLocal})
		ctx, cancel := context.WithCancel(context.WithValue(t.Context(), connectionKey{}, &connection{slot: &slot{}}))
		stream := &transferStream{submitter: &submitter{server: server, target: newSubscriber(), ctx: ctx}, written: make(chan struct{}, 1)}
		defer stream.workers.Wait()
		defer cancel()
		stream.workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				select {
				case stream.written <- struct{}{}:
				default:
				}
			}
		})
		// Answers go to another subscriber, so that only look-ups count towards the stream's backlog.
		answerTarget, startedAt := newSubscriber(), time.Now()
		for nonce := range uint64(5000) {
			require.True(t, stream.waitForBacklog())
			settled := newWaiter(1, nonce)
			settled.receivedAt = time.Now()
			stream.startLookups(server.waiters.addWaiters(answerTarget, []*waiter{settled}))
		}
		delay = time.Since(startedAt)
	})
	return delay
}

func TestBlockedLookupsDelayAStreamByAtMostOneSecond(t *testing.T) {
	runForEachQueue(t, func(t *testing.T, isLocal bool) {
		require.LessOrEqual(t, measureReadDelay(t, time.Hour, isLocal), time.Second)
	})
}

func TestSlowLookupsDoNotMakeANewTransferLate(t *testing.T) {
	runForEachQueue(t, func(t *testing.T, isLocal bool) {
		require.LessOrEqual(t, measureReadDelay(t, 120*time.Millisecond, isLocal), 2*time.Second)
	})
}

func TestStreamAnswersItsQueuedLookupsAndRefusesOnlyTheExcess(t *testing.T) {
	runForEachQueue(t, checkStreamQueueLimit)
}

func checkStreamQueueLimit(t *testing.T, isLocal bool) {
	const repeatCount, expectedQueueLength = 40_000, maxWaiters / (lookupQueueDivisor + 1)
	synctest.Test(t, func(t *testing.T) {
		server := newLookupServer(distantBackend{latency: 120 * time.Millisecond, isLocal: isLocal})
		u := &submitter{server: server, target: newSubscriber(), isStream: true, ctx: context.WithValue(t.Context(), connectionKey{}, &connection{slot: &slot{}})}
		repeats := make([]*waiter, repeatCount)
		for nonce := range repeats {
			repeats[nonce] = newWaiter(1, uint64(nonce))
			repeats[nonce].receivedAt = time.Now()
			added := server.waiters.addWaiters(u.target, repeats[nonce:nonce+1])
			u.startLookups(server.waiters.confirmWaiters(added, []error{ErrNonceSettled}))
			server.waiters.takeAnswers(u.target)
		}
		newWaiterCount := len(server.waiters.addWaiters(u.target, []*waiter{newWaiter(1, repeatCount)}))
		u.workers.Wait()
		require.Equal(t, 1, newWaiterCount)
		countsByError := map[error]int{}
		for _, w := range repeats {
			require.True(t, w.isAnswered)
			countsByError[w.err]++
		}
		require.InDelta(t, expectedQueueLength, countsByError[nil], 2*maxLookupsPerRequest)
		require.Equal(t, repeatCount-countsByError[nil], countsByError[errLookupQueueFull])
	})
}
