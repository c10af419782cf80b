package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// submission is one transfer and its position in its request.
type submission struct {
	index    uint64
	transfer chain.Transfer
}

func (s *submission) buildRefusal(err error) answer {
	return answer{index: s.index, payment: s.transfer.Payment, err: err}
}

// lookup is a submission whose nonce is settled, waiting for Backend.FindNonceUse.
type lookup struct {
	target   *subscriber
	reply    answer
	deadline time.Time
}

func listTransfers(submissions []submission) []chain.Transfer {
	transfers := make([]chain.Transfer, len(submissions))
	for i := range submissions {
		transfers[i] = submissions[i].transfer
	}
	return transfers
}

func newBadSignatureError(payment chain.Payment) *apiError {
	return newError(http.StatusUnprocessableEntity, client.CodeBadSignature,
		"the signature is not valid for account %d on this network; check the key and the genesis hash", payment.From)
}

// submitTransfers hands verified transfers to the Backend. Each submission is either in refusals,
// or gets one answer through target. prompt lists the indexes whose answer needs no new block.
func (s *Server) submitTransfers(target *subscriber, submissions []submission) (refusals []answer, prompt []uint64) {
	// The waiters are registered first, so that no decision or change of State can be missed.
	addedCount := s.waiters.addWaiters(target, submissions)
	for i := addedCount; i < len(submissions); i++ {
		refusals = append(refusals, submissions[i].buildRefusal(newError(http.StatusTooManyRequests, client.CodeOverloaded,
			"the node is at its limit of %d unanswered submissions; send the transfer again later", s.waiters.capacity)))
	}
	if submissions = submissions[:addedCount]; addedCount == 0 {
		return refusals, nil
	}
	s.counters.submitted.Add(uint64(addedCount))
	for i, err := range s.callSubmit(submissions) {
		if err == nil {
			continue
		}
		prompt = append(prompt, submissions[i].index)
		if reply := submissions[i].buildRefusal(err); errors.Is(err, ErrNonceSettled) {
			s.enqueueLookup(target, reply)
		} else {
			s.waiters.answerWaiter(target, reply)
		}
	}
	return refusals, prompt
}

func (s *Server) callSubmit(submissions []submission) []error {
	err := s.admitSubmission()
	if err == nil {
		return s.backend.Submit(listTransfers(submissions))
	}
	failures := make([]error, len(submissions))
	for i := range failures {
		failures[i] = err
	}
	return failures
}

// enqueueLookup defers a look-up to the workers, because it may wait for a disk or a peer.
func (s *Server) enqueueLookup(target *subscriber, reply answer) {
	select {
	case s.lookups <- lookup{target: target, reply: reply, deadline: time.Now().Add(queueTimeout)}:
	default:
		reply.err = newError(http.StatusTooManyRequests, client.CodeOverloaded,
			"the node is at its limit of %d queued history look-ups; send the transfer again later", maxQueuedLookups)
		s.waiters.answerWaiter(target, reply)
	}
}

func (s *Server) runLookups(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case job := <-s.lookups:
			lookupCtx, cancel := context.WithDeadline(ctx, job.deadline)
			job.reply.use, job.reply.err = s.backend.FindNonceUse(lookupCtx, job.reply.payment.NonceKey())
			cancel()
			if errors.Is(job.reply.err, ErrNonceUnused) {
				// The node has replaced its ledger since Submit.
				job.reply.err = ErrUnavailable
			}
			s.waiters.answerWaiter(job.target, job.reply)
		}
	}
}

// buildResult returns the client's view of reply. failure is set if the status is "refused".
func (s *Server) buildResult(reply answer) (result client.Result, failure *apiError) {
	result = s.buildPendingResult(reply.payment)
	switch {
	case errors.Is(reply.err, ErrPruned):
		result.Status = client.StatusPruned
		return result, nil
	case reply.err != nil:
		failure = s.convertError(reply.err)
		if failure.isRetryable() {
			s.counters.refused.Add(1)
		}
		result.Status, result.Reason, result.Message = client.StatusRefused, failure.Code, failure.Message
		return result, failure
	}
	outcome := reply.use.Outcome
	if outcome.UsesNonce() && reply.use.Payment != reply.payment {
		outcome, result.WinnerID = chain.NonceUsed, reply.use.Payment.FormatID(s.genesis.Hash)
	}
	result.Status, result.Reason = describeOutcome(outcome)
	result.Height, result.AcceptedHeight = reply.use.Height, max(result.AcceptedHeight, reply.use.Height)
	if outcome == chain.NonceExpired {
		result.Height = 0 // No block records an expiry, and a final answer must never change.
	}
	return result, nil
}

func (s *Server) buildPendingResult(payment chain.Payment) client.Result {
	return client.Result{ID: payment.FormatID(s.genesis.Hash), Status: client.StatusPending, AcceptedHeight: s.getState().AcceptedHeight}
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
	}
	panic(fmt.Sprintf("the backend reported the unknown outcome %d", outcome))
}
