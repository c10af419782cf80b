package statesync

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerSpacesConcurrentReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bulk, startedAt := newPacer(1000, maxPacedRequests), time.Now()
		var offsets []time.Duration
		build := func() ([]byte, error) {
			offsets = append(offsets, time.Since(startedAt))
			return make([]byte, 500), nil
		}
		var group sync.WaitGroup
		for range 3 {
			group.Go(func() { _, _ = bulk.buildReply(t.Context(), build) })
		}
		group.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := bulk.buildReply(ctx, build)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = bulk.buildReply(t.Context(), build)
		require.NoError(t, err)
		require.Equal(t, []time.Duration{0, 500 * time.Millisecond, time.Second, 1500 * time.Millisecond}, offsets)
	})
}

func TestPacerRefusesRequestsBeyondItsCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bulk, release := newPacer(1000, maxPacedRequests), make(chan struct{})
		build := func() ([]byte, error) { <-release; return nil, nil }
		for range maxPacedRequests {
			go func() { _, _ = bulk.buildReply(t.Context(), build) }()
		}
		synctest.Wait()
		_, err := bulk.buildReply(t.Context(), build)
		require.ErrorIs(t, err, errTooManyDownloads)
		close(release)
		synctest.Wait()
		_, err = bulk.buildReply(t.Context(), build)
		require.NoError(t, err)
	})
}
