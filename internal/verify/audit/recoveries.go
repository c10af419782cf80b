package audit

import (
	"cmp"
	"time"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
)

// checkRecoveries reports each recovery that dropped accepted blocks, unless it ended before both
// the first send in log and the start of following. A later load can thus pass on a recovered network.
func (a *auditor) checkRecoveries(timeline events.Timeline, log *answerLog) error {
	for _, event := range timeline {
		if event.DroppedBlockCount == 0 {
			continue
		}
		beginUnixMs := a.followUnixMs
		err := log.scanAnswers(func(answer answer) {
			if answer.SentUnixMilli != 0 {
				beginUnixMs = min(cmp.Or(beginUnixMs, answer.SentUnixMilli), answer.SentUnixMilli)
			}
		})
		if err != nil {
			return err
		} else if beginUnixMs <= event.EndUnixMs {
			a.findings.recordViolation(checkDroppedBlocks, finding.Location{Time: time.UnixMilli(event.EndUnixMs)},
				"a recovery dropped at least %d of the accepted blocks; pass --results or --follow to audit only a later load", event.DroppedBlockCount)
		}
	}
	return nil
}
