package client

import "time"

// mayBeDropped reports whether an answer of s in epoch may come from a block that a recovery has dropped.
// A serving node reaches a quorum, so its answers count whatever epoch a faulty node states.
func (p *Pool) mayBeDropped(s *stream, epoch uint32, now time.Duration) bool {
	switch {
	case IsServing(s.health):
		return false
	case s.health == HealthStalled && now < connectTimeout && p.hasUntriedEndpoint():
		return true // That endpoint may state a later epoch.
	case s.genesisHash == "": // Releases 1 and 2 state neither a genesis hash nor an epoch.
		return s.health == HealthStalled && p.knowsRecovery()
	}
	return epoch < max(p.options.MinEpoch, p.highestPositions[s.genesisHash].epoch)
}

// hasUntriedEndpoint reports whether the first connection to an endpoint has neither succeeded nor failed.
func (p *Pool) hasUntriedEndpoint() bool {
	for _, target := range p.nodes {
		if target.stream == nil && target.lastError == nil {
			return true
		}
	}
	return false
}

func (p *Pool) knowsRecovery() bool {
	epoch := p.options.MinEpoch
	for _, position := range p.highestPositions {
		epoch = max(epoch, position.epoch)
	}
	return epoch > 0
}

// discardResult ignores the outcome that one send of entry got, and schedules a resend if isLatestSend.
func (p *Pool) discardResult(entry *submission, result *Result, isLatestSend bool, now time.Duration) {
	if result.AlreadyKnown || result.WinnerID != "" {
		entry.refusalCount++ // This send had no effect.
	}
	if isLatestSend {
		entry.releaseHolder()
		p.timers.insert(entry, now+entry.getRetryDelay(now))
	}
}
