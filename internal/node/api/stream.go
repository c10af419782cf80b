package api

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"rowena.example/snownet/client"
)

// transferStream serves one POST /v1/transfers/stream. One goroutine reads and submits transfers,
// and the handler's goroutine writes their answers and the heartbeats. The first stops reading
// while the second is maxStreamBacklog answers behind, so a slow client delays only itself.
type transferStream struct {
	*submitter
	slot   *slot
	output *lineWriter
	// idleInterval is the time between heartbeats while no answer is due.
	idleInterval time.Duration

	// heartbeatTimer wakes the writer. The reader shortens it when it sets isBusy, so that a
	// submission costs no wake-up of its own.
	heartbeatTimer *time.Timer
	isBusy         atomic.Bool
	// isProbed says that a blank line has asked for a heartbeat.
	isProbed atomic.Bool
	// written gets a value after each write.
	written chan struct{}

	// lineCount and isSkippingLine belong to the reader, and the others to the writer.
	lineCount        uint64
	isSkippingLine   bool
	reportedHealth   string
	reportedBusy     bool
	reportedPosition client.Position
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
	idleInterval, err := parseDuration(request.URL.Query(), "idle_heartbeat", idleHeartbeatInterval, idleHeartbeatInterval, idleTimeout)
	if err != nil {
		return err
	}
	admitted, err := s.admitSubmitter(request)
	if err != nil {
		return err
	}
	t := &transferStream{submitter: admitted, idleInterval: idleInterval, written: make(chan struct{}, 1)}
	t.isStream = true
	defer t.close()
	if t.slot, err = s.transferStreams.acquire(t.ctx); err != nil {
		return err
	}
	defer t.slot.release()
	if request.Header.Get("Expect") != "" {
		writer.WriteHeader(http.StatusContinue)
	}
	body, releaseBody, err := t.receiveFiniteBody(request)
	if err != nil {
		return err
	}

	t.output, t.heartbeatTimer = newLineWriter(writer), time.NewTimer(idleInterval)
	defer t.heartbeatTimer.Stop()
	defer t.output.finish()
	t.writeAnswers(nil, true)
	inputDone := make(chan struct{})
	go func() {
		defer close(inputDone)
		defer releaseBody()
		if !t.readInput(body) {
			t.cancel()
		}
	}()
	t.writeOutput(inputDone)
	t.cancel()
	interruptRead()
	<-inputDone
	return nil
}

// receiveFiniteBody returns the body of request, of which it has read one of up to maxFiniteStreamBytes already, unless it is short.
// A response header must not precede that, since nginx then forwards no more of a body than the socket's buffer has taken.
func (t *transferStream) receiveFiniteBody(request *http.Request) (body io.Reader, release func(), err error) {
	if request.ContentLength <= minSendBufferBytes || request.ContentLength > maxFiniteStreamBytes {
		return request.Body, func() {}, nil
	}
	upload, err := t.server.largeBodies.acquire(t.ctx)
	if err != nil {
		return nil, nil, err
	}
	upload.setIdle(true)
	data := make([]byte, request.ContentLength)
	if size, err := io.ReadFull(request.Body, data); err != nil {
		upload.release()
		return nil, nil, newIncompleteBodyError(size)
	}
	return bytes.NewReader(data), upload.release, nil
}

// readInput submits the lines of body, and reports whether their answers should still be written.
func (t *transferStream) readInput(body io.Reader) bool {
	reader := bufio.NewReaderSize(body, t.server.streamTurnFactor*maxLineBytes)
	for t.waitForBacklog() {
		// The context is checked after the deadline is set, so that an interruption cannot be overwritten.
		if t.output.controller.SetReadDeadline(time.Now().Add(idleTimeout)) != nil || t.ctx.Err() != nil {
			return false
		}
		line, readErr := reader.ReadSlice('\n')
		isTruncated := errors.Is(readErr, bufio.ErrBufferFull)
		if readErr != nil && !isTruncated && !errors.Is(readErr, io.EOF) {
			return false
		}
		receivedAt := time.Now()
		waiters, err := t.runCheck(func() []*waiter {
			if isTruncated || t.isSkippingLine {
				return t.skipLinePart(isTruncated)
			}
			return t.checkLines(line, reader, receivedAt)
		})
		if err != nil {
			return false
		}
		t.delayForInvalid()
		t.submitTransfers(waiters)
		t.scheduleHeartbeat(waiters)
		if errors.Is(readErr, io.EOF) {
			// net/http now reads to detect a disconnect, and a timeout of that read would cancel the request.
			// streamTransfers interrupts the read again after this goroutine has ended.
			return t.output.controller.SetReadDeadline(time.Time{}) == nil
		}
	}
	return false
}

// skipLinePart discards a part of a line that exceeds maxLineBytes. The first part refuses the line.
func (t *transferStream) skipLinePart(hasMoreParts bool) []*waiter {
	isFirstPart := !t.isSkippingLine
	if t.isSkippingLine = hasMoreParts; !isFirstPart {
		t.invalidCount++
		return nil
	}
	return []*waiter{t.refuseLongLine()}
}

func (t *transferStream) refuseLongLine() *waiter {
	t.lineCount++
	return &waiter{index: t.lineCount, err: newError(http.StatusRequestEntityTooLarge, client.CodeTooLarge, "the line exceeds the limit of %d bytes", maxLineBytes)}
}

// waitForBacklog waits until the stream may read more, and reports false if it has ended first.
func (t *transferStream) waitForBacklog() bool {
	for t.server.waiters.countAnswers(t.target) >= maxStreamBacklog {
		select {
		case <-t.written:
		case <-t.ctx.Done():
			return false
		}
	}
	return true
}

// checkLines decodes and verifies line, and the further lines in reader's buffer that fit in one turn.
func (t *transferStream) checkLines(line []byte, reader *bufio.Reader, receivedAt time.Time) (waiters []*waiter) {
	decoder, turnSize := t.server.newMemberDecoder(), t.connection.turnSize
	if turnSize == maxTurnSize {
		turnSize *= t.server.streamTurnFactor
	}
	turnSize = t.server.budget.limitTurnSize(turnSize)
	for lineCount := 1; ; lineCount++ {
		isTooLong := len(line) > maxLineBytes
		if t.lineCount == 0 {
			line = bytes.TrimPrefix(line, []byte(byteOrderMark))
		}
		if isTooLong {
			waiters = append(waiters, t.refuseLongLine())
		} else if len(bytes.TrimLeft(line, jsonWhitespace)) > 0 {
			t.lineCount++
			w := &waiter{index: t.lineCount, receivedAt: receivedAt}
			decoder.decodeMember(w, line)
			waiters = append(waiters, w)
		} else if len(line) > 0 && !t.isProbed.Swap(true) {
			sendSignal(t.target.signal)
		}
		buffered, _ := reader.Peek(reader.Buffered()) // Peek cannot fail for buffered bytes.
		if lineCount >= turnSize || bytes.IndexByte(buffered, '\n') < 0 {
			t.refuseThrottled(waiters)
			decoder.checkSignatures(waiters)
			return waiters
		}
		line, _ = reader.ReadSlice('\n') // The whole line is buffered.
	}
}

// refuseThrottled answers the waiters for which the node has no room, before their signatures cost it any time. That
// takes the engine's lock, so it is tried only for throttleMemory after a refusal.
func (t *transferStream) refuseThrottled(waiters []*waiter) {
	const throttleMemory = time.Second
	if time.Since(t.refusedAt) > throttleMemory {
		return
	}
	decoded := slices.DeleteFunc(slices.Clone(waiters), func(w *waiter) bool { return w.err != nil })
	submissions := make([]Submission, len(decoded))
	for index, w := range decoded {
		submissions[index] = w.Submission
	}
	now := time.Now()
	for index, err := range t.server.backend.CheckThrottle(submissions) {
		if decoded[index].err = err; err != nil {
			t.refusedAt = now
		}
	}
}

// scheduleHeartbeat starts the heartbeats of a busy stream, if one of the submitted waiters was valid.
func (t *transferStream) scheduleHeartbeat(waiters []*waiter) {
	if len(waiters) == 0 || !t.server.waiters.hasWaiters(t.target) {
		return
	}
	t.slot.setIdle(false)
	if !t.isBusy.Swap(true) {
		t.heartbeatTimer.Reset(busyHeartbeatInterval)
	}
}

// writeOutput writes answers and heartbeats until the input has ended and nothing more is due.
func (t *transferStream) writeOutput(inputDone <-chan struct{}) {
	for {
		state, isHeartbeatDue := t.server.getState(), false
		if t.hasReported(state.State) {
			select {
			case <-t.target.signal:
			case <-state.healthChanged:
			case <-t.heartbeatTimer.C:
				isHeartbeatDue = true
			case <-inputDone:
				inputDone = nil
			case <-t.ctx.Done():
			}
		}
		answers, moreDue := t.server.waiters.takeAnswers(t.target)
		if !t.writeAnswers(answers, t.isProbed.Swap(false) || isHeartbeatDue && len(answers) == 0) || t.ctx.Err() != nil || inputDone == nil && !moreDue {
			return
		}
		sendSignal(t.written)
	}
}

func (t *transferStream) hasReported(state State) bool {
	return state.Health == t.reportedHealth && state.IsBusy == t.reportedBusy
}

// resetHeartbeatTimer follows each write. It clears isBusy before it looks for waiters, so that
// either it or scheduleHeartbeat sees a new one.
func (t *transferStream) resetHeartbeatTimer() {
	t.heartbeatTimer.Reset(t.idleInterval)
	t.slot.setIdle(true)
	t.isBusy.Store(false)
	if t.server.waiters.hasWaiters(t.target) {
		t.slot.setIdle(false)
		t.isBusy.Store(true)
		t.heartbeatTimer.Reset(busyHeartbeatInterval)
	}
}

// writeAnswers sends answers, after a heartbeat if one is requested or the health has changed. It
// reports whether the stream can go on. It cannot once the node has abandoned a transfer: that one
// may still take effect, which only the end of the stream tells a client.
func (t *transferStream) writeAnswers(answers []*waiter, withHeartbeat bool) bool {
	state := t.server.getCurrentState()
	if state.Epoch != t.epoch {
		return false // The position of a new stream is checked against the new chain.
	}
	if withHeartbeat || !t.hasReported(state.State) {
		heartbeat := client.StreamEvent{Health: state.Health, Busy: state.IsBusy, Epoch: state.Epoch, AcceptedHeight: state.AcceptedHeight}
		if t.reportedHealth == "" {
			heartbeat.Node, heartbeat.Version, heartbeat.GenesisHash = t.server.name, client.StreamVersion, t.server.genesis.Hash.String()
		}
		t.output.writeLine(&heartbeat)
		t.reportedHealth, t.reportedBusy = state.Health, state.IsBusy
	} else if len(answers) == 0 {
		return true
	}
	isAnyAbandoned, view := false, t.getChainView(state.State)
	// net/http's buffer has 4 KiB, so one write of all lines saves a system call for every 20 answers.
	lines := bytes.NewBuffer(make([]byte, 0, answerLineBytes*len(answers)))
	for _, w := range answers {
		result, failure := t.server.buildResult(w)
		result.Unconfirmed = view.Unconfirmed
		event := client.StreamEvent{Index: w.index, Result: &result, Epoch: state.Epoch, AcceptedHeight: result.AcceptedHeight}
		switch {
		case failure == nil:
		case w.isAbandoned:
			isAnyAbandoned = true
			continue
		case failure.StatusCode == http.StatusTooManyRequests:
			event.RetryAfterMs, event.AccountOnly = streamRetryAfter.Milliseconds(), w.wasSettled || errors.Is(w.err, ErrAccountFull)
		case failure.StatusCode < http.StatusInternalServerError && failure.Code != client.CodeKeyReplaced:
			result.ID = "" // The line is not a valid transfer.
		}
		if view.Position != t.reportedPosition {
			event.Position, t.reportedPosition = view.Position, view.Position
		}
		if isPlainAnswer(&event) {
			lines.Write(appendAnswerLine(lines.AvailableBuffer(), &event))
		} else {
			_ = json.NewEncoder(lines).Encode(event) // Neither a StreamEvent nor a bytes.Buffer can fail.
		}
	}
	t.output.writeEncoded(lines.Bytes())
	t.resetHeartbeatTimer()
	return t.output.flush() && !isAnyAbandoned
}
