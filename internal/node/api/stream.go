package api

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/client"
)

// transferStream serves one POST /v1/transfers/stream. One goroutine reads and submits transfers;
// the handler's goroutine writes their answers and the heartbeats. Refusals that hold no waiter are
// written by the reading goroutine, so a client that does not read cannot make the node buffer them.
type transferStream struct {
	server *Server
	target *subscriber

	// mutex guards the fields below.
	mutex          sync.Mutex
	output         *lineWriter
	lastWrite      time.Time
	reportedHealth string
}

func (s *Server) streamTransfers(writer http.ResponseWriter, request *http.Request) error {
	controller := http.NewResponseController(writer)
	if err := controller.EnableFullDuplex(); err != nil {
		return err
	}
	// Without the header and the expired deadline, net/http waits for the end of the request body.
	writer.Header().Set("Connection", "close")
	interruptRead := func() { _ = controller.SetReadDeadline(time.Now()) }
	defer interruptRead()
	if err := s.admitSubmission(); err != nil {
		return err
	}
	if err := s.transferStreams.acquire(request.Context()); err != nil {
		return err
	}
	defer s.transferStreams.release()
	if request.Header.Get("Expect") != "" {
		writer.WriteHeader(http.StatusContinue)
	}

	stream := &transferStream{server: s, target: newSubscriber(), output: newLineWriter(writer)}
	defer s.waiters.removeSubscriber(stream.target)
	ctx, cancel := context.WithCancel(request.Context())
	stream.writeAnswers(nil, true)
	inputDone := make(chan struct{})
	go func() {
		defer close(inputDone)
		if !stream.readInput(ctx, request.Body) {
			cancel()
		}
	}()
	stream.writeOutput(ctx, inputDone)
	cancel()
	interruptRead()
	<-inputDone
	return nil
}

// readInput submits the lines of body, and reports whether their answers should still be written.
func (t *transferStream) readInput(ctx context.Context, body io.Reader) bool {
	reader := bufio.NewReaderSize(body, maxLineBytes)
	var lineCount uint64
	for {
		// ctx is checked after the deadline is set, so that an interruption cannot be overwritten.
		if t.output.controller.SetReadDeadline(time.Now().Add(idleTimeout)) != nil || ctx.Err() != nil {
			return false
		}
		batch, err := t.readBatch(reader, &lineCount)
		if !t.submitBatch(batch) {
			return false
		}
		if err != nil {
			return errors.Is(err, io.EOF) || errors.Is(err, bufio.ErrBufferFull)
		}
	}
}

// lineBatch is the content of the lines that arrived together.
type lineBatch struct {
	submissions []submission
	// malformed holds the answers to lines that are not transfers.
	malformed []answer
	// hasProbe is set by a blank line, which asks for a heartbeat.
	hasProbe bool
}

// readBatch waits for one line, and adds every further line that is already in reader's buffer.
func (t *transferStream) readBatch(reader *bufio.Reader, lineCount *uint64) (batch lineBatch, err error) {
	for {
		line, err := reader.ReadSlice('\n')
		switch {
		case errors.Is(err, bufio.ErrBufferFull):
			batch.malformed = append(batch.malformed, answer{index: *lineCount + 1, err: newError(http.StatusRequestEntityTooLarge,
				client.CodeTooLarge, "the line exceeds the limit of %d bytes; no further input is read", maxLineBytes)})
		case err != nil && !errors.Is(err, io.EOF):
		case len(bytes.TrimLeft(line, jsonWhitespace)) == 0:
			batch.hasProbe = batch.hasProbe || err == nil
		default:
			*lineCount++
			if transfer, err := decodeTransfer(line, t.server.genesis.AccountCount); err != nil {
				batch.malformed = append(batch.malformed, answer{index: *lineCount, err: err})
			} else {
				batch.submissions = append(batch.submissions, submission{index: *lineCount, transfer: transfer})
			}
		}
		buffered, _ := reader.Peek(reader.Buffered()) // Peek cannot fail for buffered bytes.
		if err != nil || bytes.IndexByte(buffered, '\n') < 0 || len(batch.malformed) == maxBatchSize {
			return batch, err
		}
	}
}

// submitBatch verifies and submits batch, and reports whether the response is still writable.
func (t *transferStream) submitBatch(batch lineBatch) bool {
	refusals := batch.malformed
	if len(batch.submissions) > 0 {
		for _, position := range slices.Backward(t.server.verifier.FindInvalid(listTransfers(batch.submissions))) {
			invalid := &batch.submissions[position]
			refusals = append(refusals, invalid.buildRefusal(newBadSignatureError(invalid.transfer.Payment)))
			batch.submissions = slices.Delete(batch.submissions, position, position+1)
		}
	}
	t.server.counters.invalid.Add(uint64(len(refusals)))
	if len(batch.submissions) > 0 {
		overflow, _ := t.server.submitTransfers(t.target, batch.submissions)
		refusals = append(refusals, overflow...)
	}
	return len(refusals) == 0 && !batch.hasProbe || t.writeAnswers(refusals, batch.hasProbe)
}

// writeOutput writes answers and heartbeats until the input has ended and nothing more is due.
func (t *transferStream) writeOutput(ctx context.Context, inputDone <-chan struct{}) {
	timer := time.NewTimer(idleHeartbeatInterval)
	defer timer.Stop()
	for {
		select {
		case <-t.target.signal:
		case <-timer.C:
		case <-inputDone:
			inputDone = nil
		case <-ctx.Done():
		}
		answers, moreDue := t.server.waiters.takeAnswers(t.target)
		interval := idleHeartbeatInterval
		if moreDue {
			interval = busyHeartbeatInterval
		}
		silence := t.measureSilence()
		if len(answers) > 0 || silence >= interval {
			if !t.writeAnswers(answers, len(answers) == 0) {
				return
			}
			silence = 0
		}
		if ctx.Err() != nil || inputDone == nil && !moreDue {
			return
		}
		timer.Reset(interval - silence)
	}
}

func (t *transferStream) measureSilence() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Since(t.lastWrite)
}

// writeAnswers sends answers, after a heartbeat if one is requested or the health has changed. It
// reports whether the response is still writable.
func (t *transferStream) writeAnswers(answers []answer, withHeartbeat bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.server.getState(); withHeartbeat || state.Health != t.reportedHealth {
		heartbeat := client.StreamEvent{Health: state.Health, AcceptedHeight: state.AcceptedHeight}
		if t.lastWrite.IsZero() {
			heartbeat.Node = t.server.name
		}
		t.output.writeLine(&heartbeat)
		t.reportedHealth = state.Health
	}
	for _, reply := range answers {
		result, failure := t.server.buildResult(reply)
		event := client.StreamEvent{Index: reply.index, Result: &result, AcceptedHeight: result.AcceptedHeight}
		switch {
		case failure == nil:
		case failure.StatusCode == http.StatusTooManyRequests:
			event.RetryAfterMs = retryAfter.Milliseconds()
		case failure.StatusCode < http.StatusInternalServerError:
			result.ID = "" // The line is not a valid transfer.
		}
		t.output.writeLine(&event)
	}
	t.lastWrite = time.Now()
	return t.output.flush()
}
