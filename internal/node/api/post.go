package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net/http"
	"net/url"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// postTransfers serves POST /v1/transfers. Validation is atomic: if one member of a batch is
// invalid, none is submitted. Admission is not: an error after it lists every result, and
// for a batch it is never one that calls the request invalid.
func (s *Server) postTransfers(writer http.ResponseWriter, request *http.Request) error {
	wait, err := parseDuration(request.URL.Query(), "wait", 0, 0, maxWait)
	if err != nil {
		return err
	}
	u, err := s.admitSubmitter(request)
	if err != nil {
		return err
	}
	defer u.close()
	waiters, isBatch, err := u.readWaiters(writer, request)
	if err != nil {
		u.delayForInvalid()
		return err
	}
	runOnNewStack(func() { u.submitTransfers(waiters) })
	results, failure := u.collectResults(waiters, wait, isBatch)
	view := u.getChainView(s.getCurrentState().State)
	for index := range results {
		results[index].ChainView = view
	}
	switch {
	case failure != nil:
		// One error may be shared between requests, so the response is a copy.
		response := *failure
		response.Results = results
		failure = s.convertError(response.setHeight(slices.MinFunc(results, func(a, b client.Result) int { return cmp.Compare(a.AcceptedHeight, b.AcceptedHeight) }).AcceptedHeight))
		s.completeError(failure, writer.Header().Set)
		u.writeResults(writer, failure.StatusCode, failure, len(results))
	case isBatch:
		u.writeResults(writer, http.StatusOK, results, len(results))
	default:
		writeJSON(writer, http.StatusOK, results[0])
	}
	return nil
}

// writeResults is writeJSON for a value with resultCount results.
func (u *submitter) writeResults(writer http.ResponseWriter, statusCode int, value any, resultCount int) {
	writer.Header().Set("Content-Type", jsonType)
	writer.WriteHeader(statusCode)
	runOnNewStack(func() {
		var data []byte
		u.server.runResultTurn(resultCount, func() { data, _ = json.Marshal(value) }) // Results and errors always encode.
		select {
		case <-u.evicted: // The waits for turns must not count against the client.
			u.setEvictedWriteDeadline()
		default:
		}
		_, _ = writer.Write(append(data, '\n')) // It fails only if the client has gone.
	})
}

func (u *submitter) setEvictedWriteDeadline() {
	_ = u.connection.SetWriteDeadline(time.Now().Add(evictedWriteTimeout)) // It fails only on a closed connection.
}

// parseDuration returns the query parameter name, or fallback if it is absent.
func parseDuration(query url.Values, name string, fallback, minimum, maximum time.Duration) (time.Duration, error) {
	text := query.Get(name)
	if text == "" {
		return fallback, nil
	}
	duration, err := time.ParseDuration(text)
	if err != nil || duration < minimum || duration > maximum {
		return 0, newMalformedError("%s is %.40q; expected a duration from %s to %gs, such as 2s or 1500ms", name, text, minimum, maximum.Seconds())
	}
	return duration, nil
}

// readWaiters reads, decodes and verifies the body of request. It stops at the first invalid member.
func (u *submitter) readWaiters(writer http.ResponseWriter, request *http.Request) (waiters []*waiter, isBatch bool, err error) {
	if request.ContentLength > maxBodyBytes {
		return nil, false, newBodyTooLargeError()
	}
	upload := u.connection.slot
	if request.ContentLength < 0 || request.ContentLength > smallBodyBytes {
		if upload, err = u.server.largeBodies.acquire(u.ctx); err != nil {
			return nil, false, err
		}
		defer upload.release()
	}
	upload.setIdle(true)
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBodyBytes))
	upload.setIdle(false)
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, false, newBodyTooLargeError()
	} else if err != nil {
		return nil, false, newIncompleteBodyError(len(body))
	}
	receivedAt, releaseCheck := time.Now(), func() {}
	if upload == u.connection.slot {
		if err := u.server.smallChecks.Acquire(u.ctx, 1); err != nil {
			return nil, false, err
		}
		releaseCheck = func() { u.server.smallChecks.Release(1) }
	}
	runOnNewStack(func() {
		defer releaseCheck()
		waiters, isBatch, err = u.checkBody(body, receivedAt)
	})
	if err != nil {
		return nil, isBatch, err
	}
	return waiters, isBatch, u.reserveResults(len(waiters))
}

func (u *submitter) checkBody(body []byte, receivedAt time.Time) (waiters []*waiter, isBatch bool, err error) {
	var members [][]byte
	var splitErr error
	if err := cmp.Or(u.server.budget.runTurn(u.ctx, func() { members, isBatch, splitErr = splitBody(body) }), splitErr); err != nil {
		u.invalidCount++
		return nil, isBatch, err
	}
	if len(members) > maxTurnSize {
		checks := u.server.batchChecks[bits.Len(uint(len(members)))]
		if err := checks.Acquire(u.ctx, 1); err != nil {
			return nil, isBatch, err
		}
		defer checks.Release(1)
	}
	for len(waiters) < len(members) {
		checked, err := u.runCheck(func() []*waiter { return u.checkMembers(members, len(waiters), receivedAt) })
		if err != nil {
			return nil, isBatch, err
		}
		for _, w := range checked {
			if isBatch && w.err == nil {
				w.err = u.server.checkKeyIsNotReplaced(w)
			}
			if w.err != nil {
				return nil, isBatch, u.server.describeInvalidMember(w, isBatch)
			}
		}
		waiters = append(waiters, checked...)
	}
	return waiters, isBatch, nil
}

// reserveResults accounts for the memory of a large batch until its answer is written. An eviction ends
// the batch's wait for decisions, and then for its client.
func (u *submitter) reserveResults(count int) (err error) {
	if count <= smallBatchSize {
		return nil
	}
	u.evicted = make(chan struct{})
	u.resultSlot, err = u.server.batchResults.acquireWeighted(u.ctx, count, func() {
		close(u.evicted)
		u.setEvictedWriteDeadline()
	})
	if err == nil {
		u.resultSlot.setIdle(true)
	}
	return err
}

// checkMembers decodes and verifies as many members as fit in one turn, from firstIndex on.
func (u *submitter) checkMembers(members [][]byte, firstIndex int, receivedAt time.Time) []*waiter {
	waiters := make([]*waiter, min(len(members)-firstIndex, u.connection.turnSize))
	decoder := u.server.newMemberDecoder()
	for i := range waiters {
		waiters[i] = &waiter{index: uint64(firstIndex + i), receivedAt: receivedAt}
		decoder.decodeMember(waiters[i], members[firstIndex+i])
	}
	decoder.checkSignatures(waiters)
	return waiters
}

func newIncompleteBodyError(size int) *apiError {
	return newMalformedError("the request body was incomplete after %d bytes; it must arrive within %s", size, readTimeout)
}

func newBodyTooLargeError() *apiError {
	return newError(http.StatusRequestEntityTooLarge, client.CodeTooLarge, "the request body exceeds the limit of %d bytes; split the batch", maxBodyBytes)
}

func (s *Server) describeInvalidMember(invalid *waiter, isBatch bool) error {
	failure := s.convertError(invalid.err)
	if isBatch && !failure.isRetryable() {
		failure.Index = new(int(invalid.index))
		failure.Message = fmt.Sprintf("no transfer was submitted, because the one at index %d is invalid: %s", invalid.index, failure.Message)
	}
	return failure
}

// collectResults returns when all waiters are decided, one has failed, or wait has passed. It always
// waits for look-ups, so that a resubmission gets its original outcome. failure is the first cause.
// A member of a batch that has become invalid since its validation is only refused.
func (u *submitter) collectResults(waiters []*waiter, wait time.Duration, isBatch bool) (results []client.Result, failure *apiError) {
	s := u.server
	results = make([]client.Result, len(waiters))
	isLookupDue := func(w *waiter) bool { return w.wasSettled && results[w.index].Status == "" }
	timer := time.NewTimer(wait)
	defer timer.Stop()
	for isExpired := wait == 0; ; {
		answers, moreDue := s.waiters.takeAnswers(u.target)
		s.runResultTurn(len(answers), func() {
			for _, w := range answers {
				var cause *apiError
				if results[w.index], cause = s.buildResult(w); cause != nil && (!isBatch || !cause.callsRequestInvalid()) {
					failure = cmp.Or(failure, cause)
				}
			}
		})
		if !moreDue || (isExpired || failure != nil) && !slices.ContainsFunc(waiters, isLookupDue) {
			s.addPendingResults(waiters, results)
			return results, failure
		}
		select {
		case <-u.target.signal:
		case <-timer.C:
			isExpired = true
		case <-u.evicted:
			s.waiters.abandonSubscriber(u.target, ErrUnavailable)
		case <-u.ctx.Done():
			// The client has gone or the node is stopping.
			s.waiters.abandonSubscriber(u.target, ErrUnavailable)
		}
	}
}

// addPendingResults fills in the results of the waiters that have no answer yet.
func (s *Server) addPendingResults(waiters []*waiter, results []client.Result) {
	var payments []chain.Payment
	waiters = slices.DeleteFunc(slices.Clone(waiters), func(w *waiter) bool { return results[w.index].Status != "" })
	for _, w := range waiters {
		payments = append(payments, w.Transfer.Payment)
	}
	if len(payments) == 0 {
		return
	}
	currentHeight := s.getState().AcceptedHeight
	for i, state := range s.backend.DescribePending(payments) {
		w, height := waiters[i], currentHeight
		if state == NotPending {
			height = w.submittedHeight // A later block may have decided it.
		}
		results[w.index] = s.buildPendingResult(payments[i], state, height)
		results[w.index].AlreadyKnown = w.wasPending
	}
}
