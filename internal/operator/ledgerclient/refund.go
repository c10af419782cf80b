package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

const (
	// refundsExtension names the JSON array of a lease's refundable payments.
	refundsExtension = ".refunds"
	// maxRefundAttempts bounds the refunds of one debt that lose their nonce to another client, or lack funds.
	maxRefundAttempts = 3
)

// AddRefundable records payments between two of the lease's accounts whose effect must not last. It
// must precede their first send, and their nonces must be pending in the lease or used. If the holder
// ends before RemoveRefundable or Refund, the next one refunds them. Its reference tells each from another client's equal payment.
func (l *Lease) AddRefundable(payments []client.Payment) error {
	recorded, err := l.readRefundable()
	if err != nil {
		return err
	}
	for _, payment := range payments {
		if !slices.Contains(recorded, payment) {
			recorded = append(recorded, payment)
		}
	}
	return l.writeRefundable(recorded)
}

// RemoveRefundable forgets payments, whose effects cancel out.
func (l *Lease) RemoveRefundable(payments []client.Payment) error {
	recorded, err := l.readRefundable()
	if err != nil {
		return err
	}
	return l.writeRefundable(slices.DeleteFunc(recorded, func(payment client.Payment) bool { return slices.Contains(payments, payment) }))
}

func (l *Lease) readRefundable() ([]client.Payment, error) {
	payments, err := statefile.ReadJSON[[]client.Payment](l.getPath(refundsExtension))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return payments, err
}

func (l *Lease) writeRefundable(payments []client.Payment) error {
	if len(payments) == 0 {
		return os.RemoveAll(l.getPath(refundsExtension))
	}
	return statefile.WriteJSON(vfs.OS{}, l.getPath(refundsExtension), payments)
}

// Refund pays back what the accepted ones among the refundable payments have moved. It counts outcomes
// and not balances, so other clients' payments stay as they are. The lease's pending transfers must be decided.
func (l *Lease) Refund(ctx context.Context) error {
	for attempt := 0; ; attempt++ {
		refunds, err := l.computeRefunds(ctx)
		switch {
		case err == nil && len(refunds) == 0:
			return l.writeRefundable(nil)
		case err == nil && attempt == maxRefundAttempts:
			err = fmt.Errorf("account %d could not pay %d back to account %d", refunds[0].From, refunds[0].Amount, refunds[0].To)
		case err == nil:
			err = l.sendRefunds(ctx, refunds)
		}
		if err != nil {
			return fmt.Errorf("the transfers of %s are not refunded yet: %w; see `snownet status`, or delete %s to leave the money where it is",
				l.record.Holder, err, l.getPath(refundsExtension))
		}
	}
}

// sendRefunds needs no AddPending: a refund that stays undecided is computed again, with the same nonce.
func (l *Lease) sendRefunds(ctx context.Context, refunds []client.Payment) error {
	if err := l.AddRefundable(refunds); err != nil {
		return err
	}
	var payments []chain.Payment
	for _, refund := range refunds {
		payments = append(payments, chain.Payment(refund))
	}
	_, err := l.client.sendPayments(ctx, payments)
	return err
}

// computeRefunds returns one payment for each pair of accounts whose accepted payments do not cancel out.
func (l *Lease) computeRefunds(ctx context.Context) (refunds []client.Payment, err error) {
	payments, err := l.readRefundable()
	if err != nil || len(payments) == 0 {
		return nil, err
	}
	reader, err := l.client.OpenServingReader(ctx)
	if err != nil {
		return nil, err
	}
	// The nonces are read before the outcomes. So a refund that is accepted in between is not paid a second time.
	nextNonces := map[uint32]uint64{}
	for account := range l.record.Accounts.All() {
		state, err := reader.ReadAccount(ctx, account)
		if err != nil {
			return nil, err
		}
		nextNonces[account], reader.MinHeight = state.NextNonce, state.AcceptedHeight
	}
	// moved has what the lower account of each pair has paid the higher one.
	moved := map[[2]uint32]*big.Int{}
	for _, payment := range payments {
		if isAccepted, err := l.isAccepted(ctx, reader, payment); err != nil {
			return nil, err
		} else if !isAccepted {
			continue
		}
		pair, amount := [2]uint32{min(payment.From, payment.To), max(payment.From, payment.To)}, new(big.Int).SetUint64(payment.Amount)
		if payment.From > payment.To {
			amount.Neg(amount)
		}
		if earlier := moved[pair]; earlier != nil {
			amount.Add(amount, earlier)
		}
		moved[pair] = amount
	}
	for pair, amount := range moved {
		if amount.Sign() < 0 {
			slices.Reverse(pair[:])
		}
		if amount.Sign() != 0 {
			refunds = append(refunds, client.Payment{From: pair[1], To: pair[0], Amount: amount.Abs(amount).Uint64(), Nonce: nextNonces[pair[1]], Reference: DrawReference()})
		}
	}
	return refunds, nil
}

func (l *Lease) isAccepted(ctx context.Context, reader *Reader, payment client.Payment) (bool, error) {
	id := chain.Payment(payment).FormatID(l.record.GenesisHash)
	result, err := reader.readTransfer(ctx, 0, id)
	if result.Status == client.StatusPruned {
		return false, fmt.Errorf("no node stores the outcome of transfer %s", id)
	}
	return result.Status == client.StatusAccepted, err
}
