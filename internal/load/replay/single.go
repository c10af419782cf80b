package replay

import (
	"context"
	"errors"
	"fmt"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// Receipt is the answer to one transfer.
type Receipt struct {
	client.Result
	client.Payment
	// Node is the validator that gave the final answer.
	Node string `json:"node,omitempty"`
}

// ReadAccount returns an account, as of every answer that an earlier command got.
func ReadAccount(ctx context.Context, network Network, index uint32) (client.Account, error) {
	genesis, err := network.GetGenesis()
	if err != nil {
		return client.Account{}, err
	}
	return readAccount(ctx, network, genesis, index)
}

func readAccount(ctx context.Context, network Network, genesis *chain.Genesis, index uint32) (account client.Account, err error) {
	reader, err := newLedgerReader(ctx, network, genesis)
	if err != nil {
		return account, err
	}
	err = reader.readWithFailover(ctx, 0, func(ctx context.Context, node *client.Client) (err error) {
		account, err = node.GetAccount(ctx, index)
		return err
	})
	return account, err
}

// SendTransfer signs and submits one payment, and waits for its answer. Unless hasNonce is set, it
// chooses an unused nonce. If ctx ends first, the Receipt is pending.
func SendTransfer(ctx context.Context, network Network, payment chain.Payment, hasNonce bool) (*Receipt, error) {
	sender, err := openSender(network)
	if err != nil {
		return nil, err
	}
	genesis, lease := sender.genesis, sender.lease
	defer lease.unlock()
	account, err := readAccount(ctx, network, genesis, payment.From)
	if err != nil {
		return nil, err
	}
	if !hasNonce {
		if payment.Nonce, err = lease.findFirstNonce(account.NextNonce); err != nil {
			return nil, fmt.Errorf("account %d: %w; pass --nonce", payment.From, err)
		}
	}
	endpoints, err := listEndpoints(network)
	if err != nil {
		return nil, err
	}
	pool, err := client.NewPool(endpoints, client.PoolOptions{})
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	if err := lease.markPending(); err != nil {
		return nil, err
	}
	transfer := client.Transfer{Payment: client.Payment(payment), Signature: sender.signer.Sign(payment).Signature}
	answer, err := pool.SubmitAndWait(ctx, transfer)
	isPending := err != nil && answer.Err == nil
	if isPending {
		answer.Result = client.Result{ID: payment.FormatID(genesis.Hash), Status: client.StatusPending, AcceptedHeight: account.AcceptedHeight}
	}
	if err := errors.Join(answer.Err, lease.recordAnswers(answer.Height, isPending)); err != nil {
		return nil, err
	}
	return &Receipt{Result: answer.Result, Payment: transfer.Payment, Node: answer.Node}, nil
}
