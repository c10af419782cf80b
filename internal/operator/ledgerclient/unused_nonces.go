package ledgerclient

import (
	"cmp"
	"context"
	"iter"
	"sync"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

const (
	concurrentLookups      = 32
	lookupsPerProgressLine = 20_000
)

// FindUnusedNonces returns those of nonces that no block has used. It makes one request for each.
func (c *Client) FindUnusedNonces(ctx context.Context, nonces iter.Seq2[chain.NonceKey, error]) (map[chain.NonceKey]bool, error) {
	reader, err := c.OpenReader(ctx)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	unused, lookupCount := map[chain.NonceKey]bool{}, 0
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(concurrentLookups)
	for key, err := range nonces {
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return nil, cmp.Or(lookups.Wait(), err)
		}
		nodeIndex := lookupCount
		if lookupCount++; lookupCount%lookupsPerProgressLine == 0 {
			c.ReportProgress("looked up %d nonces", lookupCount)
		}
		lookups.Go(func() error {
			// Any ID with a used nonce has a final answer.
			result, err := reader.readTransfer(ctx, nodeIndex, chain.Payment{From: key.Account, Nonce: key.Nonce}.FormatID(c.Genesis.Hash))
			if err == nil && (result.Status == "" || result.Status == client.StatusPending) {
				mutex.Lock()
				defer mutex.Unlock()
				unused[key] = true
			}
			return err
		})
	}
	return unused, lookups.Wait()
}

// readTransfer returns the zero Result if the node does not hold the transfer, and its nonce is unused.
func (r *Reader) readTransfer(ctx context.Context, nodeIndex int, id string) (client.Result, error) {
	return readWithFailover(ctx, r, nodeIndex, func(ctx context.Context, node *client.Client) (client.Result, error) {
		result, err := node.GetTransfer(ctx, id)
		if client.HasCode(err, client.CodeNotFound) {
			return client.Result{}, nil
		}
		return result, err
	})
}
