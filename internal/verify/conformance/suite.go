// Package conformance checks, through a node's HTTP API alone, what docs/api.md promises: the
// ledger's rules at their boundaries, signatures, input validation, and that old answers last.
//
// The checks send real transfers between a few accounts that nobody else may use meanwhile. They
// give the balances back and leave no gap in the nonces, so they can run on a live network under
// load. A node that restarts or stalls during a check leaves it unchecked, and does not fail it.
package conformance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/verify/finding"
)

const (
	// AccountCount accounts let seven checks run at a time. With minAccountCount they run one by one.
	AccountCount    = 16
	minAccountCount = 4

	// maxAttempts is how often a check may get no answer from a node that serves, before it fails.
	maxAttempts = 3
	retryDelay  = 500 * time.Millisecond
)

// check is one promise of docs/api.md.
type check struct {
	name, title string
	// movesMoney checks need a funded account, and a rule version whose ledger they know.
	movesMoney bool
	run        func(*session)
}

var checks = slices.Concat([]check{accountChangeCheck}, ledgerChecks, signatureChecks, inputChecks, readChecks, streamChecks, []check{historyCheck})

// Suite runs the checks on one node at a time, and remembers answers from one node to the next.
// It is not safe for concurrent use.
type Suite struct {
	network    *apply.Executor
	ledger     *ledgerclient.Client
	genesis    *chain.Genesis
	seed       keys.Seed
	signer     *keys.Signer
	httpClient *http.Client

	leaseMutex sync.Mutex
	lease      *ledgerclient.Lease
	// The history check has the first pair to itself, and the other checks share the rest.
	pairs   []*accountPair
	history history
	// hasArchive means that nothing which was readable once may be pruned.
	hasArchive bool
}

// Open leases accounts, or else spare ones if that set is empty. The caller must call Close.
func Open(ctx context.Context, network *apply.Executor, accounts accountset.Set) (*Suite, error) {
	ledger, ledgerErr := ledgerclient.New(network)
	seed, seedErr := network.GetAccountSeed()
	nodes, nodesErr := network.ListNodes()
	if err := errors.Join(ledgerErr, seedErr, nodesErr); err != nil {
		return nil, err
	}
	ledger.ReportProgress = network.ReportProgress
	lease, leased, err := leaseAccounts(ctx, ledger, network.GetDirectory(), accounts)
	if err != nil {
		return nil, err
	}
	reader, err := ledger.OpenReader(ctx)
	if err != nil {
		return nil, errors.Join(err, lease.Release())
	}
	suite := &Suite{
		network: network, ledger: ledger, genesis: ledger.Genesis, seed: seed, signer: keys.NewSigner(seed, ledger.Genesis.Hash),
		httpClient: inventory.NewHTTPClient(network.GetConnector(), AccountCount), lease: lease,
		hasArchive: slices.ContainsFunc(nodes, func(node inventory.Node) bool { return node.Archive && node.IsPresent() }),
	}
	for index := 0; index+1 < len(leased); index += 2 {
		suite.pairs = append(suite.pairs, &accountPair{accounts: [2]uint32(leased[index:]), height: reader.MinHeight})
	}
	return suite, nil
}

// Result is the verdict of one check on one node.
type Result struct {
	Title string `json:"title"`
	// Finding has no Message for a pass.
	finding.Finding
	// IsSkipped means that the check does not apply to this network, so no evidence is missing.
	IsSkipped bool `json:"skipped,omitempty"`
}

// NodeReport has a Result for every check.
type NodeReport struct {
	Node    string          `json:"node"`
	Release string          `json:"release"`
	Verdict finding.Verdict `json:"verdict"`
	Results []Result        `json:"checks"`
}

// CheckNode runs every check through the API of node.
func (s *Suite) CheckNode(ctx context.Context, node inventory.NodeStatus) NodeReport {
	report := NodeReport{Node: node.Name, Release: node.Release, Results: make([]Result, len(checks))}
	idlePairs := make(chan *accountPair, len(s.pairs))
	for _, pair := range s.pairs[1:] {
		idlePairs <- pair
	}
	var group sync.WaitGroup
	for index, check := range checks {
		group.Go(func() {
			pair := s.pairs[0]
			if check.name != historyCheck.name {
				pair = <-idlePairs
				defer func() { idlePairs <- pair }()
			}
			report.Results[index] = s.runCheck(ctx, check, node.Node, pair)
		})
	}
	group.Wait()
	_ = s.savePending(ctx) // After an error the lease keeps more payments, which is harmless.
	var verdicts []finding.Verdict
	for _, result := range report.Results {
		if !result.IsSkipped {
			verdicts = append(verdicts, result.Verdict)
		}
	}
	report.Verdict = finding.Combine(verdicts...)
	return report
}

// runCheck repeats a check that got no answer. The node is to blame only if one process of it
// served throughout, and accepted blocks.
func (s *Suite) runCheck(ctx context.Context, check check, node inventory.Node, pair *accountPair) Result {
	api := client.New(node.APIURL).WithHTTPClient(s.httpClient)
	newResult := func(verdict finding.Verdict, height uint64, format string, arguments ...any) Result {
		return Result{Title: check.title, Finding: finding.New(check.name, verdict, finding.Location{Node: node.Name, Height: height}, format, arguments...)}
	}
	first, err := s.getServingStatus(ctx, api, node.Name)
	if err != nil {
		return newResult(finding.Unchecked, 0, "%v", err)
	}
	for attempt, last, ruleVersion := 1, first, getRuleVersion(first); ; attempt++ {
		var failure error = &skipError{fmt.Sprintf("the ledger of rule version %d is unknown to this program", ruleVersion)}
		if !check.movesMoney || knowsLedger(ruleVersion) {
			failure = s.runSession(ctx, check, node, pair, knowsLedger(ruleVersion))
		}
		if _, isSkipped := errors.AsType[*skipError](failure); failure == nil || isSkipped {
			result := newResult(finding.Pass, last.AcceptedHeight, "")
			if isSkipped {
				result.Verdict, result.Message, result.IsSkipped = finding.Unchecked, failure.Error(), true
			}
			return result
		}
		if _, isInterference := errors.AsType[*interferenceError](failure); isInterference {
			return newResult(finding.Unchecked, last.AcceptedHeight, "%v", failure)
		}
		violation, isViolation := errors.AsType[*violationError](failure)
		if !isViolation && check.name == historyCheck.name {
			if err := s.checkArchivesServe(ctx); err != nil {
				return newResult(finding.Unchecked, last.AcceptedHeight, "%v: %v", err, failure)
			}
		}
		if !isViolation {
			clock.Sleep(ctx, retryDelay)
		}
		current, err := s.getServingStatus(ctx, api, node.Name)
		currentVersion := max(ruleVersion, getRuleVersion(current))
		if isViolation { // The rule version in a status can trail the blocks that the check has seen.
			currentVersion = max(currentVersion, readBlockRuleVersion(ctx, api, max(violation.location.Height, current.AcceptedHeight)))
		}
		switch {
		case isViolation && currentVersion == ruleVersion:
			return Result{Title: check.title, Finding: finding.New(check.name, finding.Fail, violation.location, "%s", violation.message)}
		case ctx.Err() != nil:
			return newResult(finding.Unchecked, last.AcceptedHeight, "the check was canceled: %v", context.Cause(ctx))
		case err != nil || current.StartedAtUnixMs != first.StartedAtUnixMs:
			return newResult(finding.Unchecked, last.AcceptedHeight, "%s stopped serving during the check: %v", node.Name, failure)
		case isViolation: // The next attempt knows the new rule version.
		case attempt >= maxAttempts && current.AcceptedHeight == first.AcceptedHeight:
			return newResult(finding.Unchecked, current.AcceptedHeight, "%s accepted no block during the check: %v", node.Name, failure)
		case attempt >= maxAttempts:
			return newResult(finding.Fail, current.AcceptedHeight, "%s serves, and gave no answer in %d attempts: %v", node.Name, attempt, failure)
		}
		last, ruleVersion = current, currentVersion
	}
}

// checkArchivesServe returns an error if a node may be right to answer 503 for history that it lacks.
func (s *Suite) checkArchivesServe(ctx context.Context) error {
	statuses, err := s.network.GetStatus(ctx, plan.Selector{})
	if err != nil {
		return err
	}
	return findHistoryOutage(statuses.Nodes)
}

// findHistoryOutage is checkArchivesServe for the statuses of nodes. Unless an archive node stores every block,
// a node must hear from the other members before it answers that a block is pruned.
func findHistoryOutage(nodes []inventory.NodeStatus) (memberOutage error) {
	hasCompleteArchive := false
	for _, node := range nodes {
		switch isReachable := node.IsServing() && !node.HasNetworkFault(); {
		case !node.IsPresent():
		case node.Archive && !isReachable:
			return fmt.Errorf("the archive node %s is %s or has a link fault", node.Name, node.Health)
		case !isReachable:
			memberOutage = fmt.Errorf("%s, which may store old blocks, is %s or has a link fault", node.Name, node.Health)
		case node.Archive && node.HasOpenGaps():
			memberOutage = fmt.Errorf("the archive node %s is still backfilling", node.Name)
		case node.Archive && len(node.Detail.LostRanges) == 0:
			hasCompleteArchive = true
		}
	}
	if hasCompleteArchive {
		return nil
	}
	return memberOutage
}

// knowsLedger reports whether the transfers of ruleVersion move exactly their amount.
func knowsLedger(ruleVersion uint8) bool { return ruleVersion <= uint8(chain.Rules2) }

// readBlockRuleVersion returns the rule version of the block at height, or 0 if the node does not provide it.
func readBlockRuleVersion(ctx context.Context, api *client.Client, height uint64) uint8 {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	block, _ := api.WithMinHeight(height).GetBlock(ctx, height)
	return block.RuleVersion
}

func getRuleVersion(status client.Status) uint8 {
	return cmp.Or(status.Rules, &client.RuleStatus{}).InForce
}

func (s *Suite) getServingStatus(ctx context.Context, api *client.Client, name string) (client.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	status, err := inventory.Probe(ctx, api, name, s.genesis.Hash)
	if err == nil && !(inventory.NodeStatus{Health: status.Health}).IsServing() {
		err = fmt.Errorf("%s is %s: %s", name, status.Health, status.Reason)
	}
	return status, err
}

// Close completes the transfers that interrupted checks left, fills the history check's gap, refunds what
// those checks moved, and releases the accounts. Their next holder completes what ctx cuts short.
func (s *Suite) Close(ctx context.Context) (err error) {
	defer s.httpClient.CloseIdleConnections()
	s.pairs[0].unsettled = append(s.pairs[0].unsettled, s.history.closeGap()...)
	for _, pair := range s.pairs {
		err = errors.Join(err, s.settlePair(ctx, pair))
	}
	if err = errors.Join(err, s.savePending(ctx)); err == nil {
		err = s.lease.Refund(ctx)
	}
	return errors.Join(err, s.lease.Release())
}
