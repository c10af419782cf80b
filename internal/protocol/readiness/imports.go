package readiness

import "time"

// A node that does not gain on its peers leaves the missing blocks to its driver, whose import needs no signature
// check, no vote, few queries and one sync for several blocks. See journal/rolling-restarts.md.
const (
	// The gap is sampled every minGapInterval, or gapIntervalRoundTrips, in which fetches can close it.
	minGapInterval, gapIntervalRoundTrips = 1500 * time.Millisecond, 10
	// minImportedBlocks is about what the chain grows by during an import's round trips.
	minImportedBlocks = 6
	// relapseTime exceeds the time between the imports of a node that cannot keep up.
	relapseTime = 5 * time.Second
)

// importState follows the gap between the tip and the peers' accepted height.
type importState struct {
	sampledAt time.Duration
	gap       uint64
	// targetHeight is 0 unless the driver is importing.
	targetHeight uint64
}

// IsImporting reports whether the node fetches no blocks, and polls only to keep its view of the peers.
func (g *Gates) IsImporting() bool {
	return g.imports.targetHeight != 0 || g.IsFarBehind() && g.GetLag(g.step.Now) > minGapInterval
}

// MayRelapse reports whether the node has fallen behind while it served, and has imported blocks within relapseTime. It
// then looks current for a moment, but clients that it attracted would wait for its next import.
func (g *Gates) MayRelapse(now time.Duration) bool { return now < g.relapsesUntil }

// updateImport begins an import if the gap has shrunk by less than a quarter in one interval. It ends one at its target,
// or without progress. Fetches then get another interval, since only they can close the last gap.
func (g *Gates) updateImport() {
	state, now, networkHeight := &g.imports, g.step.Now, g.getNetworkHeight()
	gap := networkHeight - min(networkHeight, g.chain.GetTip().Height)
	interval := max(minGapInterval, gapIntervalRoundTrips*g.peers.GetRoundTrip())
	if state.targetHeight != 0 && (g.phase == Ready || g.MayRelapse(now)) {
		g.relapsesUntil = now + relapseTime
	}
	switch {
	case state.targetHeight != 0:
		if g.chain.GetRoot().Height >= min(state.targetHeight, networkHeight) || now-max(state.sampledAt, g.lastProgressAt) > 2*interval {
			*state = importState{sampledAt: now, gap: gap}
		}
	case now-state.sampledAt >= interval:
		if min(gap, state.gap) >= minImportedBlocks && 4*gap > 3*state.gap && g.GetLag(now) > interval/2 {
			state.targetHeight = networkHeight
		}
		state.sampledAt, state.gap = now, gap
	}
}
