package api

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/knownissue"
)

// measureReadDelay returns the simulated time that a stream takes to read 5,000 settled transfers whose look-ups take latency each.
func measureReadDelay(t *testing.T, latency time.Duration) (delay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		server := &Server{backend: distantBackend{latency: latency}, waiters: newWaiterTable(maxWaiters), lookups: newConcurrencyLimit("look-ups", maxLookups, 0)}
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
	require.LessOrEqual(t, measureReadDelay(t, time.Hour), time.Second)
}

func TestSlowLookupsDoNotMakeANewTransferLate(t *testing.T) {
	var violation error
	if delay := measureReadDelay(t, 120*time.Millisecond); delay > 2*time.Second {
		violation = fmt.Errorf("the stream read its next transfer after %v", delay)
	}
	knownissue.ExpectFailure(t, "late-behind-slow-lookups", violation)
}
