package ledgerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/accountset"
)

// maxNonceAttempts bounds the nonces that SendNewPayment tries while another client takes each first.
const maxNonceAttempts = 5

// Receipt is the answer to one transfer.
type Receipt struct {
	client.Result
	client.Payment
	// Node is the validator that gave the final answer.
	Node string `json:"node,omitempty"`
}

// SendPayment signs and submits payment with its nonce as it is, and waits for its answer. If ctx
// ends first, the Receipt is pending. Later commands wait for payment before they choose a nonce. It waits
// for no earlier one, since it may cancel that command's transfer or supply a nonce that it awaits.
func (c *Client) SendPayment(ctx context.Context, payment chain.Payment) (*Receipt, error) {
	// In a stall, the pool and the probe each wait for the silent nodes, so they do that concurrently.
	pool, err := c.openPool(ctx)
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	nodes, _ := c.probeNodes(ctx, probeCount)
	if len(nodes) == 0 && c.isStopped(ctx) {
		return nil, ErrNetworkStopped
	}
	if len(nodes) > 0 && isBelowNextNonce(ctx, nodes[0], payment) {
		return c.submitToPool(ctx, pool, payment) // No command chooses that nonce.
	}
	kind := leaseRecord{IsSingle: true, HasFixedNonce: true}
	lease := c.newLease("transfer", kind, accountset.Set{{First: payment.From, Last: payment.From}})
	leaseErr := lease.announcePayment(ctx, payment) // A directory that cannot be written does not prevent the payment.
	receipt, err := c.submitToPool(ctx, pool, payment)
	if receipt == nil || receipt.Status != client.StatusPending {
		lease.pendingCount = 0
	}
	return receipt, errors.Join(err, leaseErr, lease.Release())
}

// IsSamePayment reports whether a and b differ at most in their references, and in a receiver key that only one of them has.
func IsSamePayment(a, b chain.Payment) bool {
	if !a.IsAccountChange() && !b.IsAccountChange() {
		a.PublicKey, b.PublicKey = cmp.Or(a.PublicKey, b.PublicKey), cmp.Or(b.PublicKey, a.PublicKey)
	}
	a.Reference = b.Reference
	return a == b
}

// RepeatPayment is SendPayment for a caller that knows no reference. If a transfer for which IsSamePayment
// holds has used the nonce, it returns the Receipt of that one, since a rejection would invite a second payment.
func (c *Client) RepeatPayment(ctx context.Context, payment chain.Payment) (*Receipt, error) {
	receipt, err := c.SendPayment(ctx, payment)
	if receipt == nil {
		return nil, err
	}
	winner, _, parseErr := chain.ParseID(receipt.WinnerID, c.Genesis.Hash)
	if parseErr != nil || !IsSamePayment(payment, winner) {
		return receipt, err
	} else if winner.PublicKey.IsZero() && !payment.PublicKey.IsZero() { // The winner may have paid another owner of the index.
		if receiver, readErr := c.ReadAccount(ctx, payment.To); readErr != nil {
			return nil, fmt.Errorf("transfer %s has used the nonce, and may be this payment without its receiver's key: %w", receipt.WinnerID, readErr)
		} else if receiver.OpeningKey != payment.PublicKey.String() {
			return receipt, err
		}
	}
	if receipt, err = c.submitPayment(ctx, winner); receipt == nil {
		receipt = &Receipt{Result: client.Result{ID: winner.FormatID(c.Genesis.Hash), Status: client.StatusPending}, Payment: client.Payment(winner)}
	}
	return receipt, err
}

// isBelowNextNonce returns false if node does not answer.
func isBelowNextNonce(ctx context.Context, node probedNode, payment chain.Payment) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	account, err := node.GetAccount(ctx, payment.From)
	return err == nil && payment.Nonce < account.NextNonce
}

// SendNewPayment is SendPayment with an unused nonce, and with a drawn reference unless payment has one. So an
// accepted Receipt means one more payment. After an error without a Receipt, the payment will not take effect.
// An account change is not sent if an earlier one has had its effect, and gets that one's Receipt.
func (c *Client) SendNewPayment(ctx context.Context, payment chain.Payment) (receipt *Receipt, err error) {
	lease, err := c.acquireLease(ctx, "transfer", leaseRecord{IsSingle: true}, nil, []accountset.Set{{{First: payment.From, Last: payment.From}}})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, lease.Release()) }()
	requested := payment
	payment.Reference = cmp.Or(payment.Reference, DrawReference())
	for range maxNonceAttempts {
		if payment.Nonce, err = lease.chooseNonce(ctx, payment.From); err != nil {
			return nil, fmt.Errorf("nothing was sent: %w", err)
		}
		receipt, err := lease.sendWithChosenNonce(ctx, payment, requested)
		switch {
		case receipt == nil || receipt.Reason != client.ReasonNonceConflict:
			return receipt, err
		case err != nil:
			return nil, fmt.Errorf("nothing was paid: another client used nonce %d first, and then: %w", payment.Nonce, err)
		}
	}
	return nil, fmt.Errorf("nothing was paid: another client of account %d took each of %d nonces first; pass --nonce", payment.From, maxNonceAttempts)
}

// sendWithChosenNonce is one attempt of SendNewPayment. requested is payment without its nonce and a drawn reference.
func (l *Lease) sendWithChosenNonce(ctx context.Context, payment, requested chain.Payment) (receipt *Receipt, err error) {
	if payment.IsOpening() {
		earlierNonces, recordErr := l.client.updatePendingOpenings(ctx, payment)
		defer func() {
			if receipt == nil && !slices.Contains(earlierNonces, payment.Nonce) || receipt != nil && receipt.Status != client.StatusPending {
				_, _ = l.client.updatePendingOpenings(context.WithoutCancel(ctx), payment, payment.Nonce) // After a failure, a repetition closes the nonce.
			}
		}()
		if err := cmp.Or(recordErr, l.client.closeOtherOpenings(ctx, payment, earlierNonces)); err != nil {
			return nil, fmt.Errorf("nothing was sent: %w", err)
		}
	}
	// This follows the choice, so an equal change of another command is either found, or competes for the nonce.
	if payment.IsAccountChange() {
		if earlier, err := l.client.findEarlierChange(ctx, requested); earlier != nil || err != nil {
			return earlier, err
		}
	}
	if err := l.AddPending([]chain.Payment{payment}); err != nil {
		return nil, err
	}
	if receipt, err = l.client.submitPayment(ctx, payment); receipt != nil && receipt.Status == client.StatusPending {
		return receipt, err
	}
	return receipt, errors.Join(err, l.SetPending(nil))
}

func (l *Lease) chooseNonce(ctx context.Context, index uint32) (uint64, error) {
	reader, err := l.client.OpenServingReader(ctx)
	if err != nil {
		return 0, err
	}
	account, err := reader.ReadAccount(ctx, index)
	if err != nil {
		return 0, err
	}
	if l.IsShared || account.NextNonce > maxFirstNonce {
		if account.NextNonce, err = FindSeparateNonce(account.NextNonce); err != nil {
			return 0, fmt.Errorf("account %d: %w; pass --nonce", index, err)
		}
	}
	return account.NextNonce, nil
}

func (c *Client) submitPayment(ctx context.Context, payment chain.Payment) (*Receipt, error) {
	pool, err := c.openPool(ctx)
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	return c.submitToPool(ctx, pool, payment)
}

// submitToPool signs payment and waits for its answer.
func (c *Client) submitToPool(ctx context.Context, pool *client.Pool, payment chain.Payment) (*Receipt, error) {
	signer, err := c.NewSigner()
	if err != nil {
		return nil, err
	}
	transfer := c.signPayment(signer, payment)
	answer, err := pool.SubmitAndWait(ctx, transfer)
	if _, isRefused := errors.AsType[*client.Error](err); isRefused || errors.Is(err, client.ErrChainReplaced) && answer.Attempts == 0 {
		return nil, answer.Err
	} else if err != nil {
		answer.Result = client.Result{ID: payment.FormatID(c.Genesis.Hash), Status: client.StatusPending, AcceptedHeight: c.GetPosition().Height}
		answer.Unconfirmed = true
	}
	receipt := &Receipt{Result: answer.Result, Payment: transfer.Payment, Node: answer.Node}
	if errors.Is(err, client.ErrChainReplaced) {
		return receipt, err
	}
	return receipt, c.SavePosition(ctx)
}
