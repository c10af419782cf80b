package node

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/storage"
)

const (
	// minPruneInterval is the least pause between two rounds of the pruner.
	minPruneInterval = time.Second
	// reservedDiskBytes is the free space that history beyond the retention leaves to the log, the
	// snapshots and the blocks that change the roster.
	reservedDiskBytes = 128 << 20
	// minArchiveBackfillBytes is the free space below which an archive node pauses its backfill of blocks that no other one has. It is less than
	// reservedDiskBytes, since on a shared disk only that backfill lets the other nodes free any space.
	minArchiveBackfillBytes = reservedDiskBytes / 2
	// A scrubber pauses for scrubBatchInterval after each scrubBatchBytes, which makes 4 MiB/s, and for
	// scrubPassInterval before each pass.
	scrubBatchBytes    = 1 << 20
	scrubBatchInterval = 250 * time.Millisecond
	scrubPassInterval  = 10 * time.Second
)

// runPruner runs with or without an engine, since a node with a full disk may have to prune before it can start one.
func (s *session) runPruner(ctx context.Context) error {
	n := s.node
	for s.network.Sleep(ctx, minPruneInterval) && s.network.Sleep(ctx, s.pruner.DrawRoundDelay()) {
		var err error
		if n.control.Load().Drain || n.health.getReport().health == engine.Diverged {
			err = n.storage.History.Prune(nil, nil) // Such a node keeps its data.
		} else {
			err = s.pruner.RunRound(ctx, n.health.isFreeSpaceBelow(reservedDiskBytes))
		}
		if errors.Is(err, storage.ErrSyncFailed) { // The next round repeats the work after any other error.
			return err
		}
	}
	return nil
}

func (h *healthMonitor) isFreeSpaceBelow(minFreeBytes int64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.usage != nil && h.usage.FreeBytes < minFreeBytes
}

// runScrubber repeatedly reads the newest maxBytes of an archive node's history, so that damage is
// repaired while another copy exists.
func (s *session) runScrubber(ctx context.Context, maxBytes int64) error {
	for s.network.Sleep(ctx, scrubPassInterval) {
		if !s.node.isArchive() {
			continue
		}
		batchBytes := 0
		for size := range s.node.storage.History.Scrub(maxBytes) {
			if batchBytes += size; batchBytes < scrubBatchBytes {
				continue
			}
			if batchBytes = 0; !s.network.Sleep(ctx, scrubBatchInterval) {
				return nil
			}
		}
	}
	return nil
}

func (s *session) getCoverage() statesync.Coverage {
	n := s.node
	return statesync.Coverage{
		Name: s.self.Name, Instance: n.GetInstance(), IsLeaving: n.control.Load().Drain, RefusesArchiveRole: n.role.isRefused.Load(), PrunerState: s.pruner.GetState(),
		AcceptsCopies: n.canBackfill() && !n.isArchive(), // An archive node backfills in its own order.
	}
}

// describeExcessHistory says why history is kept beyond the retention, and what ends that. It returns ""
// unless this node keeps some, or refuses transfers because of it.
func (s *session) describeExcessHistory() string {
	effect := "the network keeps blocks beyond its retention"
	if s.pruner.IsOutOfSpace() {
		effect = "the network refuses new transfers, since its disks are full of blocks"
	} else if !s.pruner.GetState().HasExcess {
		return ""
	}
	names := s.node.role.set.Load().ListNames()
	if len(names) == 0 {
		return effect + ", since the chain names no archive node; run 'snownet up', 'snownet disable-archives' or 'snownet add --archive'"
	}
	return fmt.Sprintf("%s that no archive node (%s) is known to store; start that node and give it disk space, run 'snownet add --archive', "+
		"or give it up with 'snownet drain' or 'snownet host remove --force'", effect, strings.Join(names, ", "))
}
