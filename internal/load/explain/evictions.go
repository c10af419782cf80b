package explain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

const (
	// The search for evictions tries maxSearchNodes nodes, each for searchTimeout.
	maxSearchNodes = 3
	searchTimeout  = 30 * time.Second
)

// interval is a span of wall-clock time.
type interval struct{ beginUnixMs, endUnixMs int64 }

// loadEvictions adds the evictions that took effect within span to e.evictionTimes.
func (e *Explainer) loadEvictions(ctx context.Context, span interval) error {
	if err, isSearched := e.searchErrors[span]; isSearched {
		return err
	}
	nodes := inventory.Inventory{Nodes: e.nodes}.Filter(func(node inventory.NodeStatus) bool {
		return node.Detail != nil && !node.InEarlierEpoch && node.Health != client.HealthDiverged
	})
	slices.SortStableFunc(nodes, func(a, b inventory.NodeStatus) int {
		return cmp.Or(cmp.Compare(inventory.GetRecency(b.Health), inventory.GetRecency(a.Health)),
			cmp.Compare(a.Detail.HistoryFromHeight, b.Detail.HistoryFromHeight), cmp.Compare(b.Detail.AcceptedHeight, a.Detail.AcceptedHeight))
	})
	err := errors.New("no node answers")
	for _, node := range nodes[:min(len(nodes), maxSearchNodes)] {
		if err = e.readEvictions(ctx, node, span); err == nil {
			break
		}
	}
	e.searchErrors[span] = err
	return err
}

func (e *Explainer) readEvictions(ctx context.Context, node inventory.NodeStatus, span interval) error {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	httpClient := inventory.NewHTTPClient(e.connector, 1)
	defer httpClient.CloseIdleConnections()
	source, lastHeight := client.New(node.APIURL).WithHTTPClient(httpClient).WithoutChainChecks(), node.Detail.AcceptedHeight
	firstHeight, err := findHeightAt(ctx, source, max(1, node.Detail.HistoryFromHeight), lastHeight, span.beginUnixMs)
	if err != nil || firstHeight > lastHeight {
		return err
	}
	// scheduled maps a height to the members that its roster is the first to lack.
	scheduled := map[uint64][]string{}
	for block, err := range source.StreamBlocks(ctx, firstHeight, lastHeight) {
		if err != nil || block.TimeUnixMs > span.endUnixMs {
			return err
		}
		for _, change := range block.RosterChanges {
			if height := block.Height + e.ledger.Genesis.Parameters.Depth; change.Kind == "evict" {
				scheduled[height] = append(scheduled[height], change.Name)
			}
		}
		for _, name := range scheduled[block.Height+1] {
			e.evictionTimes[name] = append(e.evictionTimes[name], block.TimeUnixMs)
		}
	}
	return nil
}

// findHeightAt returns the first height whose block was proposed at or after unixMs, or lastHeight+1.
// It fails if that height may be below firstHeight.
func findHeightAt(ctx context.Context, source *client.Client, firstHeight, lastHeight uint64, unixMs int64) (height uint64, err error) {
	offset := sort.Search(int(lastHeight+1-firstHeight), func(offset int) bool {
		var block client.Block
		if err == nil {
			block, err = source.GetBlock(ctx, firstHeight+uint64(offset))
		}
		return block.TimeUnixMs >= unixMs
	})
	if err == nil && offset == 0 && firstHeight > 1 {
		err = fmt.Errorf("the blocks below height %d are pruned", firstHeight)
	}
	return firstHeight + uint64(offset), err
}

// wasEvicted reports whether a loaded eviction of the node took effect within span.
func (e *Explainer) wasEvicted(name string, span interval) bool {
	return slices.ContainsFunc(e.evictionTimes[name], func(unixMs int64) bool { return span.beginUnixMs <= unixMs && unixMs <= span.endUnixMs })
}
