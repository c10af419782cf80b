package node

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/storage"
)

const (
	// archivingInterval is the pause of the indexer and of the uploader when they have no work.
	archivingInterval = time.Second
	// indexOpenInterval is the indexer's pause while the node starts, so that the index is open when it serves.
	indexOpenInterval = 50 * time.Millisecond
	// storeFaultWarningTime is how long a repaired object still causes a warning.
	storeFaultWarningTime = time.Hour
)

// archivingErrors holds the last error of the indexer and of the uploader.
type archivingErrors struct{ index, upload atomic.Pointer[error] }

// runIndexer keeps the index of an archive node up to date. It adds runs only while the node serves, so that it delays no catch-up.
func (s *session) runIndexer(ctx context.Context) error {
	n := s.node
	return s.repeatArchiving(ctx, "the index", &n.archivingErrors.index, func() (hasMore bool, err error) {
		for n.isArchive() && !n.health.getReport().servesReads && err == nil {
			if err = n.storage.History.OpenIndex(); !s.network.Sleep(ctx, indexOpenInterval) {
				return false, nil
			}
		}
		if err != nil {
			return false, err
		}
		return n.storage.History.UpdateIndex(ctx)
	})
}

// runUploader tiers the history of an archive node to its history stores. It also works while the node does not serve,
// since a full disk may be the reason.
func (s *session) runUploader(ctx context.Context) error {
	n := s.node
	if !n.storage.History.HasStores() {
		return nil
	}
	return s.repeatArchiving(ctx, "the upload to the history stores", &n.archivingErrors.upload, func() (hasMore bool, err error) {
		if n.health.getReport().health == engine.Diverged {
			return false, nil
		}
		return n.storage.History.UpdateStores(ctx)
	})
}

// repeatArchiving calls update until ctx ends. While that has more work, it rests for half as long as each call took.
func (s *session) repeatArchiving(ctx context.Context, subject string, lastErr *atomic.Pointer[error], update func() (hasMore bool, err error)) error {
	for {
		startedAt := time.Now()
		hasMore, err := update()
		switch previous := lastErr.Swap(&err); {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, storage.ErrSyncFailed) && lastErr == &s.node.archivingErrors.upload:
			return err
		case err != nil && (previous == nil || *previous == nil):
			s.node.logger.Warn(subject+" has failed, and is repeated", "error", err)
		}
		if hasMore {
			clock.Sleep(ctx, min(time.Since(startedAt)/2, archivingInterval))
		} else if !s.network.Sleep(ctx, archivingInterval) {
			return nil
		}
	}
}

// addArchivingStatus reports the index and the history stores.
func (n *Node) addArchivingStatus(status *client.Status) {
	stored := n.storage.History
	status.IndexedRanges, status.TieredRanges = convertRanges(stored.ListIndexedRanges()), convertRanges(stored.ListStubRanges())
	status.UnprovenRanges = convertRanges(stored.ListUnprovenRanges())
	if err := n.archivingErrors.index.Load(); err != nil && *err != nil {
		status.Warnings = append(status.Warnings, fmt.Sprint("the index is behind: ", *err))
	}
	if err := n.archivingErrors.upload.Load(); err != nil && *err != nil {
		status.Warnings = append(status.Warnings, fmt.Sprint("the upload to the history stores is behind: ", *err))
	}
	if !status.Archive && len(status.TieredRanges) == 0 {
		return
	}
	for _, observed := range stored.ListStoreStatuses() {
		store := client.HistoryStore{URL: observed.URL, ResponseMs: observed.ResponseTime.Milliseconds(), FaultCount: observed.FaultCount, OpenFaultCount: observed.OpenFaultCount}
		if store.ProvenRanges = convertRanges(observed.ProvenRanges); observed.Err != nil {
			store.Error = observed.Err.Error()
		}
		if observed.LastFault != nil {
			store.LastFault = observed.LastFault.Error()
		}
		status.HistoryStores = append(status.HistoryStores, store)
		if !store.IsHealthy() || time.Since(observed.LastFaultAt) < storeFaultWarningTime {
			status.Warnings = append(status.Warnings, store.DescribeProblem())
		}
	}
}
