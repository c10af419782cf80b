package statesync

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/protocol/readiness"
)

// timedReplica records when its first import began.
type timedReplica struct {
	*testPeer
	firstImportAt time.Time
}

func (r *timedReplica) ImportBlocks(ctx context.Context, blocks []*chain.Block) error {
	if r.firstImportAt.IsZero() {
		r.firstImportAt = time.Now()
	}
	return r.testPeer.ImportBlocks(ctx, blocks)
}

// emulateStreams makes each of p's calls take one roundTrip, two more if no stream to its peer is idle,
// and one more for TCP's slow start if it returns blocks.
func (p *testPeer) emulateStreams(roundTrip time.Duration) {
	var mutex sync.Mutex
	idleCounts := map[chain.ValidatorID]int{}
	p.client.network = slowLink{p, func(ctx context.Context, peer chain.ValidatorID, method string) error {
		delay := roundTrip
		if method == methodBlocks {
			delay += roundTrip
		}
		mutex.Lock()
		if idleCounts[peer] == 0 {
			delay += 2 * roundTrip
		} else {
			idleCounts[peer]--
		}
		mutex.Unlock()
		if clock.Sleep(ctx, delay) {
			mutex.Lock()
			defer mutex.Unlock()
			idleCounts[peer]++
		}
		return ctx.Err()
	}}
}

func TestDistantSiteAcceptsBlocksWithinThreeSecondsOfAHeal(t *testing.T) {
	const resumeTimeout, maxRoundTrip, maxRoundTripCount = 3 * time.Second, 350 * time.Millisecond, 9
	for _, roundTrip := range []time.Duration{maxRoundTrip, 400 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
				const peerCount, height = 4, 5 + 5*importBatchSize
				c := newTestChain(height, 0)
				local := network.addPeer(c, 1, 5)
				local.client.network = slowLink{local, func(ctx context.Context, _ chain.ValidatorID, _ string) error {
					<-ctx.Done()
					return ctx.Err()
				}}
				for range peerCount {
					_, err := local.client.takeSurvey(t.Context(), []chain.ValidatorID{network.addPeer(c, 1, height).ID})
					require.ErrorIs(t, err, context.DeadlineExceeded)
				}

				local.emulateStreams(roundTrip)
				healedAt, replica := time.Now(), &timedReplica{testPeer: local}
				time.Sleep(readiness.MaxStepGap + roundTrip) // The engine's next round reports the peers' height.
				_, err := local.syncer.Sync(t.Context(), replica)
				require.NoError(t, err)
				require.EqualValues(t, height, local.head.Height)
				delay := replica.firstImportAt.Sub(healedAt)
				require.LessOrEqual(t, delay, maxRoundTripCount*roundTrip, "a longer delay is a regression, and not the known issue")
				var violation error
				if delay > resumeTimeout {
					violation = fmt.Errorf("the first import began %s after the heal, expected at most %s", delay, resumeTimeout)
				}
				if roundTrip <= maxRoundTrip {
					require.NoError(t, violation)
				} else {
					knownissue.ExpectFailure(t, "distant-site-resumes-late", violation)
				}
			})
		})
	}
}
