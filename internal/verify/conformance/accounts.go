package conformance

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/clock"
)

const maxBatchSize = 1000

// accountPair is two accounts that one check at a time uses.
type accountPair struct {
	accounts [2]uint32
	// unsettled has a payment for each nonce that a check took and may have left undecided.
	unsettled []client.Payment
	// height is the highest in any answer about the accounts.
	height uint64
}

// leaseAccounts returns the lease, and those of its accounts that the checks may use.
func leaseAccounts(ctx context.Context, ledger *ledgerclient.Client, directory string, accounts accountset.Set) (*ledgerclient.Lease, []uint32, error) {
	const commandName = "check"
	if len(accounts) > 0 {
		lease, err := ledger.AcquireExclusive(ctx, commandName, accounts)
		return lease, slices.Collect(accounts.All()), err
	}
	named, err := customers.ReadAccounts(directory)
	if err != nil {
		return nil, nil, err
	}
	blocks, err := ledger.ListAccountBlocks(ctx, named)
	if err != nil {
		return nil, nil, err
	}
	// The highest account of the lease stays unused, since an audit's probes may come from it.
	count := min(max(blocks[len(blocks)-1].Count(), minAccountCount+1), AccountCount+1)
	lease, err := ledger.AcquireSpare(ctx, blocks, count, commandName)
	if err != nil {
		return nil, nil, err
	}
	return lease, slices.Collect(lease.Accounts.All())[:count-1], nil
}

func convertPayments(payments []client.Payment) (converted []chain.Payment) {
	for _, payment := range payments {
		converted = append(converted, chain.Payment(payment))
	}
	return converted
}

// reserveNonces records payments in the lease, so that the next holder uses up their nonces if this
// process is killed.
func (s *session) reserveNonces(payments ...client.Payment) {
	s.leaseMutex.Lock()
	defer s.leaseMutex.Unlock()
	if s.err == nil {
		s.err = s.lease.AddPending(convertPayments(payments))
	}
}

// savePending removes the settled payments from the lease. No session may be running.
func (s *Suite) savePending(ctx context.Context) error {
	pending := slices.Clone(s.history.gap)
	for _, pair := range s.pairs {
		pending = append(pending, pair.unsettled...)
	}
	if err := s.ledger.SavePosition(ctx); err != nil {
		return err
	}
	return s.lease.SetPending(convertPayments(pending))
}

func (s *Suite) signPayment(payment client.Payment) client.Transfer {
	return client.Transfer{Payment: payment, Signature: s.signer.Sign(chain.Payment(payment)).Signature}
}

func (s *Suite) signPayments(payments []client.Payment) (transfers []client.Transfer) {
	for _, payment := range payments {
		transfers = append(transfers, s.signPayment(payment))
	}
	return transfers
}

// signPayment also notes a payment that could move money, so that it is refunded if the check ends early.
func (s *session) signPayment(payment client.Payment) client.Transfer {
	return s.signPayments([]client.Payment{payment})[0]
}

func (s *session) signPayments(payments []client.Payment) []client.Transfer {
	for _, payment := range payments {
		if payment.Amount > 0 && !slices.Contains(s.refundable, payment) && (s.pair.accounts == [2]uint32{payment.From, payment.To} || s.pair.accounts == [2]uint32{payment.To, payment.From}) {
			s.refundable = append(s.refundable, payment)
		}
	}
	return s.Suite.signPayments(payments)
}

// recordRefundable must precede every request.
func (s *session) recordRefundable() {
	if s.err == nil && s.recordedCount < len(s.refundable) {
		s.leaseMutex.Lock()
		defer s.leaseMutex.Unlock()
		s.err, s.recordedCount = s.lease.AddRefundable(s.refundable[s.recordedCount:]), len(s.refundable)
	}
}

// forgetRefundable ends a session. One without an error has given back what it moved.
func (s *session) forgetRefundable() {
	if s.err == nil && s.recordedCount > 0 {
		s.leaseMutex.Lock()
		defer s.leaseMutex.Unlock()
		s.err = s.lease.RemoveRefundable(s.refundable)
	}
}

// settlePair sends the unsettled payments to any nodes, until their nonces are used or ctx ends.
func (s *Suite) settlePair(ctx context.Context, pair *accountPair) error {
	for len(pair.unsettled) > 0 {
		endpoints, err := s.ledger.ListEndpoints(ctx)
		if len(endpoints) == 0 {
			return errors.Join(errors.New("the network has no node"), err)
		}
		batch := pair.unsettled[:min(len(pair.unsettled), maxBatchSize)]
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		api := client.New(endpoints[rand.IntN(len(endpoints))].URL).WithHTTPClient(s.httpClient)
		answers, err := api.SubmitBatch(requestContext, s.signPayments(batch), decisionTimeout)
		cancel()
		if len(answers) == len(batch) && !slices.ContainsFunc(answers, isUndecided) {
			for _, answer := range answers {
				pair.height = max(pair.height, answer.AcceptedHeight)
				s.ledger.AddPosition(answer.Position)
			}
			pair.unsettled = pair.unsettled[len(batch):]
		} else if !clock.Sleep(ctx, retryDelay) {
			return errors.Join(fmt.Errorf("%d transfers of account %d are still pending", len(pair.unsettled), batch[0].From), err)
		}
	}
	return nil
}

func isUndecided(result client.Result) bool {
	return !result.IsFinal() && result.Status != client.StatusPruned
}
