package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
)

// spanRecordInterval is the pause between an archive node's requests to record base spans. The other
// members together make about as many.
const spanRecordInterval = 300 * time.Millisecond

// CheckAncestry says whether the node's accepted chain has the block blockID at height. It may ask peers, and
// returns an error exactly if the Verdict is ancestry.Unknown.
func (n *Node) CheckAncestry(ctx context.Context, height uint64, blockID chain.Hash) (ancestry.Verdict, error) {
	s := n.currentSession.Load()
	if height == 0 {
		return ancestry.CompareIDs(n.config.GenesisHash, blockID), nil
	} else if s == nil {
		return ancestry.Unknown, errNotCaughtUp
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	return s.syncClient.CheckAncestry(ctx, height, blockID)
}

// collectIDLists keeps the history supplied with the ID lists that prove its blocks and its peers' heads.
func (d *driver) collectIDLists(ctx context.Context) error {
	s := d.session
	collector := statesync.NewListCollector(s.syncClient)
	for pause := time.Duration(0); s.network.Sleep(ctx, pause); {
		switch err := collector.CollectLists(ctx); {
		case err == nil:
			pause = backfillInterval
		case errors.Is(err, storage.ErrSyncFailed):
			return err
		default:
			s.node.logger.Debug("collecting ID lists paused", "error", err)
			pause = min(2*max(pause, superviseInterval), maxBackfillInterval)
		}
	}
	return nil
}

// recordBaseSpans asks the chain to record the hashes of the spans below its format switch, until it has them all.
func (d *driver) recordBaseSpans(ctx context.Context) error {
	s, stored := d.session, d.session.node.storage.History
	for s.network.Sleep(ctx, spanRecordInterval) {
		view := s.syncClient.GetChainView()
		var adopted []interval.Range
		if heights := s.adoptedHeights.Swap(nil); heights != nil {
			adopted = interval.Intersect([]interval.Range{*heights}, stored.ListUnrecordedRanges())
		}
		switch {
		case view.Format == chain.Format0:
		case len(stored.GetAccumulator().ListUnrecordedSpans()) == 0:
			return nil
		case stored.IsArchive() || len(adopted) > 0 || rand.N(max(1, view.Roster.GetSize(view.Height+1))) == 0:
			if record := stored.DeriveSpanRecord(adopted); record != nil {
				s.submitArchiveChanges(view.Height, chain.RosterChange{Kind: chain.RecordSpans, Spans: record})
			}
		}
	}
	return nil
}

// addWithheldStatus reports the stored blocks up to headHeight that the node cannot prove, and those that its peers may be unable to.
func (n *Node) addWithheldStatus(status *client.Status, headHeight uint64) {
	status.UnrecordedRanges = convertRanges(n.storage.History.ListUnrecordedRanges())
	withheld := interval.Intersect(n.storage.History.ListWithheldRanges(), []interval.Range{{First: 1, Last: headHeight}})
	if status.WithheldRanges = convertRanges(withheld); len(withheld) > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("the node withholds its blocks at heights %d to %d (such ranges in all: %d), because nothing proves them to be on its chain; "+
			"start the archive nodes, and see docs/state-sync.md#ancestry", withheld[0].First, withheld[0].Last, len(withheld)))
	}
}
