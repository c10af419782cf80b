package ledgerclient

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keys"
)

// sendPayments submits payments, of which there must be one, and waits until none has been answered for
// settleTimeout. It returns those without an answer. A replaced key counts as one, since it voids that key's earlier transfers too.
func (c *Client) sendPayments(ctx context.Context, payments []chain.Payment) (unanswered []chain.Payment, err error) {
	signer, err := c.NewSigner()
	if err != nil {
		return nil, err
	}
	pool, err := c.openPool(ctx)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	var chainErr error
	isAnswered, answerCount, answered := make([]bool, len(payments)), 0, make(chan struct{}, 1)
	for index, transfer := range c.signPayments(signer, payments) {
		err = errors.Join(err, pool.Submit(transfer, "", func(answer client.Answer) {
			mutex.Lock()
			defer mutex.Unlock()
			if isAnswered[index] = answer.Err == nil || client.HasCode(answer.Err, client.CodeKeyReplaced); errors.Is(answer.Err, client.ErrChainReplaced) {
				chainErr = answer.Err
			}
			if answerCount++; answerCount == len(payments) {
				close(answered)
			} else if len(answered) == 0 {
				answered <- struct{}{}
			}
		}))
	}
	for isWaiting := true; isWaiting; {
		select {
		case _, isWaiting = <-answered:
		case <-time.After(settleTimeout):
			isWaiting = false
		case <-ctx.Done():
			isWaiting = false
		}
	}
	pool.Close()
	for index, payment := range payments {
		if !isAnswered[index] {
			unanswered = append(unanswered, payment)
		}
	}
	return unanswered, errors.Join(err, chainErr, c.SavePosition(ctx))
}

// signPayments signs on all cores.
func (c *Client) signPayments(signer *keys.Signer, payments []chain.Payment) []client.Transfer {
	transfers := make([]client.Transfer, len(payments))
	for index, payment := range payments {
		transfers[index].Payment = client.Payment(payment)
	}
	var workers sync.WaitGroup
	for chunk := range slices.Chunk(transfers, len(transfers)/runtime.GOMAXPROCS(0)+1) {
		workers.Go(func() {
			for index := range chunk {
				chunk[index] = c.signPayment(signer, chain.Payment(chunk[index].Payment))
			}
		})
	}
	workers.Wait()
	return transfers
}
