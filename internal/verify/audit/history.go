package audit

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/verify/finding"
)

// At most maxSampledBlocks blocks are read again, from each of maxSampledNodes nodes.
const (
	maxSampledBlocks = 32
	maxSampledNodes  = 16
)

// listStoredRanges returns the heights whose blocks the node stored at its last answer.
func (v nodeView) listStoredRanges() []client.HeightRange {
	ranges := slices.Clone(v.status.HistoryRanges)
	if fromHeight := v.status.HistoryFromHeight; fromHeight > 0 && fromHeight <= v.height {
		// The newest range has grown since the status.
		ranges = slices.DeleteFunc(ranges, func(stored client.HeightRange) bool { return stored.Last >= fromHeight })
		ranges = append(ranges, client.HeightRange{First: fromHeight, Last: v.height})
	}
	return ranges
}

func (v nodeView) storesHeight(height uint64) bool {
	return slices.ContainsFunc(v.listStoredRanges(), func(stored client.HeightRange) bool { return stored.First <= height && height <= stored.Last })
}

// findArchive returns a serving archive node that stores height, or nil.
func (a *auditor) findArchive(height uint64) *auditedNode {
	for _, node := range a.listServingNodes() {
		if view := node.getView(); view.status.Archive && view.storesHeight(height) {
			return node
		}
	}
	return nil
}

// listGaps returns the heights from 1 to the highest in ranges that no range contains.
func listGaps(ranges []client.HeightRange) (gaps []client.HeightRange) {
	slices.SortFunc(ranges, func(x, y client.HeightRange) int { return cmp.Compare(x.First, y.First) })
	nextHeight := uint64(1)
	for _, stored := range ranges {
		if stored.First > nextHeight {
			gaps = append(gaps, client.HeightRange{First: nextHeight, Last: stored.First - 1})
		}
		nextHeight = max(nextHeight, stored.Last+1)
	}
	return gaps
}

// checkHistory requires that a network with an archive node stores every accepted block somewhere.
// Without one, pruning is what the operator chose, and so are the heights that the chain records as discarded.
func (a *auditor) checkHistory() error {
	timeline, err := a.network.ReadEvents()
	if err != nil {
		return err
	}
	evictedNames, unlistedHeight := a.reference.roster.listEvictedNames(), uint64(0)
	var ranges []client.HeightRange
	var archiveSet client.ArchiveSet
	var answeringArchive, silentArchive, emptyArchive string
	var archiveStatuses []client.Status
	hasReportByName := map[string]bool{}
	for _, node := range a.listNodes() {
		view := node.getView()
		// A node that has not opened its data directory reports no block, and no range.
		hasReported := view.isAnswering() && view.status.AcceptedBlockID != ""
		isEmpty := slices.Contains(a.emptyNodes, node.Name)
		if hasReportByName[node.Name] = hasReported || isEmpty; hasReported && !node.forked {
			ranges = append(ranges, view.listStoredRanges()...)
			if set := view.status.ArchiveSet; set != nil && set.Height >= archiveSet.Height {
				archiveSet = *set
			}
		}
		if isArchive := node.Archive || view.status.Archive; isArchive && hasReported {
			answeringArchive, archiveStatuses = node.Name, append(archiveStatuses, view.status)
			a.checkHistoryStores(node.Name, view.status)
			if set := view.status.ArchiveSet; set != nil {
				evictedNames, unlistedHeight = append(evictedNames, set.EvictedNodes...), max(unlistedHeight, set.UnlistedHeight)
			}
		} else if isArchive && isEmpty {
			emptyArchive = node.Name
		} else if isArchive {
			silentArchive = node.Name
		}
	}
	if answeringArchive == "" { // Only an archive node that answers has searched its peers.
		silentArchive = cmp.Or(silentArchive, emptyArchive)
	}
	states := timeline.GetLastStates()
	evictedNames = slices.DeleteFunc(evictedNames, func(name string) bool { return states[name] != nil && states[name].Left })
	for _, discarded := range archiveSet.Discarded {
		a.findings.addNote(durability, "heights %d to %d are discarded", discarded.First, discarded.Last)
	}
	for _, gap := range listGaps(append(ranges, archiveSet.Discarded...)) {
		switch holders := listPossibleHolders(hasReportByName, archiveStatuses, evictedNames); {
		case silentArchive != "":
			a.findings.recordMissingEvidence(checkHistory, finding.Location{Node: silentArchive, Height: gap.First},
				"no node that answers stores heights %d to %d: start the archive node %s", gap.First, gap.Last, silentArchive)
		case slices.ContainsFunc(archiveStatuses, func(status client.Status) bool {
			return len(inventory.Heights{gap}.Intersect(status.UnprovenRanges)) > 0
		}):
			a.findings.recordMissingEvidence(checkHistory, finding.Location{Node: answeringArchive, Height: gap.First},
				"no node that answers stores heights %d to %d, but a history store may: see 'snownet status'", gap.First, gap.Last)
		case answeringArchive != "" && len(holders) > 0:
			a.findings.recordMissingEvidence(checkHistory, finding.Location{Node: holders[0], Height: gap.First},
				"no node that answers stores heights %d to %d: start or drain %s, which may store them (such nodes in all: %d)", gap.First, gap.Last, holders[0], len(holders))
		case answeringArchive != "" && gap.First <= unlistedHeight+a.genesis.Parameters.Depth && unlistedHeight > 0:
			a.findings.recordMissingEvidence(checkHistory, finding.Location{Node: answeringArchive, Height: gap.First},
				"no node that answers stores heights %d to %d: start any validator that was evicted up to height %d, which the chain does not list", gap.First, gap.Last, unlistedHeight)
		case answeringArchive != "":
			a.findings.recordViolation(checkHistory, finding.Location{Node: answeringArchive, Height: gap.First},
				"the accepted blocks at heights %d to %d are lost: neither the archive node %s nor any other node stores them", gap.First, gap.Last, answeringArchive)
		}
	}
	return nil
}

// checkHistoryStores names each store with a problem. Blocks that only failing stores hold cannot be checked.
func (a *auditor) checkHistoryStores(archiveName string, status client.Status) {
	hasAnsweringStore := slices.ContainsFunc(status.HistoryStores, func(store client.HistoryStore) bool { return store.Error == "" })
	for _, store := range status.HistoryStores {
		if problem := store.DescribeProblem(); problem != "" && !hasAnsweringStore && len(status.TieredRanges) > 0 {
			a.findings.recordMissingEvidence(checkHistory, finding.Location{Node: archiveName, Height: status.TieredRanges[0].First}, "%s reports that %s", archiveName, problem)
		} else if problem != "" {
			a.findings.addNote(durability, "%s reports that %s", archiveName, problem)
		}
	}
}

// listPossibleHolders returns the sorted names of the nodes without a report: the listed ones, evictedNames, and those of the archive set.
func listPossibleHolders(hasReportByName map[string]bool, archiveStatuses []client.Status, evictedNames []string) []string {
	names := append(slices.Collect(maps.Keys(hasReportByName)), evictedNames...)
	for _, status := range archiveStatuses {
		names = append(names, status.KnownArchives...)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return hasReportByName[name] })
}

// sampledBlock is what source said about the block at height.
type sampledBlock struct {
	source      string
	height      uint64
	contentHash chain.Hash
}

// blockSample is a uniform sample of the replayed blocks.
type blockSample struct {
	blocks       []sampledBlock
	offeredCount int
}

// hashContents covers what a block's ID does not: the transfers and outcomes as a node reports them.
func hashContents(block client.Block) chain.Hash {
	return chain.ComputeHash(fmt.Append(nil, block.ID, block.Transfers))
}

func (s *blockSample) offerBlock(source string, block client.Block) {
	if s.offeredCount++; len(s.blocks) < maxSampledBlocks {
		s.blocks = append(s.blocks, sampledBlock{source, block.Height, hashContents(block)})
	} else if index := rand.IntN(s.offeredCount); index < maxSampledBlocks {
		s.blocks[index] = sampledBlock{source, block.Height, hashContents(block)}
	}
}

// checkStoredBlocks reads the sampled blocks from several nodes, which may have executed,
// imported or backfilled them, and compares them with the reference chain.
func (a *auditor) checkStoredBlocks(ctx context.Context) {
	nodes := slices.DeleteFunc(a.listServingNodes(), func(node *auditedNode) bool { return node.forked })
	runConcurrently(nodes[:min(len(nodes), maxSampledNodes)], func(node *auditedNode) {
		ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
		defer cancel()
		view := node.getView()
		for _, sampled := range a.reference.sampledBlocks.blocks {
			if !view.storesHeight(sampled.height) {
				continue
			}
			block, err := node.api.GetBlock(ctx, sampled.height)
			if err == nil && hashContents(block) != sampled.contentHash {
				a.findings.recordViolation(checkStoredBlock, node.getLocation(sampled.height), "%s and %s report different transfers or outcomes at height %d", node.Name, sampled.source, sampled.height)
				return
			}
		}
	})
}

// listEvictedNames returns the nodes whose last replayed change is an eviction.
func (h *rosterHistory) listEvictedNames() (names []string) {
	for name, changes := range h.changes {
		if changes[len(changes)-1].kind == changeEvict {
			names = append(names, name)
		}
	}
	return names
}
