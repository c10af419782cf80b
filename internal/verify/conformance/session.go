package conformance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/verify/finding"
)

const (
	// decisionTimeout is the wait parameter of a submission.
	decisionTimeout = 5 * time.Second
	requestTimeout  = decisionTimeout + 3*time.Second
	// minBalance is the balance that a check which moves money needs.
	minBalance = 16
)

// violationError is an answer that contradicts the documentation. Any other error of a session
// means that there was no answer.
type violationError struct {
	message  string
	location finding.Location
}

func (e *violationError) Error() string { return e.message }

// skipError says why a check does not apply.
type skipError struct{ reason string }

func (e *skipError) Error() string { return e.reason }

// session is one attempt of one check. After its first error its methods do nothing and return zero
// values, so a check reads as a list of requests and expectations.
type session struct {
	*Suite
	ctx  context.Context
	node inventory.Node
	pair *accountPair
	// sender and receiver are as they were at the beginning. The sender has the higher balance.
	sender, receiver client.Account
	nextNonce        uint64
	// refundable has the signed payments that could move money within the pair. The lease has the first recordedCount.
	refundable    []client.Payment
	recordedCount int
	// accepted has the payments that the node has reported as accepted.
	accepted map[client.Payment]bool
	err      error
}

func (s *Suite) runSession(ctx context.Context, check check, node inventory.Node, pair *accountPair, knowsLedger bool) error {
	settle := func() error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		return s.settlePair(ctx, pair)
	}
	current := &session{Suite: s, ctx: ctx, node: node, pair: pair, accepted: map[client.Payment]bool{}, err: settle()}
	current.sender, current.receiver = current.readAccount(pair.accounts[0]), current.readAccount(pair.accounts[1])
	if check.movesMoney && current.receiver.Balance > current.sender.Balance {
		current.sender, current.receiver = current.receiver, current.sender
	}
	if current.err == nil && (check.movesMoney || !knowsLedger) && current.sender.Balance < minBalance {
		return &skipError{fmt.Sprintf("accounts %d and %d have less than %d each", pair.accounts[0], pair.accounts[1], minBalance)}
	}
	if current.nextNonce = current.sender.NextNonce; current.err == nil {
		check.run(current)
		current.explainViolation(check.movesMoney || check.name == accountReadsName)
	}
	if current.err == nil {
		current.err = settle()
	}
	if check.movesMoney {
		current.refundSender()
	}
	current.forgetRefundable()
	return current.err
}

// refundSender gives back what the check has moved. It counts outcomes, since other clients may pay the receiver too.
func (s *session) refundSender() {
	var movedAmount uint64
	for payment := range s.accepted {
		if payment.From == s.sender.Index && payment.To == s.receiver.Index {
			movedAmount += payment.Amount
		}
	}
	if receiver := s.readAccount(s.receiver.Index); s.err == nil && movedAmount > 0 {
		refund := client.Payment{From: receiver.Index, To: s.sender.Index, Amount: movedAmount, Nonce: receiver.NextNonce, Reference: ledgerclient.DrawReference()}
		// A refund that is resent without a record would be paid again by Lease.Refund.
		s.signPayment(refund)
		s.recordRefundable()
		if s.reserveNonces(refund); s.err == nil {
			s.pair.unsettled = append(s.pair.unsettled, refund)
		}
		s.expectAccepted("a transfer of money that was just received", s.submit(refund))
	}
}

// expect records a violation unless holds.
func (s *session) expect(holds bool, format string, arguments ...any) {
	if !holds && s.err == nil {
		s.err = &violationError{fmt.Sprintf(format, arguments...), finding.Location{Time: time.Now(), Node: s.node.Name, Height: s.pair.height}}
	}
}

func (s *session) recordError(err error) { s.err = cmp.Or(s.err, err) }

// newPayment returns a payment to the receiver with the sender's next nonce. If the check does not
// use that nonce, a transfer of amount 0 does afterwards. One that can move money has a reference, so that
// an equal payment of another client is never refunded.
func (s *session) newPayment(amount uint64) client.Payment {
	payment := client.Payment{From: s.sender.Index, To: s.receiver.Index, Nonce: s.nextNonce}
	s.reserveNonces(payment)
	if s.nextNonce++; s.err == nil {
		s.pair.unsettled = append(s.pair.unsettled, payment)
	}
	if amount > 0 {
		payment.Amount, payment.Reference = amount, ledgerclient.DrawReference()
	}
	return payment
}

func (s *session) formatID(payment client.Payment) string {
	return chain.Payment(payment).FormatID(s.genesis.Hash)
}

// recordResult checks the fields that every result of payment must have.
func (s *session) recordResult(payment client.Payment, result client.Result) {
	s.expect(result.ID == s.formatID(payment), "the result of %+v has the ID %q, expected %s", payment, result.ID, s.formatID(payment))
	if s.err != nil || !result.IsFinal() {
		return
	}
	s.expect(result.Height > 0 && result.Height <= result.AcceptedHeight, "a final result has height %d and accepted_height %d, expected 0 < height <= accepted_height", result.Height, result.AcceptedHeight)
	if s.err != nil {
		return // savePending stores the position, and later commands wait for it.
	}
	s.ledger.AddPosition(result.Position)
	if s.pair.height = max(s.pair.height, result.Height); result.Status == client.StatusAccepted {
		s.accepted[payment] = true
	}
	s.pair.unsettled = slices.DeleteFunc(s.pair.unsettled, func(other client.Payment) bool { return other.From == payment.From && other.Nonce == payment.Nonce })
}

// submit sends one transfer, and waits for its final result.
func (s *session) submit(payment client.Payment) client.Result {
	return s.submitSigned(s.signPayment(payment))
}

func (s *session) submitSigned(transfer client.Transfer) (result client.Result) {
	startedAt := time.Now()
	s.postTransfers(transfer, decisionTimeout).decodeSuccess(&result)
	s.recordFinalResult(transfer.Payment, result, startedAt)
	return result
}

// submitBatch sends one batch, and waits for the final results. It returns one for each payment.
func (s *session) submitBatch(payments ...client.Payment) (results []client.Result) {
	startedAt := time.Now()
	s.postTransfers(s.signPayments(payments), decisionTimeout).decodeSuccess(&results)
	if s.expect(len(results) == len(payments), "a batch of %d transfers got %d results", len(payments), len(results)); s.err != nil {
		return make([]client.Result, len(payments))
	}
	for index, result := range results {
		s.recordFinalResult(payments[index], result, startedAt)
	}
	return results
}

func (s *session) recordFinalResult(payment client.Payment, result client.Result, startedAt time.Time) {
	s.recordResult(payment, result)
	if result.Unconfirmed {
		s.recordError(errors.New("the node is stalled, and its answer is unconfirmed"))
	}
	if result.Status == client.StatusPending {
		// The node's clock may run slightly faster than this one.
		isEarly := time.Since(startedAt) < decisionTimeout*9/10 && result.Reason == ""
		s.expect(!isEarly, "a submission with wait=%s was answered pending after %s", decisionTimeout, time.Since(startedAt).Round(time.Millisecond))
		s.recordError(errors.New("a valid transfer stayed pending for " + decisionTimeout.String()))
	}
}

func (s *session) expectOutcome(description string, result client.Result, status, reason string) {
	s.expect(result.Status == status && result.Reason == reason, "%s is %s, expected %s",
		description, formatOutcome(result.Status, result.Reason), formatOutcome(status, reason))
}

func (s *session) expectAccepted(description string, result client.Result) {
	s.expectOutcome(description, result, client.StatusAccepted, "")
}

func (s *session) expectOverdraft(description string, result client.Result) {
	s.expectOutcome(description, result, client.StatusRejected, client.ReasonInsufficientFunds)
}

// expectConflict requires that result lost its nonce to winner.
func (s *session) expectConflict(description string, result, winner client.Result) {
	s.expectOutcome(description, result, client.StatusRejected, client.ReasonNonceConflict)
	s.expect(result.WinnerID == winner.ID && result.Height == winner.Height, "%s names the winner %q at height %d, expected %s at height %d",
		description, result.WinnerID, result.Height, winner.ID, winner.Height)
}

// expectSameOutcome requires that result repeats an earlier one.
func (s *session) expectSameOutcome(description string, result, earlier client.Result) {
	s.expectOutcome(description, result, earlier.Status, earlier.Reason)
	s.expect(result.Height == earlier.Height, "%s has height %d, expected %d as before", description, result.Height, earlier.Height)
}

// expectMoved requires that exactly amount has moved since the check began.
func (s *session) expectMoved(description string, amount uint64) {
	sender, receiver := s.readAccount(s.sender.Index), s.readAccount(s.receiver.Index)
	s.expect(sender.Balance == s.sender.Balance-amount && receiver.Balance == s.receiver.Balance+amount,
		"after %s, accounts %d and %d have %d and %d, expected %d and %d",
		description, sender.Index, receiver.Index, sender.Balance, receiver.Balance, s.sender.Balance-amount, s.receiver.Balance+amount)
}

func (s *session) expectNextNonce(description string, expected uint64) {
	actual := s.readAccount(s.sender.Index).NextNonce
	s.expect(actual == expected, "after %s, account %d has next_nonce %d, expected %d", description, s.sender.Index, actual, expected)
}

// readAccount reads an account as of every answer that its pair has had.
func (s *session) readAccount(index uint32) (account client.Account) {
	s.get("/v1/accounts/%d?min_height=%d", index, s.pair.height).decodeSuccess(&account)
	s.expect(account.Index == index, "a read of account %d returned account %d", index, account.Index)
	s.expect(account.AcceptedHeight >= s.pair.height, "a read with min_height=%d was answered at height %d", s.pair.height, account.AcceptedHeight)
	return account
}

func (s *session) requestLookup(payment client.Payment) response {
	return s.get("/v1/transfers/%s?min_height=%d", s.formatID(payment), s.pair.height)
}

func (s *session) lookUp(payment client.Payment) (result client.Result) {
	s.requestLookup(payment).decodeSuccess(&result)
	s.recordResult(payment, result)
	return result
}

func formatOutcome(status, reason string) string {
	if reason == "" {
		return status
	}
	return status + "/" + reason
}
