package ledgerclient

import (
	"cmp"
	"context"
	"errors"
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

// NonceState is what the network knows about a nonce.
type NonceState int

// NoncePruned means that the nonce is used, and that no node stores by which transfer.
const (
	NonceUnused NonceState = iota
	NonceUsed
	NonceExpired
	NoncePruned
)

// NonceUse is the result of a nonce's look-up. Unless State is NonceUsed, it has only From and Nonce.
type NonceUse struct {
	chain.Payment
	State  NonceState
	Height uint64
}

// IsClosed reports whether the transfer is one that closes an abandoned nonce.
func (u NonceUse) IsClosed() bool {
	return u.State == NonceUsed && u.Payment == buildClosingPayments([]chain.NonceKey{u.NonceKey()})[0]
}

// LookUpNonces passes the use of each nonce to visit, in any order but never concurrently. It makes one request for each.
func (c *Client) LookUpNonces(ctx context.Context, nonces iter.Seq[chain.NonceKey], visit func(NonceUse)) error {
	reader, err := c.OpenReader(ctx)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	lookupCount := 0
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(concurrentLookups)
	for key := range nonces {
		if err := context.Cause(ctx); err != nil {
			return cmp.Or(lookups.Wait(), err)
		}
		nodeIndex := lookupCount
		if lookupCount++; lookupCount%lookupsPerProgressLine == 0 {
			c.ReportProgress("looked up %d nonces", lookupCount)
		}
		lookups.Go(func() error {
			use, err := c.lookUpNonce(ctx, reader, nodeIndex, key)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				visit(use)
			}
			return err
		})
	}
	return lookups.Wait()
}

// lookUpNonce asks for any ID with the nonce, since the answer names the winner.
func (c *Client) lookUpNonce(ctx context.Context, reader *Reader, nodeIndex int, key chain.NonceKey) (NonceUse, error) {
	use := NonceUse{Payment: chain.Payment{From: key.Account, Nonce: key.Nonce}}
	result, err := reader.readTransfer(ctx, nodeIndex, use.FormatID(c.Genesis.Hash))
	switch {
	case err != nil:
	case result.Status == client.StatusPruned:
		use.State = NoncePruned
	case result.Reason == client.ReasonNonceExpired:
		use.State = NonceExpired
	case result.IsFinal():
		if use.State, use.Height = NonceUsed, result.Height; result.Reason == client.ReasonNonceConflict {
			use.Payment, _, err = chain.ParseID(result.WinnerID, c.Genesis.Hash)
		}
	}
	return use, err
}

// readTransfer returns the zero Result if the node does not hold the transfer, and its nonce is unused. An outcome that a
// stalled node cannot confirm is an error.
func (r *Reader) readTransfer(ctx context.Context, nodeIndex int, id string) (client.Result, error) {
	return readWithFailover(ctx, r, nodeIndex, func(ctx context.Context, node *client.Client) (client.Result, error) {
		result, err := node.GetTransfer(ctx, id)
		if client.HasCode(err, client.CodeNotFound) {
			return client.Result{}, nil
		} else if result.Reason == client.ReasonUnconfirmed {
			return client.Result{}, errors.New(result.Message)
		}
		return result, err
	})
}
