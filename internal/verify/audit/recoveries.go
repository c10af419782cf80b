package audit

import (
	"time"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
)

// checkRecoveries reports each recovery that dropped accepted blocks, unless it ended before
// loadBeginUnixMs. A later load can thus pass on a recovered network.
func (a *auditor) checkRecoveries(timeline events.Timeline, loadBeginUnixMs int64) {
	for _, event := range timeline {
		if event.DroppedBlockCount > 0 && event.EndUnixMs >= loadBeginUnixMs {
			a.findings.recordViolation(checkDroppedBlocks, finding.Location{Time: time.UnixMilli(event.EndUnixMs)},
				"a recovery dropped at least %d of the accepted blocks; pass --results or --follow to audit only a later load", event.DroppedBlockCount)
		}
	}
}
