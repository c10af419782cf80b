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
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/storage/store"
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

	discoveryReason  = "comparing its chain with the peers outside its roster"
	unverifiedPrefix = "the log may lack votes, as after a restore, and "
)

// rosterChecker compares the node's chain with those of the peers outside its roster. The engine polls only
// members, and restored nodes can be a quorum of an old roster by themselves.
type rosterChecker struct {
	network   *p2p.Network
	client    *statesync.Client
	storage   *store.Store
	runner    *engineRunner
	published *publishedHead

	parameters       chain.Parameters
	isAutomaticStart bool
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
			table, nextHeight := r.getRoster()
			peers, quorumSize := slices.Concat(members, outsiders), snow.GetQuorumSize(r.parameters.Theta, table.GetSize(nextHeight))
			if result := r.compareChains(ctx, drawComparedPeers(peers)); isOutvoted(result, len(peers), quorumSize) {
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
	_, peers := r.listRecentPeers()
	peers = drawComparedPeers(peers)
	isUnverified := r.storage.Log.IsUnverified()
	bootstrapPeers, hasAllBootstrapPeers := r.network.ListBootstrapPeers()
	table, nextHeight := r.getRoster()
	for _, peer := range bootstrapPeers {
		// The engine itself waits for the answers of active members.
		slot, found := table.FindSlot(peer.ID)
		if isActive := found && table.GetMember(slot).IsActive(nextHeight); isUnverified && !isActive && !slices.Contains(peers, peer.ID) {
			peers = append(peers, peer.ID)
		}
	}
	switch result := r.compareChains(ctx, peers); {
	case result.AheadCount > 0:
		return fmt.Sprintf("%d peers outside its roster are ahead, so the node first fetches their chain", result.AheadCount)
	case !isUnverified:
		return ""
	case r.isAutomaticStart:
		return unverifiedPrefix + "the node was started automatically, so its peer addresses may be obsolete too; " +
			"if no running member reaches it, run `snownet restart --force` on it"
	case !hasAllBootstrapPeers:
		return fmt.Sprintf(unverifiedPrefix+"some bootstrap addresses do not resolve or do not answer (silent: %v); "+
			"start those nodes or, if they are gone, restart this node without their addresses: "+
			"`snownet host remove --force` for their hosts, then `snownet restart --all --force`", r.network.ListSilentBootstrapAddresses())
	case len(result.Unanswered) > 0:
		return fmt.Sprintf(unverifiedPrefix+"the validators %v outside its roster have not stated their height; start them, or repair the links to them", result.Unanswered)
	default:
		return ""
	}
}

func (r *rosterChecker) getRoster() (table *roster.Roster, nextHeight uint64) {
	r.runner.inspect(func(e *engine.Engine, _ time.Duration) {
		table, nextHeight = e.GetState().Roster, e.GetState().Height+1
	})
	return table, nextHeight
}

func (r *rosterChecker) listRecentPeers() (members, outsiders []chain.ValidatorID) {
	table, _ := r.getRoster()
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

// drawComparedPeers shuffles peers, and returns the first comparedPeerCount.
func drawComparedPeers(peers []chain.ValidatorID) []chain.ValidatorID {
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(len(peers), comparedPeerCount)]
}

func (r *rosterChecker) compareChains(ctx context.Context, peers []chain.ValidatorID) statesync.Comparison {
	if len(peers) == 0 {
		return statesync.Comparison{}
	}
	return r.client.CompareChains(ctx, peers, r.published.getHead().Head)
}

// isOutvoted reports whether result, from a sample of peerCount peers, shows that the node is the one on a fork.
// Most peers must contradict it, and as many as a quorum of its roster, since fewer may be on a fork themselves.
func isOutvoted(result statesync.Comparison, peerCount, quorumSize int) bool {
	return result.ForkedCount > result.SameCount+1 && result.ForkedCount*peerCount >= quorumSize*min(peerCount, comparedPeerCount)
}
