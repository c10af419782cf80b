package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/verify/finding"
)

const (
	// maxIndexedDecisions caps the index of decisions at about 200 MB. More answers are checked in
	// several passes, each over a share of the nonces.
	maxIndexedDecisions = 1 << 21
	// maxLookups is the size of the uniform sample of answers that nodes are asked for again.
	maxLookups = 500
)

// durabilityCheck compares final answers with the reference chain (P1).
type durabilityCheck struct {
	*auditor
	decisions map[chain.NonceKey]decision
	// answeredHeights holds the highest height in each node's answers.
	answeredHeights map[string]uint64
	sample          []answer
	// checkedCount includes the probes, and finalRowCount does not.
	checkedCount, finalRowCount uint64
	unreadable, pruned          answerTally
	// isChainComplete is true if no node is known to have a block above the reference chain.
	isChainComplete bool
}

// indexDecisions sets c.decisions to those of the nonces that log has and that isInPass selects.
func (c *durabilityCheck) indexDecisions(log *answerLog, isInPass func(chain.NonceKey) bool) error {
	c.decisions = map[chain.NonceKey]decision{}
	answersErr := log.scanAnswers(func(answer answer) {
		if isInPass(answer.NonceKey()) {
			c.decisions[answer.NonceKey()] = decision{}
		}
	})
	decisionsErr := c.reference.decisions.scanValues(func(decisions []decision) {
		for _, decision := range decisions {
			if !isInPass(decision.Payment.NonceKey()) {
				continue
			} else if _, isAnswered := c.decisions[decision.Payment.NonceKey()]; isAnswered {
				c.decisions[decision.Payment.NonceKey()] = decision
			}
		}
	})
	maps.DeleteFunc(c.decisions, func(_ chain.NonceKey, found decision) bool { return found.Height == 0 })
	return errors.Join(answersErr, decisionsErr)
}

// checkDurability checks P1, and returns the number of answers that it found in the chain's range.
func (a *auditor) checkDurability(ctx context.Context, log *answerLog) (uint64, error) {
	check := &durabilityCheck{auditor: a, answeredHeights: map[string]uint64{}, isChainComplete: a.hasCurrentReference()}
	answerCount := log.rowCount
	if err := log.probes.scanValues(func(results.Row) { answerCount++ }); err != nil {
		return 0, err
	}
	// Each pass reads all decisions, and indexes only those of its answers. So a long chain adds no pass.
	passCount := (answerCount + a.indexedDecisionLimit - 1) / a.indexedDecisionLimit
	for pass := range passCount {
		isInPass := func(key chain.NonceKey) bool { return (key.Nonce+uint64(key.Account))%passCount == pass }
		err := check.indexDecisions(log, isInPass)
		if err != nil {
			return 0, err
		}
		err = log.scanAnswers(func(answer answer) {
			if answer.Status != results.Pending && isInPass(answer.NonceKey()) {
				check.checkAnswer(answer)
			}
		})
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return 0, err
		}
	}
	check.checkAnsweringNodes()
	lookupCount := check.repeatLookups(ctx)
	check.unreadable.recordMissingEvidence(a.findings, checkAnswerReadable, fmt.Sprintf(
		"answers are outside heights %d to %d, whose blocks could be read, and need an archive node or the stopped nodes", a.reference.replayedFrom, a.reference.replayedHeight))
	check.pruned.recordMissingEvidence(a.findings, checkPrunedAnswer, "answers are pruned, so their outcomes are unknown")
	if log.rowCount > 0 && check.finalRowCount+check.pruned.count == 0 {
		a.findings.recordMissingEvidence(checkResultsFile, finding.Location{}, "none of the %d rows of %s has a final answer", log.rowCount, log.path)
	}
	if check.checkedCount == 0 && log.path == "" {
		a.findings.recordDetail(durability, false, "no answers were recorded: pass --results or --follow")
	} else {
		a.findings.recordDetail(durability, check.checkedCount > 0, "%d answers compared with the chain, %d of them looked up again", check.checkedCount, lookupCount)
	}
	return check.checkedCount, nil
}

// hasCurrentReference reports whether a node that serves reads, and so claims to have every
// acknowledged block, has no block above the reference chain.
func (a *auditor) hasCurrentReference() bool {
	return slices.ContainsFunc(a.listServingNodes(), func(node *auditedNode) bool { return node.getView().height <= a.reference.replayedHeight })
}

func (c *durabilityCheck) checkAnswer(answer answer) {
	winner, isDecided := c.decisions[answer.NonceKey()]
	if answer.Status == results.Pruned {
		c.checkPrunedAnswer(answer, winner, isDecided)
		return
	}
	if !answer.isProbe {
		c.finalRowCount++
	}
	isBeforeReplay := answer.Height > 0 && answer.Height < c.reference.replayedFrom
	if !isDecided && (isBeforeReplay || answer.Height > c.reference.replayedHeight && !c.isChainComplete) {
		c.unreadable.addAnswer(answer)
		return
	}
	c.checkedCount++
	if problem := c.findContradiction(answer, winner, isDecided); problem != "" {
		c.findings.recordViolation(checkAnswerInChain, answer.getLocation(), "%s was answered %s at height %d by %s, but %s",
			answer.formatLabel(), formatOutcome(string(answer.Status), answer.Reason), answer.Height, answer.Node, problem)
		if isDecided && winner.Reason == "" && winner.Payment != answer.Payment && answer.Status == results.Accepted {
			c.findings.recordViolation(checkDoubleSpend, answer.getLocation(), "%s and a transfer with the same nonce (%s) were both accepted", answer.formatLabel(), winner.Payment.Describe())
		}
		return
	}
	if winner.Payment == answer.Payment {
		c.answeredHeights[answer.Node] = max(c.answeredHeights[answer.Node], answer.Height)
	}
	if len(c.sample) < maxLookups {
		c.sample = append(c.sample, answer)
	} else if index := rand.Uint64N(c.checkedCount); index < maxLookups {
		c.sample[index] = answer
	}
}

// checkPrunedAnswer requires that pruned is the answer only if no node has the deciding block.
func (c *durabilityCheck) checkPrunedAnswer(answer answer, winner decision, isDecided bool) {
	if !isDecided {
		c.pruned.addAnswer(answer)
		return
	}
	c.findings.recordViolation(checkPrunedAnswer, answer.getLocation(), "%s was answered pruned by %s, but the block at height %d, which used its nonce, is stored",
		answer.formatLabel(), answer.Node, winner.Height)
}

// findContradiction returns how the chain contradicts a final answer, or "".
func (c *durabilityCheck) findContradiction(answer answer, winner decision, isDecided bool) string {
	isWinner := isDecided && winner.Payment == answer.Payment
	status, reason := results.Rejected, client.ReasonNonceConflict
	if isWinner && winner.Reason == "" {
		status, reason = results.Accepted, ""
	} else if isWinner {
		reason = winner.Reason
	}
	switch expectedID := answer.FormatID(c.genesis.Hash); {
	case answer.ID != expectedID:
		return fmt.Sprintf("its ID is %q, and those fields have the ID %s in this network", answer.ID, expectedID)
	case answer.Status == results.Rejected && answer.Reason == client.ReasonNonceExpired && !isWinner && (c.reference.model.allowsExpiry || !c.reference.model.knowsRules):
		if model := c.reference.model; int(answer.From) >= len(model.accounts) || model.complete && !model.usedNonces.containsAbove(answer.From, answer.Nonce) {
			return "the account has used no higher nonce"
		}
	case !isDecided:
		return fmt.Sprintf("no block from height %d to %d uses its nonce", c.reference.replayedFrom, c.reference.replayedHeight)
	case answer.Status != status || answer.Height != winner.Height || answer.Reason != "" && answer.Reason != reason:
		return fmt.Sprintf("the chain has it %s at height %d", formatOutcome(string(status), reason), winner.Height)
	case answer.WinnerID != "" && answer.WinnerID != winner.Payment.FormatID(c.genesis.Hash):
		return fmt.Sprintf("the winner is not %s: it is %s", answer.WinnerID, winner.Payment.Describe())
	}
	return ""
}

// checkAnsweringNodes checks that no node now serves reads from below a height that it has answered.
func (c *durabilityCheck) checkAnsweringNodes() {
	for _, node := range c.listNodes() {
		view := node.getView()
		if height := c.answeredHeights[node.Name]; view.readUnixMs >= c.finishUnixMs && view.account.AcceptedHeight < height {
			c.findings.recordViolation(checkAnsweredHeight, node.getLocation(height), "%s gave an answer at height %d, and now serves reads at height %d", node.Name, height, view.account.AcceptedHeight)
		}
	}
}

// repeatLookups asks serving nodes for the sampled transfers, and checks that their answers have not
// changed. It returns the number of final answers that it got.
func (c *durabilityCheck) repeatLookups(ctx context.Context) uint64 {
	nodes := slices.DeleteFunc(c.listServingNodes(), func(node *auditedNode) bool { return node.forked })
	if len(nodes) == 0 {
		return 0
	}
	var lookupCount atomic.Uint64
	runConcurrently(c.sample, func(answer answer) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		node := nodes[rand.IntN(len(nodes))]
		result, err := node.api.WithMinHeight(answer.Height).GetTransfer(ctx, answer.ID)
		location := answer.getLocation()
		location.Node, location.Time = node.Name, time.Now()
		switch {
		case client.HasCode(err, client.CodeNotFound):
			c.findings.recordViolation(checkRepeatedLookup, location, "%s was decided at height %d, but %s does not know it", answer.formatLabel(), answer.Height, node.Name)
		case err != nil:
		case result.Status == client.StatusPruned:
			if archive := c.findArchive(answer.Height); archive != nil {
				c.findings.recordViolation(checkRepeatedLookup, location, "%s answers pruned for %s, but %s stores its height %d", node.Name, answer.formatLabel(), archive.Name, answer.Height)
			}
		case result.Status != string(answer.Status) || result.Height != answer.Height && answer.Reason != client.ReasonNonceExpired:
			c.findings.recordViolation(checkRepeatedLookup, location, "%s was answered %s at height %d, but %s now answers %s at height %d",
				answer.formatLabel(), answer.Status, answer.Height, node.Name, result.Status, result.Height)
		default:
			lookupCount.Add(1)
		}
	})
	return lookupCount.Load()
}
