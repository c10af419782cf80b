package client

import (
	"math"
	"time"
)

// This file tells a late node from a late network, in which a resend would only add work.

const (
	// latencyLifetime is the time in which a decision's weight in recentLatency falls to 1/e. It is about one block interval.
	latencyLifetime = 100 * time.Millisecond
	// A first resend waits for latencyFactor times the recent latency, but only up to maxDeferredAge, which leaves
	// a healthy network time for it. With fewer than minDeferringCount transfers sent, resends cost little.
	latencyFactor     = 1.75
	maxDeferredAge    = 1300 * time.Millisecond
	minDeferringCount = 128
	// Suspended, busy and remote nodes are avoided only while that leaves one healthy node in minSpareDivisor.
	minSpareDivisor = 4
	// While at most one node in maxUnhealthyDivisor is unhealthy, those are no sign of a fault of the whole network.
	maxUnhealthyDivisor = 4
)

// recentLatency is the mean latency of the latest block's decisions, without an old backlog's. Unlike the timeout, it follows a rise at once.
type recentLatency struct {
	sum, weight float64
	sampledAt   time.Duration
}

func (r *recentLatency) addSample(latency, now time.Duration) {
	factor := math.Exp(-float64(now-r.sampledAt) / float64(latencyLifetime))
	*r = recentLatency{r.sum*factor + float64(latency), r.weight*factor + 1, now}
}

// isAsLateAsOthers reports whether entry is still at its first node, and not much older than the transfers that are being decided.
func (p *Pool) isAsLateAsOthers(entry *submission, now time.Duration) bool {
	if entry.timeoutCount > 0 || !entry.holder.isHealthy() || len(p.timers) < minDeferringCount || p.recentLatency.weight == 0 {
		return false
	}
	// One that has missed the last block before a gap looks overtaken. A later one may use the budget, to try other sites.
	awaitsNextBlock := now-p.lastDecidedAt > 2*latencyLifetime && entry.lastSentAt <= p.lastDecidedSend
	isUsual := now-entry.lastSentAt < time.Duration(latencyFactor*p.recentLatency.sum/p.recentLatency.weight)
	return (awaitsNextBlock || isUsual) && now-entry.createdAt < maxDeferredAge
}

// nodeShares keeps a Pool from concentrating its load on a few nodes. A rise of the whole network's latency suspends nearly all.
type nodeShares struct {
	avoidsSuspended, avoidsBusy, prefersSite, areMostHealthy bool
}

func (p *Pool) updateNodeShares(now time.Duration) {
	var healthyCount, timelyCount, spareCount, localCount, localSpareCount int
	for _, open := range p.streams {
		if !open.isHealthy() {
			continue
		}
		isTimely, isLocal := now >= open.suspendedUntil, open.node.Site == p.options.PreferredSite
		healthyCount, timelyCount, localCount = healthyCount+1, timelyCount+countIf(isTimely), localCount+countIf(isLocal)
		spareCount += countIf(isTimely && !open.isBusy)
		localSpareCount += countIf(isTimely && !open.isBusy && isLocal)
	}
	// If all are suspended they share the load anyway, and the Pool looks for others.
	p.avoidsSuspended, p.avoidsBusy = timelyCount == 0 || minSpareDivisor*timelyCount >= healthyCount, minSpareDivisor*spareCount >= healthyCount
	p.prefersSite = p.options.PreferredSite != "" && (minSpareDivisor*localSpareCount >= localCount || !p.avoidsBusy)
	p.areMostHealthy = maxUnhealthyDivisor*(len(p.streams)-healthyCount) <= len(p.streams)
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
