package api

import (
	"errors"
	"fmt"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
)

// buildResult returns the client's view of an answered waiter. failure is set if there is no outcome.
func (s *Server) buildResult(w *waiter) (result client.Result, failure *apiError) {
	payment := w.Transfer.Payment
	result = s.buildPendingResult(payment, Pending, s.getState().AcceptedHeight)
	switch {
	case errors.Is(w.err, ErrPruned):
		result.Status = client.StatusPruned
	case w.isAbandoned:
		failure = s.convertError(w.err)
		result.Reason, result.AlreadyKnown, result.AcceptedHeight = failure.Code, w.wasPending, w.submittedHeight
		result.Message = "the transfer may still take effect, but this node may have dropped it; send the same transfer again"
	case w.err != nil:
		if failure = s.convertError(w.err); failure.isRetryable() {
			s.counters.refused.Add(1)
		} else if failure.hasOwnHeight() {
			result.AcceptedHeight = failure.AcceptedHeight
		}
		result.Status, result.Reason, result.Message = client.StatusRefused, failure.Code, failure.Message
	default:
		outcome := w.use.Outcome
		if outcome.UsesNonce() && w.use.Payment != payment {
			outcome, result.WinnerID = chain.NonceUsed, w.use.Payment.FormatID(s.genesis.Hash)
		}
		result.Status, result.Reason = describeOutcome(outcome)
		result.Message = s.explainOutcome(outcome)
		result.Height, result.AcceptedHeight = w.use.Height, max(result.AcceptedHeight, w.use.Height)
		if outcome == chain.NonceExpired {
			result.Height = 0 // No block records an expiry, and a final answer must never change.
		}
		if outcome == chain.Accepted && payment.IsAccountChange() {
			result.Account, result.KeyHeight = w.use.OpenedAccount, w.use.Height+s.genesis.Parameters.Depth
		}
		result.AlreadyKnown = w.wasPending || w.wasSettled && (outcome.UsesNonce() || w.wasRejected)
	}
	return result, failure
}

// buildPendingResult returns the result for a payment that no block up to height has decided.
func (s *Server) buildPendingResult(payment chain.Payment, state PendingState, height uint64) client.Result {
	result := client.Result{ID: payment.FormatID(s.genesis.Hash), Status: client.StatusPending, AcceptedHeight: height}
	switch state {
	case NotPending, Pending:
	case AwaitingNonces:
		result.Reason = client.ReasonAwaitingNonces
		result.Message = fmt.Sprintf("nonce %d would open another gap in the nonces of account %d, which has its %d guaranteed gaps and can borrow no more; "+
			"the transfer goes ahead once nonce %d is used, or once it gets a gap that the account has closed", payment.Nonce, payment.From, ledger.GuaranteedGaps, payment.Nonce-1)
	case AwaitingKey:
		result.Reason = client.ReasonAwaitingKey
		result.Message = fmt.Sprintf("the new key of account %d comes into force %d blocks after the block that set it; the transfer then goes ahead", payment.From, s.genesis.Parameters.Depth)
	}
	return result
}

func describeOutcome(outcome chain.Outcome) (status, reason string) {
	switch outcome {
	case chain.Accepted:
		return client.StatusAccepted, ""
	case chain.InsufficientFunds:
		return client.StatusRejected, client.ReasonInsufficientFunds
	case chain.NonceUsed:
		return client.StatusRejected, client.ReasonNonceConflict
	case chain.NonceExpired:
		return client.StatusRejected, client.ReasonNonceExpired
	case chain.AccountLimit:
		return client.StatusRejected, client.ReasonAccountLimit
	case chain.KeyPending:
		return client.StatusRejected, client.ReasonKeyPending
	case chain.KeyReused:
		return client.StatusRejected, client.ReasonKeyReused
	case chain.KeyLimit:
		return client.StatusRejected, client.ReasonKeyLimit
	}
	panic(fmt.Sprintf("the backend reported the unknown outcome %d", outcome))
}
