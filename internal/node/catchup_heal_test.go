package node

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/protocol/engine"
)

// partitionedSyncer times out in the calls that begin before healedAt, and stores a snapshot in a later one.
type partitionedSyncer struct {
	chainSyncer
	healedAt time.Time
}

func (s partitionedSyncer) ProbePeers(ctx context.Context, _ statesync.Head) bool {
	isCutOff := time.Now().Before(s.healedAt)
	if isCutOff {
		clock.Sleep(ctx, 2*time.Second)
	}
	return !isCutOff
}

func (s partitionedSyncer) Sync(ctx context.Context, replica statesync.Replica) (statesync.Step, error) {
	if !s.ProbePeers(ctx, replica.GetHead()) {
		return statesync.NoStep, context.DeadlineExceeded
	}
	return statesync.StoredSnapshot, nil
}

func TestNodeThatLaggedAtTheCutSyncsAtOnceAfterTheHeal(t *testing.T) {
	for cutTime := 5 * time.Second; cutTime < 30*time.Second; cutTime += 1700 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			healedAt := time.Now().Add(cutTime)
			c := &catchUp{
				wakeup: make(chan engine.Status), syncer: partitionedSyncer{healedAt: healedAt},
				published: new(publishedHead), health: new(healthMonitor), logger: slog.New(slog.DiscardHandler),
			}
			c.published.advance(chainHead{})
			go func() {
				for status := (engine.Status{ServesReads: true, DurableHeight: 10, DecidedHeight: 10, NetworkHeight: 11}); clock.Sleep(t.Context(), superviseInterval); {
					if time.Now().After(healedAt) {
						status.NetworkHeight++
					}
					select {
					case c.wakeup <- status:
					default:
					}
				}
			}()
			require.ErrorIs(t, c.run(t.Context()), errRebuildEngine)
			require.LessOrEqual(t, time.Since(healedAt), 3*superviseInterval)
		})
	}
}
