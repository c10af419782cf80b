package ledgerclient

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/platform/clock"
)

// unknownLeaseID stands for the shared leases of an agent that does not report their IDs.
const unknownLeaseID = "unknown"

// waitForEarlierTransfers returns once the single transfers that were running when a load took l have
// ended, and are decided. They may hold the nonce that the load would begin with. Later ones see l,
// and use other nonces.
func (l *Lease) waitForEarlierTransfers(ctx context.Context, deadline time.Time) error {
	for earlierIDs := l.SharedIDs; len(earlierIDs) > 0; {
		if time.Now().After(deadline) || !clock.Sleep(ctx, retryInterval) {
			return busyError{fmt.Errorf("a `snownet transfer` from one of the accounts %.60s still waits for its answer", l.Accounts)}
		}
		l.conflicts = conflicts{}
		if err := l.tryAcquire(ctx); err != nil {
			return err
		}
		earlierIDs = slices.DeleteFunc(earlierIDs, func(id string) bool { return !slices.Contains(l.SharedIDs, id) })
	}
	return nil
}
