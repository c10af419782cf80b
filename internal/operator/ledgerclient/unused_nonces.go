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
	// Any ID with a used nonce has a final answer.
	payments := func(yield func(chain.Payment, error) bool) {
		nonces(func(key chain.NonceKey, err error) bool {
			return yield(chain.Payment{From: key.Account, Nonce: key.Nonce}, err)
		})
	}
	unused := map[chain.NonceKey]bool{}
	err := c.lookUpPayments(ctx, payments, func(payment chain.Payment, result client.Result) {
		if result.Status == "" || result.Status == client.StatusPending {
			unused[payment.NonceKey()] = true
		}
	})
	return unused, err
}

// FindExecutedPayments returns those of payments that have used their nonce. It makes one request for each.
func (c *Client) FindExecutedPayments(ctx context.Context, payments iter.Seq[chain.Payment]) (executed []chain.Payment, err error) {
	candidates := func(yield func(chain.Payment, error) bool) {
		payments(func(payment chain.Payment) bool { return yield(payment, nil) })
	}
	err = c.lookUpPayments(ctx, candidates, func(payment chain.Payment, result client.Result) {
		if result.Status == client.StatusAccepted || result.Reason == client.ReasonInsufficientFunds {
			executed = append(executed, payment)
		}
	})
	return executed, err
}

// lookUpPayments passes the result of each payment to visit, in any order but never concurrently.
func (c *Client) lookUpPayments(ctx context.Context, payments iter.Seq2[chain.Payment, error], visit func(chain.Payment, client.Result)) error {
	reader, err := c.OpenReader(ctx)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	lookupCount := 0
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(concurrentLookups)
	for payment, err := range payments {
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return cmp.Or(lookups.Wait(), err)
		}
		nodeIndex := lookupCount
		if lookupCount++; lookupCount%lookupsPerProgressLine == 0 {
			c.ReportProgress("looked up %d nonces", lookupCount)
		}
		lookups.Go(func() error {
			result, err := reader.readTransfer(ctx, nodeIndex, payment.FormatID(c.Genesis.Hash))
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				visit(payment, result)
			}
			return err
		})
	}
	return lookups.Wait()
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
