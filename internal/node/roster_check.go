package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/protocol/engine"
)

const (
	// discoveryTime is how long a starting node listens for peers that its disk does not know. They probe
	// a silent member several times a second.
	discoveryTime = time.Second
	// rosterCheckInterval is the pause between checks once the engine's disk gate has opened.
	rosterCheckInterval = 500 * time.Millisecond
	// A comparison asks up to comparedPeerCount of the peers that were heard from within recentPeerAge.
	comparedPeerCount, recentPeerAge = 9, 10 * time.Second
	// maxComparisonInterval is the pause between comparisons, unless more peers outside the roster are heard.
	maxComparisonInterval = 5 * time.Second

	discoveryReason = "comparing its chain with the peers outside its roster"
)

// rosterChecker compares the node's chain with those of the peers outside its roster. The engine polls only
// members, and restored nodes can be a quorum of an old roster by themselves.
type rosterChecker struct {
	network   *p2p.Network
	client    *statesync.Client
	storage   *store.Store
	runner    *engineRunner
	published *publishedHead
}

// run opens the engine's disk gate once no such peer is ahead, and then watches for a fork.
func (r *rosterChecker) run(ctx context.Context) error {
	r.network.Sleep(ctx, discoveryTime)
	for reason := discoveryReason; reason != "" && ctx.Err() == nil; r.network.Sleep(ctx, rosterCheckInterval) {
		reason = r.findReasonToWait(ctx)
		r.runner.step(func(e *engine.Engine, _ time.Duration) { e.SetRosterUnverified(reason) })
	}
	return r.watchForFork(ctx)
}

// watchForFork compares chains while most peers are outside the node's roster, or while it accepts no blocks.
func (r *rosterChecker) watchForFork(ctx context.Context) error {
	var comparedAt time.Time
	for lastOutsiderCount := 0; ctx.Err() == nil; {
		members, outsiders := r.listRecentPeers()
		isSuspicious := len(outsiders) > len(members)+1 || r.runner.getStatus().Health == engine.Stalled
		if isSuspicious && (len(outsiders) > lastOutsiderCount || time.Since(comparedAt) > maxComparisonInterval) {
			// Most peers must contradict the node, since one of them may itself be on a fork.
			if result := r.compareChains(ctx, slices.Concat(members, outsiders)); result.ForkedCount > result.SameCount+1 {
				return &lineage.DivergenceError{Cause: result.Fork}
			}
			comparedAt = time.Now()
		}
		// A large network checks less often, since in a stall all of its nodes open streams.
		lastOutsiderCount = len(outsiders)
		r.network.Sleep(ctx, rosterCheckInterval*time.Duration(1+len(members)/comparedPeerCount))
	}
	return nil
}

// findReasonToWait says why the node's roster may be obsolete, or returns "".
func (r *rosterChecker) findReasonToWait(ctx context.Context) string {
	if status := r.runner.getStatus(); status.Voting || status.ServesReads {
		return "" // A running member has confirmed the roster.
	}
	if _, outsiders := r.listRecentPeers(); len(outsiders) > 0 {
		if result := r.compareChains(ctx, outsiders); result.AheadCount > 0 {
			return fmt.Sprintf("%d peers outside its roster are ahead, so the node first fetches their chain", result.AheadCount)
		}
	}
	if silent := r.network.ListSilentBootstrapAddresses(); len(silent) > 0 && r.storage.Log.IsUnverified() {
		return fmt.Sprintf("the log may lack votes, as after a restore, and the bootstrap addresses %v do not answer; "+
			"start those nodes or, if they are gone, restart this node without their addresses", silent)
	}
	return ""
}

func (r *rosterChecker) listRecentPeers() (members, outsiders []chain.ValidatorID) {
	var table *roster.Roster
	r.runner.inspect(func(e *engine.Engine, _ time.Duration) { table = e.GetState().Roster })
	for _, peer := range r.network.ListPeers() {
		if time.Since(peer.LastHeard) > recentPeerAge {
			break
		}
		if _, found := table.FindSlot(peer.ID); found {
			members = append(members, peer.ID)
		} else {
			outsiders = append(outsiders, peer.ID)
		}
	}
	return members, outsiders
}

func (r *rosterChecker) compareChains(ctx context.Context, peers []chain.ValidatorID) statesync.Comparison {
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return r.client.CompareChains(ctx, peers[:min(len(peers), comparedPeerCount)], r.storage.History, r.published.getHead().Head)
}
