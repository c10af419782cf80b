package p2p

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

const (
	// MaxRequestSize bounds the request of a Call.
	MaxRequestSize = 1 << 20
	// MaxResponseSize bounds the response of a Call.
	MaxResponseSize = 16 << 20

	maxRequestFrameSize = 4 + 1 + wire.MaxStringLength + MaxRequestSize
	// maxCallTimeout applies to a call whose context has a later deadline or none.
	maxCallTimeout = time.Minute
	// maxServedCalls caps the calls being handled or answered. A further call waits for
	// callQueueTimeout and is then refused.
	maxServedCalls   = 16
	callQueueTimeout = 2 * time.Second

	statusOK    = 0
	statusError = 1
	statusBusy  = 2
)

// Handler answers a Call. Its context ends when the caller stops waiting. It must be idempotent,
// because a call on a reused stream that turns out to be dead is repeated.
type Handler func(ctx context.Context, from chain.ValidatorID, request []byte) ([]byte, error)

// afterReplyKey is the context key of a served call's *func().
type afterReplyKey struct{}

// AfterReply makes the Network call release once it no longer uses the response of the Handler that
// was given ctx. A Handler may call it once, before it returns.
func AfterReply(ctx context.Context, release func()) {
	if hook, isServed := ctx.Value(afterReplyKey{}).(*func()); isServed {
		*hook = release
	}
}

// idleTimeoutKey is the context key of a Call's idle timeout.
type idleTimeoutKey struct{}

// WithIdleTimeout returns a context under which a Call fails once it has received no byte for
// timeout, or if opening its stream takes that long.
func WithIdleTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, idleTimeoutKey{}, timeout)
}

// getIdleTimeout returns 0 if ctx has no idle timeout.
func getIdleTimeout(ctx context.Context) time.Duration {
	timeout, _ := ctx.Value(idleTimeoutKey{}).(time.Duration)
	return timeout
}

// ErrBusy, in a Handler's error, tells the caller that a later call may succeed. The RemoteError then matches it too.
var ErrBusy = errors.New("the node is busy")

// RemoteError is an error that the peer returned for a Call.
type RemoteError struct {
	Message string
	IsBusy  bool
}

// Is supports errors.Is with ErrBusy.
func (e *RemoteError) Is(target error) bool { return e.IsBusy && target == ErrBusy }

func (e *RemoteError) Error() string { return e.Message }

type callServer struct {
	// handlers maps a method name to its Handler.
	handlers sync.Map
	slots    chan struct{}
}

type callRequest struct {
	timeout time.Duration
	method  string
	payload []byte
}

func parseCallRequest(body []byte) (callRequest, error) {
	reader := wire.NewReader(body)
	request := callRequest{timeout: min(readMilliseconds(&reader), maxCallTimeout), method: reader.ReadString(), payload: reader.ReadRest()}
	return request, reader.Finish()
}

// Handle sets the handler of a method, before or after Run.
func (n *Network) Handle(method string, handler Handler) { n.calls.handlers.Store(method, handler) }

// Call sends request to a peer's handler of method and returns the response, within the deadline
// of ctx and at most a minute. Each concurrent call has its own stream.
func (n *Network) Call(ctx context.Context, to chain.ValidatorID, method string, request []byte) ([]byte, error) {
	if len(method) > wire.MaxStringLength || len(request) > MaxRequestSize {
		return nil, fmt.Errorf("method name of %d bytes and request of %d bytes must not exceed %d and %d bytes",
			len(method), len(request), wire.MaxStringLength, MaxRequestSize)
	}
	// Close closes idle streams asynchronously, so one of them could still complete the call.
	if cause := context.Cause(n.ctx); cause != nil {
		return nil, cause
	}
	ctx, cancel := context.WithTimeout(ctx, maxCallTimeout)
	defer cancel()
	defer context.AfterFunc(n.ctx, cancel)()
	n.counters.add(callsMade, 1)
	response, err := n.callPeer(ctx, to, method, request)
	if err == nil {
		return response, nil
	}
	n.counters.add(callsFailed, 1)
	// Cancellation closes the stream, and is a better explanation than the resulting I/O error.
	return nil, fmt.Errorf("call %s on validator %s: %w", method, to, cmp.Or(context.Cause(n.ctx), checkContext(ctx), err))
}

// checkContext is ctx.Err, but does not depend on the timer of ctx: a dial and the peer both have
// a copy of the deadline, and may act on it before that timer fires.
func checkContext(ctx context.Context) error {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && !time.Now().Before(deadline) {
		return cmp.Or(ctx.Err(), context.DeadlineExceeded)
	}
	return ctx.Err()
}

func (n *Network) callPeer(ctx context.Context, to chain.ValidatorID, method string, request []byte) ([]byte, error) {
	if s := n.streams.acquireStream(to, purposeCall, n.findRoute(to).version); s != nil {
		response, err := n.exchangeFrames(ctx, s, method, request)
		if _, isRemote := errors.AsType[*RemoteError](err); err == nil || isRemote || errors.Is(err, os.ErrDeadlineExceeded) || checkContext(ctx) != nil {
			return response, err
		}
	}
	dialContext, cancel := context.WithTimeout(ctx, cmp.Or(getIdleTimeout(ctx), maxCallTimeout))
	defer cancel()
	s, err := n.dialStream(dialContext, to, purposeCall)
	if err != nil {
		return nil, err
	}
	return n.exchangeFrames(ctx, s, method, request)
}

// exchangeFrames makes one call on s, and then releases or closes it.
func (n *Network) exchangeFrames(ctx context.Context, s *stream, method string, request []byte) ([]byte, error) {
	deadline, _ := ctx.Deadline()
	prefix := wire.AppendString(binary.BigEndian.AppendUint32(nil, encodeMilliseconds(time.Until(deadline))), method)
	stopWatching := context.AfterFunc(ctx, s.close)
	var body []byte
	err := cmp.Or(s.tcp.setIdleTimeout(getIdleTimeout(ctx)), n.sendFrame(s, maxCallTimeout, prefix, request))
	if err == nil {
		body, err = n.receiveFrame(s, 1+MaxResponseSize)
	}
	delay := s.delay + n.getLinkRoundTrip()
	if stopWatching() && err == nil {
		n.streams.releaseStream(s)
	} else {
		n.streams.closeStream(s)
	}
	switch err = cmp.Or(err, emulateDelay(ctx, delay-timerSlack)); {
	case err != nil:
		return nil, err
	case len(body) == 0:
		return nil, errors.New("response has no status byte")
	case body[0] != statusOK:
		return nil, &RemoteError{string(body[1:]), body[0] == statusBusy}
	}
	return body[1:], nil
}

// serveCalls answers the requests of a stream, one at a time, until it fails. It keeps reading
// during a call, to cancel the handler when the caller closes the stream.
func (n *Network) serveCalls(s *stream) {
	var call sync.WaitGroup
	defer call.Wait()
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	for {
		body, err := n.receiveFrame(s, maxRequestFrameSize)
		if err != nil {
			return
		}
		request, err := parseCallRequest(body)
		if err != nil {
			return
		}
		call.Wait()
		call.Go(func() {
			if emulateDelay(ctx, s.delay+n.getLinkRoundTrip()-timerSlack) != nil || n.serveCall(ctx, s, request) != nil {
				s.close()
			}
		})
	}
}

// serveCall returns an error if it sent no complete response.
func (n *Network) serveCall(ctx context.Context, s *stream, request callRequest) error {
	ctx, cancel := context.WithTimeout(ctx, request.timeout)
	defer cancel()
	sendError := func(format string, arguments ...any) error {
		return n.sendFrame(s, maxCallTimeout, fmt.Appendf([]byte{statusError}, format, arguments...))
	}
	handler, isKnown := n.calls.handlers.Load(request.method)
	if !isKnown {
		return sendError("peer has no method %q", request.method)
	}
	select {
	case n.calls.slots <- struct{}{}:
		defer func() { <-n.calls.slots }()
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(callQueueTimeout):
		n.counters.add(callsRefused, 1)
		return sendError("peer is busy with %d other calls; try another peer", maxServedCalls)
	}
	n.counters.add(callsServed, 1)
	release := func() {}
	defer func() { release() }()
	response, err := handler.(Handler)(context.WithValue(ctx, afterReplyKey{}, &release), s.peer, request.payload)
	switch {
	case errors.Is(err, ErrBusy):
		return n.sendFrame(s, maxCallTimeout, []byte{statusBusy}, []byte(err.Error()))
	case err != nil:
		return sendError("%v", err)
	case len(response) > MaxResponseSize:
		return sendError("response of %d bytes exceeds the limit of %d", len(response), MaxResponseSize)
	}
	return n.sendFrame(s, request.timeout, []byte{statusOK}, response)
}
