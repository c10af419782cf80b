package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// postTransfers serves POST /v1/transfers. Validation is atomic: if one member of a batch is
// invalid, none is submitted. Admission is not: the 429 or 503 for a batch lists every result.
func (s *Server) postTransfers(writer http.ResponseWriter, request *http.Request) error {
	wait, err := parseWait(request.URL.Query().Get("wait"))
	if err != nil {
		return err
	}
	if err := s.admitSubmission(); err != nil {
		return err
	}
	submissions, isBatch, err := s.readSubmissions(writer, request)
	if err != nil {
		return err
	}
	results, failure := s.collectResults(request.Context(), submissions, wait)
	switch {
	case failure != nil:
		// One error may be shared between requests, so the response is a copy.
		response := *failure
		if isBatch {
			response.Results = results
		}
		return &response
	case isBatch:
		writeJSON(writer, http.StatusOK, results)
	default:
		writeJSON(writer, http.StatusOK, results[0])
	}
	return nil
}

func parseWait(text string) (time.Duration, error) {
	if text == "" {
		return 0, nil
	}
	wait, err := time.ParseDuration(text)
	if err != nil || wait < 0 || wait > maxWait {
		return 0, newMalformedError("wait is %.40q; expected a duration from 0s to %s, such as 2s or 500ms", text, maxWait)
	}
	return wait, nil
}

// readSubmissions reads, decodes and verifies the body of request.
func (s *Server) readSubmissions(writer http.ResponseWriter, request *http.Request) (submissions []submission, isBatch bool, err error) {
	if request.ContentLength > maxBodyBytes {
		return nil, false, newBodyTooLargeError()
	}
	if request.ContentLength < 0 || request.ContentLength > smallBodyBytes {
		if err := s.largeBodies.acquire(request.Context()); err != nil {
			return nil, false, err
		}
		defer s.largeBodies.release()
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBodyBytes))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, false, newBodyTooLargeError()
	} else if err != nil {
		return nil, false, newMalformedError("the request body was incomplete after %d bytes; it must arrive within %s", len(body), readTimeout)
	}
	members, isBatch, err := splitBody(body)
	if err != nil {
		return nil, isBatch, err
	}
	transfers := make([]chain.Transfer, len(members))
	for i, member := range members {
		if transfers[i], err = decodeTransfer(member, s.genesis.AccountCount); err != nil {
			return nil, isBatch, s.reportInvalidMember(err, i, isBatch)
		}
		submissions = append(submissions, submission{index: uint64(i), transfer: transfers[i]})
	}
	if invalid := s.verifier.FindInvalid(transfers); len(invalid) > 0 {
		return nil, isBatch, s.reportInvalidMember(newBadSignatureError(transfers[invalid[0]].Payment), invalid[0], isBatch)
	}
	return submissions, isBatch, nil
}

func newBodyTooLargeError() *apiError {
	return newError(http.StatusRequestEntityTooLarge, client.CodeTooLarge, "the request body exceeds the limit of %d bytes; split the batch", maxBodyBytes)
}

func (s *Server) reportInvalidMember(err error, index int, isBatch bool) error {
	s.counters.invalid.Add(1)
	failure := s.convertError(err)
	if isBatch {
		failure.Index = &index
		failure.Message = fmt.Sprintf("no transfer was submitted, because the one at index %d is invalid: %s", index, failure.Message)
	}
	return failure
}

// collectResults submits the transfers, and returns when all are decided, one is refused, or wait
// has passed. It always waits for look-ups, so that a resubmission gets its original outcome.
// failure is the cause of the first refusal.
func (s *Server) collectResults(ctx context.Context, submissions []submission, wait time.Duration) (results []client.Result, failure *apiError) {
	target := newSubscriber()
	defer s.waiters.removeSubscriber(target)
	answers, prompt := s.submitTransfers(target, submissions)
	results = make([]client.Result, len(submissions))
	timer := time.NewTimer(wait)
	defer timer.Stop()
	for expired := false; ; {
		taken, moreDue := s.waiters.takeAnswers(target)
		for _, reply := range append(answers, taken...) {
			var cause *apiError
			if results[reply.index], cause = s.buildResult(reply); failure == nil {
				failure = cause
			}
		}
		answers = nil
		prompt = slices.DeleteFunc(prompt, func(index uint64) bool { return results[index].Status != "" })
		if !moreDue || len(prompt) == 0 && (expired || failure != nil) {
			break
		}
		select {
		case <-target.signal:
		case <-timer.C:
			expired = true
		case <-ctx.Done():
			// The client has gone or the node is stopping. In both cases nothing more is promised.
			for i := range submissions {
				s.waiters.answerWaiter(target, submissions[i].buildRefusal(ErrUnavailable))
			}
		}
	}
	var pending []*client.Result
	var pendingKeys []chain.NonceKey
	for i := range results {
		if results[i].Status == "" {
			results[i] = s.buildPendingResult(submissions[i].transfer.Payment)
			pending, pendingKeys = append(pending, &results[i]), append(pendingKeys, submissions[i].transfer.NonceKey())
		}
	}
	s.explainWaits(pending, pendingKeys)
	return results, failure
}
