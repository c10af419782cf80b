package audit

import (
	"context"
	"math/big"
	"strconv"

	"rowena.example/snownet/internal/verify/finding"
)

// tableSum adds up the balances that one node lists, in pages of different heights.
type tableSum struct {
	total, balance          big.Int
	firstHeight, lastHeight uint64
	pageCount               int
}

func (s *tableSum) addPage(height uint64) {
	if s.lastHeight, s.pageCount = height, s.pageCount+1; s.pageCount == 1 {
		s.firstHeight = height
	}
}

func (s *tableSum) addBalance(balance uint64) { s.total.Add(&s.total, s.balance.SetUint64(balance)) }

// checkTableSum compares a whole table with the supply, if no transfer lies between its pages. It needs no knowledge of the rules.
func (a *auditor) checkTableSum(node *auditedNode, sum *tableSum) {
	reference := a.reference
	isQuiet := reference.lastTransferHeight <= sum.firstHeight && reference.replayedFrom <= sum.firstHeight+1 && reference.replayedHeight >= sum.lastHeight
	if (sum.firstHeight == sum.lastHeight || isQuiet) && sum.total.String() != strconv.FormatUint(a.genesis.Supply, 10) {
		a.findings.recordViolation(checkSupply, node.getLocation(sum.lastHeight), "the balances that %s lists at height %d add up to %s, expected the supply of %d",
			node.Name, sum.lastHeight, &sum.total, a.genesis.Supply)
	}
}

// checkReportedSupplies compares the supply with the sum that some serving nodes keep. Unlike a table, that is of one height under any load.
func (a *auditor) checkReportedSupplies(ctx context.Context) {
	nodes := a.listServingNodes()
	var answerCount int
	var lastError error
	for _, node := range nodes[:min(len(nodes), maxTableNodes)] {
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		supply, err := node.api.GetSupply(requestContext)
		if cancel(); err != nil {
			lastError = err
			continue
		}
		if answerCount++; supply.Total != strconv.FormatUint(a.genesis.Supply, 10) {
			a.findings.recordViolation(checkSupply, node.getLocation(supply.AcceptedHeight), "%s reports that the balances at height %d add up to %.40s, expected the supply of %d",
				node.Name, supply.AcceptedHeight, supply.Total, a.genesis.Supply)
		}
	}
	if answerCount == 0 && lastError != nil && !a.reference.model.knowsRules {
		a.findings.recordMissingEvidence(checkSupply, finding.Location{}, "no serving node reports the sum of its balances: %v", lastError)
	}
}
