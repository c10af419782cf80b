package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/cluster"
)

const (
	maxConcurrentLookups = 4
	maxQueriedNodes      = 12
	// nodeCallTimeout exceeds the 2 s for which a node may ask its peers about an old nonce.
	nodeCallTimeout = 2500 * time.Millisecond
)

// The values of nodeAnswer.Status that are not in client.Result.
const (
	statusUnknown = "unknown"
	statusFailed  = "failed"
)

// transferQuery names a transfer, or only a nonce.
type transferQuery struct {
	payment chain.Payment
	// isNonceOnly means that payment has only From and Nonce.
	isNonceOnly bool
}

// transferReport is what the network knows about a transfer and the nonce that it competed for.
type transferReport struct {
	Account uint32 `json:"account"`
	Nonce   uint64 `json:"nonce,string"`
	// Subject is the transfer that was asked about. For a nonce, it is the winner, or nil without one.
	Subject *transferOutcome `json:"subject"`
	// Winner used the nonce, if Subject lost a conflict.
	Winner *transferOutcome `json:"winner"`
	// Block decided the transfer. It is nil if none did, or if no queried node stores it.
	Block   *blockSummary `json:"block"`
	Answers []nodeAnswer  `json:"answers"`
	// HasDisagreement means that two nodes gave different final answers, which violates agreement.
	HasDisagreement bool `json:"has_disagreement"`
}

type transferOutcome struct {
	client.Payment
	client.Result
}

// nodeAnswer is one node's result. For statusFailed, Message is the cause.
type nodeAnswer struct {
	client.Result
	Node string `json:"node"`
	Site string `json:"site"`
}

type blockSummary struct {
	ID string `json:"id"`
	// Proposer is a node's name, or the validator ID if no reporting node has it.
	Proposer      string `json:"proposer"`
	TransferCount int    `json:"transfer_count"`
}

// parseTransferQuery parses a transfer ID or "ACCOUNT:NONCE".
func parseTransferQuery(text string, genesisHash chain.Hash) (transferQuery, error) {
	text = strings.TrimSpace(text)
	if accountText, nonceText, isNonce := strings.Cut(text, ":"); isNonce {
		account, accountErr := strconv.ParseUint(accountText, 10, 32)
		nonce, nonceErr := strconv.ParseUint(nonceText, 10, 64)
		if accountErr != nil || nonceErr != nil {
			return transferQuery{}, errors.New("ACCOUNT:NONCE must be decimal integers below 2^32 and 2^64, such as 17:4")
		}
		return transferQuery{chain.Payment{From: uint32(account), Nonce: nonce}, true}, nil
	}
	payment, isSameNetwork, err := chain.ParseID(text, genesisHash)
	if err != nil {
		return transferQuery{}, fmt.Errorf("%w; enter an ID, or ACCOUNT:NONCE such as 17:4", err)
	}
	if !isSameNetwork {
		return transferQuery{}, errors.New("the transfer ID belongs to a network with another genesis")
	}
	return transferQuery{payment: payment}, nil
}

// lookUpTransfer asks a sample of the nodes about query, and one node for the deciding block.
func lookUpTransfer(ctx context.Context, latest *pollResult, query transferQuery) transferReport {
	nodes := selectQueriedNodes(latest.report.Nodes)
	report := transferReport{Account: query.payment.From, Nonce: query.payment.Nonce}
	subject, answers := queryNodes(ctx, nodes, query.payment, latest.genesisHash)
	if winnerPayment, _, err := chain.ParseID(subject.WinnerID, latest.genesisHash); err == nil {
		// Any ID with a used nonce is answered with the winner's, so a nonce needs no index of its own.
		winner, winnerAnswers := queryNodes(ctx, nodes, winnerPayment, latest.genesisHash)
		if query.isNonceOnly {
			subject, answers, query.isNonceOnly = winner, winnerAnswers, false
		} else {
			report.Winner = winner
		}
	}
	if hasWinner := subject.IsFinal() && subject.Reason != client.ReasonNonceExpired; hasWinner || !query.isNonceOnly {
		report.Subject = subject
	}
	report.Answers = answers
	report.HasDisagreement = slices.ContainsFunc(answers, func(answer nodeAnswer) bool {
		// An expired nonce has no deciding block, so its height is not compared.
		return answer.IsFinal() && (answer.Status != subject.Status || answer.WinnerID != subject.WinnerID ||
			answer.Height != subject.Height && answer.Reason != client.ReasonNonceExpired)
	})
	if subject.IsFinal() && subject.Reason != client.ReasonNonceExpired {
		report.Block = readBlockSummary(ctx, latest.report.Nodes, subject.Height)
	}
	return report
}

// selectQueriedNodes returns up to maxQueriedNodes nodes that answered the poll, spread evenly over
// the sites. In each site, nodes with pending transfers come first: only they can answer "pending".
func selectQueriedNodes(nodes []cluster.NodeStatus) []cluster.NodeStatus {
	candidates := slices.DeleteFunc(slices.Clone(nodes), func(node cluster.NodeStatus) bool { return node.Detail == nil })
	slices.SortStableFunc(candidates, func(a, b cluster.NodeStatus) int { return b.Detail.PendingTransfers - a.Detail.PendingTransfers })
	rankInSite, countBySite := map[string]int{}, map[string]int{}
	for _, node := range candidates {
		rankInSite[node.Name] = countBySite[node.Site]
		countBySite[node.Site]++
	}
	slices.SortStableFunc(candidates, func(a, b cluster.NodeStatus) int { return rankInSite[a.Name] - rankInSite[b.Name] })
	return candidates[:min(len(candidates), maxQueriedNodes)]
}

// queryNodes returns every node's answer about payment, and the most conclusive one.
func queryNodes(ctx context.Context, nodes []cluster.NodeStatus, payment chain.Payment, genesisHash chain.Hash) (*transferOutcome, []nodeAnswer) {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	id, answers := payment.FormatID(genesisHash), make([]nodeAnswer, len(nodes))
	var workers sync.WaitGroup
	for index, node := range nodes {
		workers.Go(func() {
			result, err := client.New(node.APIURL).GetTransfer(ctx, id)
			if client.HasCode(err, client.CodeNotFound) {
				result = client.Result{Status: statusUnknown}
			} else if err != nil {
				result = client.Result{Status: statusFailed, Message: err.Error()}
			}
			answers[index] = nodeAnswer{result, node.Name, node.Site}
		})
	}
	workers.Wait()
	outcome := &transferOutcome{client.Payment(payment), client.Result{Status: statusFailed}}
	ascendingCertainty := []string{statusFailed, statusUnknown, client.StatusPending, client.StatusPruned, client.StatusRejected, client.StatusAccepted}
	for _, answer := range answers {
		if slices.Index(ascendingCertainty, answer.Status) > slices.Index(ascendingCertainty, outcome.Status) {
			outcome.Result = answer.Result
		}
	}
	outcome.ID = id
	return outcome, answers
}

// readBlockSummary reads the block at height from a serving node that stores it, or returns nil.
func readBlockSummary(ctx context.Context, nodes []cluster.NodeStatus, height uint64) *blockSummary {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	index := slices.IndexFunc(nodes, func(node cluster.NodeStatus) bool { return node.IsServing() && node.Detail.HistoryFromHeight <= height })
	if index < 0 {
		return nil
	}
	block, err := client.New(nodes[index].APIURL).WithMinHeight(height).GetBlock(ctx, height)
	if err != nil {
		return nil
	}
	var proposerName string
	for _, node := range nodes {
		if node.Detail != nil && node.Detail.ValidatorID == block.Proposer {
			proposerName = node.Name
		}
	}
	return &blockSummary{ID: block.ID, Proposer: cmp.Or(proposerName, block.Proposer), TransferCount: len(block.Transfers)}
}
