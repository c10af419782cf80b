package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/accountset"
)

// maxNonceAttempts bounds the nonces that SendNewPayment tries while another client takes each first.
const maxNonceAttempts = 5

// ErrSenderUnknown means that a payment was made, but perhaps by another client that sent an equal one.
var ErrSenderUnknown = errors.New("cannot tell whether this command or another client sent the transfer")

// Receipt is the answer to one transfer.
type Receipt struct {
	client.Result
	client.Payment
	// Node is the validator that gave the final answer.
	Node string `json:"node,omitempty"`

	signature client.Signature
}

// SendPayment signs and submits payment with its nonce as it is, and waits for its answer. If ctx
// ends first, the Receipt is pending. Later commands wait for payment before they choose a nonce. It waits
// for no earlier one, since it may cancel that command's transfer or supply a nonce that it awaits.
func (c *Client) SendPayment(ctx context.Context, payment chain.Payment) (*Receipt, error) {
	minEpoch, err := c.ReadMinEpoch()
	if err != nil {
		return nil, err
	}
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
	if probedEpoch, err := c.ReadMinEpoch(); err != nil || probedEpoch > minEpoch {
		if pool, err = c.openPool(ctx); err != nil {
			return nil, err
		}
		defer pool.Close()
	}
	if len(nodes) > 0 && isBelowNextNonce(ctx, nodes[0], payment) {
		return c.submitToPool(ctx, pool, nodes, payment) // No command chooses that nonce.
	}
	kind := leaseRecord{IsSingle: true, HasFixedNonce: true, StartedUnixNs: time.Now().UnixNano()}
	lease := c.newLease("transfer", kind, accountset.Set{{First: payment.From, Last: payment.From}})
	leaseErr := lease.announcePayment(ctx, payment) // A directory that cannot be written does not prevent the payment.
	receipt, err := c.submitToPool(ctx, pool, nodes, payment)
	if receipt == nil || receipt.Status != client.StatusPending {
		lease.pendingCount = 0
	}
	return receipt, errors.Join(err, leaseErr, lease.Release())
}

// isBelowNextNonce returns false if node does not answer.
func isBelowNextNonce(ctx context.Context, node probedNode, payment chain.Payment) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	account, err := node.GetAccount(ctx, payment.From)
	return err == nil && payment.Nonce < account.NextNonce
}

// SendNewPayment is SendPayment with an unused nonce, so that an accepted Receipt means one more
// payment. After an error without a Receipt, the payment will not take effect. With ErrSenderUnknown,
// an accepted Receipt may be that of another client's payment.
func (c *Client) SendNewPayment(ctx context.Context, payment chain.Payment) (receipt *Receipt, err error) {
	lease, err := c.acquireLease(ctx, "transfer", leaseRecord{IsSingle: true}, []accountset.Set{{{First: payment.From, Last: payment.From}}})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, lease.Release()) }()
	for range maxNonceAttempts {
		if payment.Nonce, err = lease.chooseNonce(ctx, payment.From); err != nil {
			return nil, fmt.Errorf("nothing was sent: %w", err)
		}
		if err := lease.AddPending([]chain.Payment{payment}); err != nil {
			return nil, err
		}
		receipt, err := c.submitPayment(ctx, payment)
		if receipt != nil && receipt.Status == client.StatusPending {
			return receipt, err
		}
		// An error beside a Receipt concerns only the directory's files, and must not skip the check.
		if err = errors.Join(err, lease.SetPending(nil)); receipt == nil {
			return nil, err
		}
		switch isLost, checkErr := c.hasLostNonce(ctx, receipt); {
		case checkErr != nil && receipt.Status == client.StatusAccepted:
			return receipt, errors.Join(fmt.Errorf("%w: %w", ErrSenderUnknown, checkErr), err)
		case !isLost:
			return receipt, err
		case err != nil:
			return nil, fmt.Errorf("nothing was paid: another client used nonce %d first, and then: %w", payment.Nonce, err)
		}
	}
	return nil, fmt.Errorf("nothing was paid: another client of account %d took each of %d nonces first; pass --nonce", payment.From, maxNonceAttempts)
}

// hasLostNonce reports whether another client used the nonce, for a different payment or for an equal
// one. An equal one has the same ID and gets the same answer, so only the signature in the block differs.
func (c *Client) hasLostNonce(ctx context.Context, receipt *Receipt) (bool, error) {
	if receipt.Status != client.StatusAccepted && receipt.Reason != client.ReasonInsufficientFunds {
		return receipt.Reason == client.ReasonNonceConflict, nil
	}
	reader, err := c.OpenReader(ctx)
	if err != nil {
		return false, err
	}
	block, transferIndex, err := reader.findInBlock(ctx, receipt.Payment, receipt.Result)
	if err != nil {
		return false, err
	}
	if block.Transfers[transferIndex].Signature == nil {
		return false, fmt.Errorf("the node omitted the signatures of block %d", block.Height)
	}
	signature := *block.Transfers[transferIndex].Signature
	if signature == receipt.signature && receipt.AlreadyKnown {
		// A node replaces the signature of a transfer that the blocks have left out. Only some clients notice that, and pay again.
		err = errors.New("an equal transfer was pending before it")
	}
	return err == nil && signature != receipt.signature, err
}

// findInBlock returns the signed block in which payment got result, and its index there.
func (r *Reader) findInBlock(ctx context.Context, payment client.Payment, result client.Result) (block client.Block, transferIndex int, err error) {
	block, err = readWithFailover(ctx, r, 0, func(ctx context.Context, node *client.Client) (client.Block, error) {
		block, err := node.GetSignedBlock(ctx, result.Height)
		transferIndex = slices.IndexFunc(block.Transfers, func(transfer client.BlockTransfer) bool {
			return transfer.Payment == payment && transfer.Reason == result.Reason
		})
		if err == nil && transferIndex < 0 {
			err = fmt.Errorf("block %d lacks the transfer", result.Height)
		}
		return block, err
	})
	return block, transferIndex, err
}

func (l *Lease) chooseNonce(ctx context.Context, index uint32) (uint64, error) {
	reader, err := l.client.openReader(ctx, true)
	if err != nil {
		return 0, err
	}
	account, err := reader.ReadAccount(ctx, index)
	if err != nil {
		return 0, err
	}
	if l.IsShared || account.NextNonce > maxFirstNonce {
		if account.NextNonce, err = findNonceInRange(account.NextNonce, 1); err != nil {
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
	return c.submitToPool(ctx, pool, nil, payment)
}

// submitToPool signs payment and waits for its answer. probed is the result of an earlier probeNodes, or nil.
func (c *Client) submitToPool(ctx context.Context, pool *client.Pool, probed []probedNode, payment chain.Payment) (*Receipt, error) {
	signer, err := c.NewSigner()
	if err != nil {
		return nil, err
	}
	signed, err := signer.SignUniquely(payment)
	if err != nil {
		return nil, err
	}
	transfer := client.Transfer{Payment: client.Payment(payment), Signature: signed.Signature}
	answer, err := pool.SubmitAndWait(ctx, transfer)
	isAtProbedHeight := slices.ContainsFunc(probed, func(node probedNode) bool {
		return node.status.Name == answer.Node && node.status.AcceptedHeight == answer.AcceptedHeight
	})
	if _, isRefused := errors.AsType[*client.Error](err); isRefused {
		return nil, answer.Err
	} else if err != nil {
		answer.Result = client.Result{ID: payment.FormatID(c.Genesis.Hash), Status: client.StatusPending, AcceptedHeight: c.readHeightRecord().AnsweredHeight}
	} else if c.servingEpoch.Load() == nil && !isAtProbedHeight {
		_, _ = c.probeNodes(ctx, probeCount) // The stall may have ended, and RecordHeight needs the epoch.
	}
	receipt := &Receipt{Result: answer.Result, Payment: transfer.Payment, Node: answer.Node, signature: transfer.Signature}
	return receipt, c.RecordHeight(ctx, answer.AcceptedHeight)
}
