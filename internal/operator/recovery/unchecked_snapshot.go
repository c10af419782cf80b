package recovery

import (
	"context"
	"fmt"

	"rowena.example/snownet/internal/chain"
)

// keptSnapshotCount is the number of scheduled snapshots on a disk, from any of which the newest may be computed again.
const keptSnapshotCount = 3

// fillRecentGaps copies from donors the blocks that target needs to compute its newest snapshot again. They are
// stored, because the node makes the same computation when it starts.
func fillRecentGaps(ctx context.Context, disks Disks, parameters chain.Parameters, target Node, donors []Node) {
	minHeight := target.Height - min(target.Height, keptSnapshotCount*parameters.SnapshotInterval) + 1
	for _, donor := range donors {
		if donor.Name != target.Name && donor.getStoredHeight() >= minHeight {
			_ = disks.CopyIntoGaps(ctx, donor.Name, target.Name, minHeight) // After a failure the snapshot stays unchecked.
		}
	}
}

// checkSnapshotIsTrusted fails if the new epoch would begin with a state that a faulty release may have written.
func (r *recoverer) checkSnapshotIsTrusted() error {
	if height := r.report.UncheckedSnapshotHeight; height != 0 && !r.options.TrustSnapshot {
		return fmt.Errorf("refused, because no block carries the hash of the snapshot at height %d yet, and the disks lack blocks to compute it again: "+
			"bring back a node with those blocks or, if no faulty release has run, pass --trust-snapshot", height)
	}
	return nil
}
