package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/verify/finding"
)

const (
	accountPageSize = 100_000
	// The whole account table is read from as many nodes as both limits allow, and at least one.
	maxTableBalances = 3_000_000
	maxTableNodes    = 32
	// maxTableFailures is the number of nodes that may fail to list their accounts before no more are asked.
	maxTableFailures = 8
	// comparisonTimeout is how long the last comparison waits for nodes that should answer.
	comparisonTimeout = 10 * time.Second
	comparisonRetry   = 500 * time.Millisecond
)

// compareNodes extends the reference chain to every node's latest status and read, and compares
// both with it. A block's ID covers its ancestors, so one ID proves that a whole chain is a prefix.
func (a *auditor) compareNodes(ctx context.Context) {
	nodes := a.listNodes()
	views := make(map[*auditedNode]nodeView, len(nodes))
	for _, node := range nodes {
		views[node] = node.getView()
	}
	slices.SortStableFunc(nodes, func(x, y *auditedNode) int {
		return cmp.Compare(views[x].account.AcceptedHeight, views[y].account.AcceptedHeight)
	})
	for _, node := range nodes {
		if view := views[node]; view.readUnixMs > node.checkedReadUnixMs && !node.forked {
			node.checkedReadUnixMs = view.readUnixMs
			a.extendReference(ctx, view.account.AcceptedHeight)
			a.reference.checkAccount(node.Name, view.account)
		}
	}
	a.extendReference(ctx, a.getHighestHeight())
	statusByBlock := map[string]client.Status{}
	for _, node := range nodes {
		view := views[node]
		if view.statusError != nil {
			node.uncomparedReason = view.statusError.Error()
		}
		if view.statusUnixMs == 0 || node.forked {
			continue
		}
		status := view.status
		a.recordDisagreement(node, status)
		a.recordForgeries(node, status)
		if status.Health == client.HealthDiverged {
			node.forked = true
			a.findings.recordViolation(checkDivergence, node.getLocation(status.AcceptedHeight), "%s reports that it has diverged at height %d: %s", node.Name, status.AcceptedHeight, status.Reason)
		}
		if status.AcceptedBlockID == "" {
			node.uncomparedReason = "its status names no block: " + status.Reason
			continue
		}
		a.compareBlockID(node, status.AcceptedHeight, status.AcceptedBlockID)
		if other, ok := statusByBlock[status.AcceptedBlockID]; !ok {
			statusByBlock[status.AcceptedBlockID] = status
		} else if other.Digest != status.Digest {
			a.findings.recordViolation(checkDigest, node.getLocation(status.AcceptedHeight), "%s and %s have different execution digests at height %d", other.Name, node.Name, status.AcceptedHeight)
		}
	}
}

// compareBlockID compares the last block of a node's chain with the reference chain.
func (a *auditor) compareBlockID(node *auditedNode, height uint64, id string) {
	if height > a.reference.height && node.aheadHeight <= a.reference.height {
		node.aheadHeight, node.aheadReferenceHeight = height, a.reference.height
	}
	expectedID, ok := a.reference.getBlockID(height)
	switch {
	case !ok:
		node.uncomparedReason = fmt.Sprintf("its last block is at height %d, and heights %d to %d could be read", height, a.reference.linkedFrom, a.reference.height)
	case id != expectedID:
		node.forked = true
		a.findings.recordViolation(checkChainPrefix, node.getLocation(height), "%s has forked: its block at height %d is %.16s, expected %.16s", node.Name, height, id, expectedID)
	default:
		node.compared = true
	}
}

// compareStoredChains compares the data directories of the nodes that serve no reads. Such a node
// may be stopped or paused, or may refuse to serve because its chain is a fork.
func (a *auditor) compareStoredChains(ctx context.Context) error {
	nodes := slices.DeleteFunc(a.listNodes(), func(node *auditedNode) bool {
		view := node.getView()
		return node.forked || node.compared && view.isAnswering() && view.readUnixMs >= view.statusUnixMs
	})
	heads := make(map[*auditedNode]*observe.StoredHead, len(nodes))
	for _, node := range nodes {
		heads[node] = &observe.StoredHead{}
	}
	runConcurrently(nodes, func(node *auditedNode) {
		ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
		defer cancel()
		if head, err := a.network.ReadStoredHead(ctx, node.Node); err == nil {
			*heads[node] = head
		}
	})
	// A node that is catching up advances after the poll, so only a later poll is sure to cover its head.
	if slices.ContainsFunc(nodes, func(node *auditedNode) bool { return heads[node].Height > a.reference.height }) {
		if err := a.pollAllNodes(ctx); err != nil {
			return err
		}
		a.compareNodes(ctx)
	}
	for _, node := range nodes {
		if head := heads[node]; head.Height > 0 && !node.forked {
			a.compareBlockID(node, head.Height, head.ID.String())
		}
	}
	return nil
}

// compareAllChains is the last comparison. It retries while a node that should be up is uncompared,
// or while any node is ahead of the serving nodes.
func (a *auditor) compareAllChains(ctx context.Context) error {
	for deadline := time.Now().Add(a.comparisonTimeout); ; {
		if err := a.pollAllNodes(ctx); err != nil {
			return err
		}
		a.compareNodes(ctx)
		if err := a.compareStoredChains(ctx); err != nil {
			return err
		}
		timeline, err := a.network.ReadEvents()
		if err != nil {
			return err
		}
		states := timeline.GetLastStates()
		missing := slices.DeleteFunc(a.listNodes(), func(node *auditedNode) bool {
			isAhead := node.aheadHeight > a.reference.height && len(a.listServingNodes()) > 0
			isDown := states[node.Name] != nil && !states[node.Name].IsExpectedToAnswer()
			return node.forked || !isAhead && (node.compared || isDown)
		})
		if len(missing) == 0 || time.Now().After(deadline) || !clock.Sleep(ctx, comparisonRetry) {
			for _, node := range missing {
				a.reportUncomparedNode(node)
			}
			return context.Cause(ctx)
		}
	}
}

// reportUncomparedNode records why a node's chain is not known to be a prefix. A node that stayed
// ahead of the serving nodes while those accepted new blocks is on another chain.
func (a *auditor) reportUncomparedNode(node *auditedNode) {
	if node.aheadHeight > a.reference.height && a.reference.height > node.aheadReferenceHeight && a.hasCurrentReference() {
		node.forked = true
		a.findings.recordViolation(checkChainPrefix, node.getLocation(node.aheadHeight), "%s has forked: it had accepted height %d before the serving nodes accepted their heights %d to %d",
			node.Name, node.aheadHeight, node.aheadReferenceHeight+1, a.reference.height)
		return
	}
	a.findings.recordMissingEvidence(checkChainPrefix, node.getLocation(0), "the chain of %s: %s", node.Name, node.uncomparedReason)
}

// checkAccountTables compares every balance, and the supply, on some of the serving nodes.
func (a *auditor) checkAccountTables(ctx context.Context) {
	tableLimit, tableCount, failureCount := max(1, min(maxTableNodes, maxTableBalances/a.genesis.AccountCount)), 0, 0
	var lastError error
	for _, node := range a.listServingNodes() {
		if tableCount == tableLimit || failureCount == maxTableFailures || node.forked {
			continue
		}
		if err := a.checkAccountTable(ctx, node); err != nil {
			failureCount, lastError = failureCount+1, err
		} else {
			tableCount++
		}
	}
	if tableCount == 0 && lastError != nil {
		a.findings.recordMissingEvidence(checkAccountTable, finding.Location{}, "%d serving nodes did not list their accounts: %v", failureCount, lastError)
	}
	a.checkReportedSupplies(ctx)
	if err := a.reference.model.checkSupply(); err != nil {
		a.findings.recordViolation(checkSupply, finding.Location{Height: a.reference.replayedHeight}, "at height %d %v", a.reference.replayedHeight, err)
	}
}

func (a *auditor) checkAccountTable(ctx context.Context, node *auditedNode) error {
	var sum tableSum
	for from, count := 0, a.genesis.AccountCount; from < count; from += accountPageSize {
		requestContext, cancel := context.WithTimeout(ctx, comparisonTimeout)
		page, err := node.api.WithMinHeight(a.reference.height).ListAccounts(requestContext, uint32(from), accountPageSize)
		cancel()
		if err != nil {
			return err
		}
		node.updateView(func(view *nodeView) { view.height = max(view.height, page.AcceptedHeight) })
		a.extendReference(ctx, page.AcceptedHeight)
		sum.addPage(page.AcceptedHeight)
		if count = max(page.AccountCount, a.genesis.AccountCount); a.reference.replayedFrom <= page.AcceptedHeight+1 && page.AcceptedHeight <= a.reference.replayedHeight {
			count = a.reference.model.adoptAccountCount(page.AcceptedHeight, count)
		}
		if expectedCount := min(accountPageSize, count-from); len(page.Balances) != expectedCount || len(page.NextNonces) != expectedCount {
			a.findings.recordViolation(checkAccountTable, node.getLocation(page.AcceptedHeight), "%s lists %d balances and %d next nonces from index %d, expected %d",
				node.Name, len(page.Balances), len(page.NextNonces), from, expectedCount)
			return nil
		}
		for offset, text := range page.Balances {
			balance, balanceErr := strconv.ParseUint(text, 10, 64)
			nextNonce, nonceErr := strconv.ParseUint(page.NextNonces[offset], 10, 64)
			if balanceErr != nil || nonceErr != nil {
				a.findings.recordViolation(checkAccountTable, node.getLocation(page.AcceptedHeight), "%s reports a balance of %q and a next nonce of %q for account %d",
					node.Name, text, page.NextNonces[offset], from+offset)
				return nil
			}
			sum.addBalance(balance)
			a.reference.checkAccount(node.Name, client.Account{Index: uint32(from + offset), Balance: balance, NextNonce: nextNonce, AcceptedHeight: page.AcceptedHeight})
		}
	}
	a.checkTableSum(node, &sum)
	return a.checkKeyTable(ctx, node)
}

// summarizeAgreement records the detail of P2, and returns the coverage of nodes and heights.
func (a *auditor) summarizeAgreement() Coverage {
	reference := a.reference
	coverage := Coverage{
		FromHeight: min(reference.linkedFrom, reference.height), ToHeight: reference.height, ReplayedFromHeight: reference.replayedFrom,
		TransferCount: reference.transferCount, BalanceCount: reference.balanceCount, UncomparedNodes: map[string]string{},
	}
	coverage.ComparedNodeCount = a.departedCount
	for _, node := range a.listNodes() {
		if node.compared || node.forked {
			coverage.ComparedNodeCount++
		} else {
			coverage.UncomparedNodes[node.Name] = node.uncomparedReason
		}
	}
	coverage.NodeCount = coverage.ComparedNodeCount + len(coverage.UncomparedNodes)
	switch highest := a.getHighestHeight(); {
	case coverage.ComparedNodeCount == 0:
		a.findings.recordMissingEvidence(checkChainPrefix, finding.Location{}, "no node answers: run 'snownet up', then audit again")
	case reference.height == 0 && highest > 0:
		a.findings.recordMissingEvidence(checkChainPrefix, finding.Location{}, "no node serves its blocks: %v", a.lastDownloadError)
	}
	a.findings.recordDetail(agreement, true, "%d of %d nodes over heights %d to %d; %d transfers replayed, every one from height %d; %d balances compared",
		coverage.ComparedNodeCount, coverage.NodeCount, coverage.FromHeight, coverage.ToHeight, coverage.TransferCount, coverage.ReplayedFromHeight, coverage.BalanceCount)
	return coverage
}
