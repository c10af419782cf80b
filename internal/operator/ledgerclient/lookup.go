package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
)

const (
	maxQueriedNodes = 12
	// nodeCallTimeout exceeds the 2 s for which a node may ask its peers about an old nonce.
	nodeCallTimeout = 2500 * time.Millisecond
)

// The values of NodeAnswer.Status that are not in client.Result.
const (
	// StatusUnknown means that the node neither holds the transfer nor has seen its nonce used.
	StatusUnknown = "unknown"
	// StatusUnavailable says nothing about the transfer: the node did not answer, or is too far behind to tell.
	StatusUnavailable = "unavailable"
)

// TransferQuery names a transfer, or only a nonce.
type TransferQuery struct {
	payment chain.Payment
	// isNonceOnly means that payment has only From and Nonce.
	isNonceOnly bool
}

// TransferReport is what the network knows about a transfer and the nonce that it competed for.
type TransferReport struct {
	Account uint32 `json:"account"`
	Nonce   uint64 `json:"nonce,string"`
	// Subject is the transfer that was asked about. For a nonce, it is the winner, or nil without one.
	Subject *TransferOutcome `json:"subject"`
	// Winner used the nonce, if Subject lost a conflict.
	Winner *TransferOutcome `json:"winner"`
	// Block decided the transfer. It is nil if none did, or if no queried node stores it.
	Block   *BlockSummary `json:"block"`
	Answers []NodeAnswer  `json:"answers"`
	// HasDisagreement means that two nodes gave different final answers, which violates agreement.
	HasDisagreement bool `json:"has_disagreement"`
	// IsUnavailable means that no queried node could tell.
	IsUnavailable bool `json:"is_unavailable"`
}

type TransferOutcome struct {
	client.Payment
	client.Result
}

// NodeAnswer is one node's result. For StatusUnavailable, Message is the cause.
type NodeAnswer struct {
	client.Result
	Node string `json:"node"`
	Site string `json:"site"`
}

type BlockSummary struct {
	ID string `json:"id"`
	// Proposer is a name, or "" if the node no longer knows that of ProposerID.
	Proposer      string `json:"proposer"`
	ProposerID    string `json:"proposer_id"`
	TransferCount int    `json:"transfer_count"`
}

// ParseTransferQuery parses a transfer ID or "ACCOUNT:NONCE".
func ParseTransferQuery(text string, genesisHash chain.Hash) (TransferQuery, error) {
	text = strings.TrimSpace(text)
	if accountText, nonceText, isNonce := strings.Cut(text, ":"); isNonce {
		account, accountErr := strconv.ParseUint(accountText, 10, 32)
		nonce, nonceErr := strconv.ParseUint(nonceText, 10, 64)
		if accountErr != nil || nonceErr != nil {
			return TransferQuery{}, errors.New("ACCOUNT:NONCE must be decimal integers below 2^32 and 2^64, such as 17:4")
		}
		return TransferQuery{chain.Payment{From: uint32(account), Nonce: nonce}, true}, nil
	}
	payment, isSameNetwork, err := chain.ParseID(text, genesisHash)
	if err != nil {
		return TransferQuery{}, fmt.Errorf("%w; enter an ID, or ACCOUNT:NONCE such as 17:4", err)
	}
	if !isSameNetwork {
		return TransferQuery{}, errors.New("the transfer ID belongs to a network with another genesis")
	}
	return TransferQuery{payment: payment}, nil
}

// LookUpTransfer asks a sample of the nodes about query, and one node for the deciding block.
func LookUpTransfer(ctx context.Context, httpClient *http.Client, allNodes []inventory.NodeStatus, genesisHash chain.Hash, query TransferQuery) TransferReport {
	nodes := selectQueriedNodes(allNodes)
	report := TransferReport{Account: query.payment.From, Nonce: query.payment.Nonce}
	subject, answers := queryNodes(ctx, httpClient, nodes, query.payment, genesisHash)
	if winnerPayment, _, err := chain.ParseID(subject.WinnerID, genesisHash); err == nil {
		// Any ID with a used nonce is answered with the winner's, so a nonce needs no index of its own.
		winner, winnerAnswers := queryNodes(ctx, httpClient, nodes, winnerPayment, genesisHash)
		if query.isNonceOnly {
			subject, answers, query.isNonceOnly = winner, winnerAnswers, false
		} else {
			report.Winner = winner
		}
	}
	if hasWinner := subject.IsFinal() && subject.Reason != client.ReasonNonceExpired; hasWinner || !query.isNonceOnly {
		report.Subject = subject
	}
	report.Answers, report.IsUnavailable = answers, subject.Status == StatusUnavailable
	report.HasDisagreement = slices.ContainsFunc(answers, func(answer NodeAnswer) bool {
		// An expired nonce has no deciding block, so its height is not compared.
		return answer.IsFinal() && (answer.Status != subject.Status || answer.WinnerID != subject.WinnerID ||
			answer.Height != subject.Height && answer.Reason != client.ReasonNonceExpired)
	})
	if subject.IsFinal() && subject.Reason != client.ReasonNonceExpired {
		report.Block = readBlockSummary(ctx, httpClient, allNodes, subject.Height)
	}
	return report
}

// selectQueriedNodes returns up to maxQueriedNodes nodes that answered the poll, spread evenly over
// the sites. In each site, nodes with pending transfers come first: only they can answer "pending".
func selectQueriedNodes(nodes []inventory.NodeStatus) []inventory.NodeStatus {
	candidates := slices.DeleteFunc(slices.Clone(nodes), func(node inventory.NodeStatus) bool { return node.Detail == nil || node.InEarlierEpoch })
	slices.SortStableFunc(candidates, func(a, b inventory.NodeStatus) int { return b.Detail.PendingTransfers - a.Detail.PendingTransfers })
	rankInSite, countBySite := map[string]int{}, map[string]int{}
	for _, node := range candidates {
		rankInSite[node.Name] = countBySite[node.Site]
		countBySite[node.Site]++
	}
	slices.SortStableFunc(candidates, func(a, b inventory.NodeStatus) int { return rankInSite[a.Name] - rankInSite[b.Name] })
	return candidates[:min(len(candidates), maxQueriedNodes)]
}

// queryNodes returns every node's answer about payment, and the most conclusive one.
func queryNodes(ctx context.Context, httpClient *http.Client, nodes []inventory.NodeStatus, payment chain.Payment, genesisHash chain.Hash) (*TransferOutcome, []NodeAnswer) {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	id, answers := payment.FormatID(genesisHash), make([]NodeAnswer, len(nodes))
	var workers sync.WaitGroup
	for index, node := range nodes {
		workers.Go(func() {
			result, err := client.New(node.APIURL).WithHTTPClient(httpClient).GetTransfer(ctx, id)
			if client.HasCode(err, client.CodeNotFound) && !node.IsServing() {
				result = client.Result{Status: StatusUnavailable, Message: fmt.Sprintf("%s at height %d, where the nonce is unused", node.Health, node.AcceptedHeight)}
			} else if client.HasCode(err, client.CodeNotFound) {
				result = client.Result{Status: StatusUnknown}
			} else if result.Reason == client.ReasonUnconfirmed {
				result = client.Result{Status: StatusUnavailable, Message: result.Message, ChainView: result.ChainView}
			} else if err != nil {
				result = client.Result{Status: StatusUnavailable, Message: err.Error()}
			}
			answers[index] = NodeAnswer{result, node.Name, node.Site}
		})
	}
	workers.Wait()
	outcome := &TransferOutcome{client.Payment(payment), client.Result{Status: StatusUnavailable}}
	ascendingCertainty := []string{StatusUnavailable, StatusUnknown, client.StatusPending, client.StatusPruned, client.StatusRejected, client.StatusAccepted}
	for _, answer := range answers {
		if slices.Index(ascendingCertainty, answer.Status) > slices.Index(ascendingCertainty, outcome.Status) {
			outcome.Result = answer.Result
		}
	}
	outcome.ID = id
	return outcome, answers
}

// readBlockSummary reads the block at height from a node that stores it, or returns nil.
func readBlockSummary(ctx context.Context, httpClient *http.Client, nodes []inventory.NodeStatus, height uint64) *BlockSummary {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	index := slices.IndexFunc(nodes, func(node inventory.NodeStatus) bool {
		return node.IsServing() && node.Detail.HistoryFromHeight <= height
	})
	if index < 0 {
		return nil
	}
	block, err := client.New(nodes[index].APIURL).WithHTTPClient(httpClient).WithMinHeight(height).GetBlock(ctx, height)
	if err != nil {
		return nil
	}
	return &BlockSummary{ID: block.ID, Proposer: block.ProposerName, ProposerID: block.Proposer, TransferCount: len(block.Transfers)}
}
