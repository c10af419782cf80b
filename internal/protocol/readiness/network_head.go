package readiness

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
)

const (
	// maxHeightMarks caps Gates.heightMarks. Past it, newer heights are not marked.
	maxHeightMarks = 64
	// A claimed height is compared with the answers of the last maxRecentReports members, for reportLifetime.
	maxRecentReports, reportLifetime = 32, 2 * time.Second
	// maxTrailTime exceeds the fetch of one lost block.
	maxTrailTime, trailMemory = 200 * time.Millisecond, 2 * time.Second
	// epochClaimLifetime leaves the driver time to confirm a later epoch, which it then stores.
	epochClaimLifetime = 5 * time.Second
)

// heightMark says when a peer first reported an accepted height.
type heightMark struct {
	height uint64
	at     time.Duration
}

// recentReport is the GreatestHeight of a member's last answer.
type recentReport struct {
	from           chain.ValidatorID
	greatestHeight uint64
	askedAt        time.Duration
}

// GetNetworkHead returns the greatest accepted height and epoch that peers claim. Each may be 0 if the node has reached it.
func (g *Gates) GetNetworkHead() (height uint64, epoch uint32) {
	return g.getNetworkHeight(), max(g.requiredEpoch, uint32(g.epochClaims.getHighest().value))
}

// GetLeadingPeer returns the peer that claims the greatest accepted height, and that height, or 0 if none is ahead.
func (g *Gates) GetLeadingPeer() (peer chain.ValidatorID, height uint64) {
	highest := g.heightClaims.getHighest()
	return highest.from, highest.value
}

func (g *Gates) getNetworkHeight() uint64 { return g.heightClaims.getHighest().value }

// GetLag returns how long before now a peer first reported a height that is not yet durable here.
func (g *Gates) GetLag(now time.Duration) time.Duration {
	if len(g.heightMarks) == 0 {
		return 0
	}
	return now - g.heightMarks[0].at
}

// HasTrailed reports whether, within trailMemory, the node has lacked a block for maxTrailTime after a peer had accepted it.
func (g *Gates) HasTrailed(now time.Duration) bool { return now < g.trailedUntil }

func (g *Gates) updateTrailing() {
	index := slices.IndexFunc(g.heightMarks, func(mark heightMark) bool { return mark.height > g.chain.GetTip().Height })
	if index >= 0 && g.step.Now-g.heightMarks[index].at > maxTrailTime {
		g.trailedUntil = g.step.Now + trailMemory
	}
}

// IsFarBehind reports whether polls alone cannot bring the node up to date.
func (g *Gates) IsFarBehind() bool {
	height, epoch := g.GetNetworkHead()
	return height > g.chain.GetHorizon() || epoch > g.step.Epoch
}

// NoteEpoch records the epoch that a peer claims in a query or an answer.
func (g *Gates) NoteEpoch(from chain.ValidatorID, epoch uint32) {
	if epoch > g.step.Epoch {
		g.epochClaims.replace(claim{from, uint64(epoch), g.step.Now}, g.step.Now)
	}
}

// RetractEpoch records that a peer has answered in this node's epoch.
func (g *Gates) RetractEpoch(from chain.ValidatorID, askedAt time.Duration) {
	g.epochClaims.replace(claim{from: from}, askedAt)
}

// expireEpochClaims drops the claims of peers that have fallen silent, if the node had already served in its epoch.
func (g *Gates) expireEpochClaims() {
	if g.hasServed {
		g.epochClaims = slices.DeleteFunc(g.epochClaims, func(listed claim) bool { return g.step.Now-listed.receivedAt > epochClaimLifetime })
	}
}

// RequireEpoch keeps the node far behind until it has reached epoch.
func (g *Gates) RequireEpoch(epoch uint32) { g.requiredEpoch = max(g.requiredEpoch, epoch) }

// NoteQuery records the height that a peer outside the roster has decided, while the disk gate is closed.
// A node whose disk predates that peer's join would never query it.
func (g *Gates) NoteQuery(from chain.ValidatorID, query *message.Query) {
	if g.phase != CheckingDisk || query.FromHeight <= g.chain.GetHorizon()+1 {
		return
	}
	if _, isInRoster := g.peers.GetRoster().FindSlot(from); !isInRoster {
		g.noteHeightClaim(from, g.step.Now, query.FromHeight-1)
	}
}

func (g *Gates) noteRecentReport(from chain.ValidatorID, askedAt time.Duration, report message.Report) {
	g.recentReports = slices.DeleteFunc(g.recentReports, func(other recentReport) bool { return other.from == from })
	if report.IsDiskChecked {
		g.recentReports = slices.Delete(g.recentReports, 0, max(0, len(g.recentReports)+1-maxRecentReports))
		g.recentReports = append(g.recentReports, recentReport{from, report.GreatestHeight, askedAt})
	}
}

func (g *Gates) noteHeightClaim(from chain.ValidatorID, askedAt time.Duration, height uint64) {
	previousHeight := g.getNetworkHeight()
	g.heightClaims.replace(claim{from, height, g.step.Now}, askedAt)
	if g.pruneHeightClaims(); g.getNetworkHeight() > previousHeight && len(g.heightMarks) < maxHeightMarks {
		g.heightMarks = append(g.heightMarks, heightMark{g.getNetworkHeight(), g.step.Now})
	}
}

// pruneHeightClaims drops the claims that are durable here or refuted, and what was derived from them.
func (g *Gates) pruneHeightClaims() {
	durableHeight := g.chain.GetState().Height
	g.heightClaims.dropUpTo(durableHeight)
	for len(g.heightClaims) > 0 && g.isRefuted(g.heightClaims.getHighest()) {
		g.heightClaims = g.heightClaims[:len(g.heightClaims)-1]
	}
	networkHeight := g.getNetworkHeight()
	g.votingHeight = min(g.votingHeight, networkHeight)
	g.heightMarks = slices.DeleteFunc(g.heightMarks, func(mark heightMark) bool { return mark.height <= durableHeight || mark.height > networkHeight })
}

// isRefuted reports whether recent answers contradict a claimed height. A quorum locks each accepted block,
// so a quorum cannot also be below it. In a large roster the majority of a sample stands in for the quorum.
// That sample may be the minority of a partition that has just healed, so it counts only while this node
// accepts blocks, or against a claim that its sender does not repeat.
func (g *Gates) isRefuted(height claim) bool {
	if height.value <= g.chain.GetTip().Height {
		return false
	}
	oldestAt, belowCount, reportCount := g.step.Now-reportLifetime, 0, 0
	for _, report := range g.recentReports {
		if report.askedAt < max(oldestAt, g.resumedAt) {
			continue
		}
		if reportCount++; report.greatestHeight < height.value {
			belowCount++
		}
	}
	trustsSample := g.phase == Ready && g.lastProgressAt >= oldestAt || height.receivedAt < oldestAt
	return belowCount >= g.chain.GetQuorumSize(g.chain.GetState().Height+1) ||
		trustsSample && belowCount >= witnessSampleSize && 2*belowCount > reportCount
}
