package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/clock"
)

// StatementQuery selects the transfers of one account.
type StatementQuery struct {
	Account uint32
	// After is a cursor, or "" for the start of the chain.
	After string
	// MaxCount ends the statement early, unless it is 0.
	MaxCount int
	// Follows waits for further blocks instead of ending with the accepted ones.
	Follows bool
}

// ReadStatement yields the pages of query from whichever nodes serve. An error is the last value.
func (c *Client) ReadStatement(ctx context.Context, query StatementQuery) iter.Seq2[client.StatementPage, error] {
	return func(yield func(client.StatementPage, error) bool) {
		reader, err := c.OpenReader(ctx)
		for count := 0; err == nil; {
			limit := client.MaxStatementLimit
			if query.MaxCount > 0 {
				limit = min(limit, query.MaxCount-count)
			}
			var page client.StatementPage
			if page, err = reader.readStatementPage(ctx, query, limit); err != nil {
				if query.Follows && !isFinalRefusal(err) && ctx.Err() == nil { // The nodes may all have been replaced.
					reader, err = c.OpenReader(ctx)
				}
				continue
			}
			isComplete := !query.Follows && (!page.HasMore || page.ThroughHeight >= reader.MinHeight)
			query.After, count = page.NextCursor, count+len(page.Transfers)
			if len(page.Transfers) > 0 || isComplete {
				err = c.SavePosition(ctx)
			}
			if err == nil && (!yield(page, nil) || isComplete || count == query.MaxCount && count > 0) {
				return
			} else if !page.HasMore && !clock.Sleep(ctx, retryInterval) {
				err = context.Cause(ctx)
			}
		}
		yield(client.StatementPage{}, err)
	}
}

// isFinalRefusal reports whether every node would answer a request for a statement with err.
func isFinalRefusal(err error) bool {
	return client.HasCode(err, client.CodePruned) || client.HasCode(err, client.CodeMalformed) || client.HasCode(err, client.CodeUnknownAccount) || errors.Is(err, client.ErrChainReplaced)
}

// readStatementPage begins with the node that gave the last page.
func (r *Reader) readStatementPage(ctx context.Context, query StatementQuery, limit int) (client.StatementPage, error) {
	var refusal error
	attemptCount := 0
	page, err := readWithFailover(ctx, r, 0, func(ctx context.Context, node *client.Client) (client.StatementPage, error) {
		page, err := node.GetStatement(ctx, query.Account, query.After, limit)
		if attemptCount++; isFinalRefusal(err) && !errors.Is(err, client.ErrChainReplaced) {
			refusal, err = err, nil
		}
		return page, err
	})
	nodeIndex := (attemptCount - 1) % len(r.nodes)
	r.nodes = slices.Concat(r.nodes[nodeIndex:], r.nodes[:nodeIndex])
	return page, errors.Join(err, refusal)
}

// AccountReport is an account, and one page of its statement.
type AccountReport struct {
	Account client.Account        `json:"account"`
	Page    *client.StatementPage `json:"page"`
	// PageError says why Page is nil.
	PageError string `json:"page_error,omitempty"`
	// IsChainReplaced means that the cursor is of another chain.
	IsChainReplaced bool `json:"is_chain_replaced"`
}

// LookUpAccount asks up to maxProofAttempts serving nodes in turn, archive nodes first.
func LookUpAccount(ctx context.Context, httpClient *http.Client, allNodes []inventory.NodeStatus, genesisHash chain.Hash, account uint32, after string) (report AccountReport, err error) {
	nodes := slices.DeleteFunc(slices.Clone(allNodes), func(node inventory.NodeStatus) bool { return !node.IsServing() || node.InEarlierEpoch })
	slices.SortStableFunc(nodes, func(a, b inventory.NodeStatus) int { return len(b.Detail.IndexedRanges) - len(a.Detail.IndexedRanges) })
	err = errors.New("no node serves")
	for _, node := range nodes[:min(len(nodes), maxProofAttempts)] {
		if report, err = lookUpAccountAt(ctx, httpClient, node, genesisHash, account, after); err == nil || isFinalRefusal(err) {
			break
		}
	}
	if err != nil && report.Account.PublicKey != "" {
		report.PageError, report.IsChainReplaced, err = err.Error(), errors.Is(err, client.ErrChainReplaced), nil
	}
	return report, err
}

func lookUpAccountAt(ctx context.Context, httpClient *http.Client, node inventory.NodeStatus, genesisHash chain.Hash, account uint32, after string) (report AccountReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	api := client.New(node.APIURL).WithHTTPClient(httpClient)
	if _, err := inventory.Probe(ctx, api, node.Name, genesisHash); err != nil {
		return report, fmt.Errorf("%s: %w", node.Name, err)
	} else if report.Account, err = api.GetAccount(ctx, account); err != nil {
		return report, err
	}
	page, err := api.GetStatement(ctx, account, after, 0)
	if err == nil {
		report.Page = &page
	}
	return report, err
}
