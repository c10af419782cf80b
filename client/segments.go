package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/platform/clock"
)

// nginx never forwards an endless request body, or without buffering only until a write blocks. So behind a proxy a stream consists
// of segments: concurrent requests to the same path, each with a finite body. journal/pool-behind-a-proxy.md has the options.

const (
	// maxSegmentBytes, plus sendsPerPair lines, stays below nginx's default limit of 1 MiB for a body.
	maxSegmentBytes = 512 << 10
	// Each open segment takes one of the node's 256 transfer streams, and delays the next segment by segmentDelay. At
	// maxOpenSegments, which a latency of 4 s reaches, the stream ends, and the next one sends their transfers together.
	segmentDelay    = 8 * time.Millisecond
	maxOpenSegments = 32
	// idleSegmentInterval is the time between empty segments, which get the node's health.
	idleSegmentInterval = time.Second
	// A segment's first line is due after SilenceTimeout, plus segmentUploadTime for a body of maxSegmentBytes.
	segmentUploadTime = time.Second
	// A load balancer gives each segment to another node, so a failed segment is resent by itself. After
	// maxSegmentFailures without a healthy node's line in between, the failures are the stream's.
	maxSegmentFailures = 4
)

var (
	errProxied          = errors.New("a proxy answers for the node")
	errSegmentAbandoned = errors.New("the segment's node has failed")
	errTooManySegments  = fmt.Errorf("%d requests through a proxy have unanswered transfers", maxOpenSegments)
)

// runStream runs one stream to target, in segments if a proxy requires that. It returns the error that ended it.
func (p *Pool) runStream(target *node) (*stream, error) {
	s := p.newStream(target.ctx, target)
	err := s.run(s.exchangeDuplex)
	if errors.Is(context.Cause(s.ctx), errProxied) {
		s = p.newStream(target.ctx, target)
		s.isSegmented = true
		err = s.run(s.exchangeSegments)
	}
	return s, err
}

// detectProxy returns the context for a request that ends s with errProxied if a proxy takes it. A node speaks
// only HTTP/1.1, its own 100 Continue has the header Accepted-Height, and a paused node sends none.
func (s *stream) detectProxy() context.Context {
	return httptrace.WithClientTrace(s.ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			if connection, isTLS := info.Conn.(*tls.Conn); isTLS && connection.ConnectionState().NegotiatedProtocol == "h2" {
				s.cancel(errProxied)
			}
		},
		Got1xxResponse: func(code int, header textproto.MIMEHeader) error {
			if code == http.StatusContinue && header.Get("Accepted-Height") == "" {
				s.cancel(errProxied)
			}
			return nil
		},
	})
}

// segmentedStream presents the responses of all segments to its stream as one.
type segmentedStream struct {
	*stream
	handle eventHandler
	// mutex serializes the calls of handle, and guards the fields below.
	mutex sync.Mutex
	// first is the first heartbeat of the first segment.
	first *StreamEvent
	// isOpen says that the first segment has ended.
	isOpen       bool
	failureCount int
	abandonedAt  time.Time
	// decidedAt has the time of each node's last decision, and lastDecidedAt the latest of them.
	decidedAt     map[string]time.Time
	lastDecidedAt time.Time
	// hedged has the transfers whose next send gets a copy in the following segment.
	hedged []*submission
}

// segment is the body of one request. It has the stream's lines after precedingCount.
type segment struct {
	body                      []byte
	precedingCount, lineCount uint64
}

func (s *stream) exchangeSegments(query url.Values, handle eventHandler) error {
	segmented := &segmentedStream{stream: s, handle: handle, decidedAt: map[string]time.Time{}}
	if err := segmented.exchangeSegment(query, segment{}); err != nil {
		return err
	}
	segmented.mutex.Lock()
	segmented.isOpen = true
	segmented.mutex.Unlock()
	var workers sync.WaitGroup
	var openCount atomic.Int64
	for sentCount := uint64(0); clock.Sleep(s.ctx, time.Duration(openCount.Load())*segmentDelay); {
		next, isDue := s.waitForSegment(sentCount)
		if sentCount += next.lineCount; !isDue {
			continue
		} else if openCount.Add(1) > maxOpenSegments {
			s.cancel(errTooManySegments)
			break
		}
		segmented.sendHedges(sentCount)
		workers.Go(func() {
			defer openCount.Add(-1)
			query := url.Values{}
			s.pool.newClient(s.node.URL).beginRequest(http.MethodPost, query)
			if err := segmented.exchangeSegment(query, next); err != nil {
				s.cancel(err)
			}
		})
	}
	workers.Wait()
	return context.Cause(s.ctx)
}

// waitForSegment returns the unwritten transfers, or an empty segment if a heartbeat is due.
func (s *stream) waitForSegment(precedingCount uint64) (next segment, isDue bool) {
	select {
	case <-s.writeSignal:
	case <-time.After(idleSegmentInterval):
		isDue = true
	case <-s.ctx.Done():
		return next, false
	}
	for next.precedingCount = precedingCount; len(next.body) < maxSegmentBytes; {
		transfers, needsProbe := s.takeUnwritten()
		if isDue = isDue || needsProbe || len(transfers) > 0; len(transfers) == 0 {
			break
		}
		for i := range transfers {
			next.body = appendTransferLine(next.body, &transfers[i])
		}
		next.lineCount += uint64(len(transfers))
	}
	return next, isDue
}

// exchangeSegment returns nil once each line of sent has its answer or is queued again. A load balancer may choose another
// node for each segment. That is harmless within one epoch of one network, which has one chain.
func (s *segmentedStream) exchangeSegment(query url.Values, sent segment) error {
	ctx, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	silenceTimeout := s.pool.options.SilenceTimeout
	silenceTimer := time.AfterFunc(silenceTimeout+segmentUploadTime*time.Duration(len(sent.body))/maxSegmentBytes, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if ctx.Err() == nil && s.abandonSegment(sent) {
			cancel(errSegmentAbandoned)
		}
	})
	defer silenceTimer.Stop()
	response := &segmentResponse{segment: sent}
	var streamErr error
	err := s.readResponse(ctx, query, bytes.NewReader(sent.body), func(events []StreamEvent) error {
		silenceTimer.Reset(silenceTimeout)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if streamErr = s.receiveLines(response, events); errors.Is(streamErr, errSegmentAbandoned) {
			cancel(errSegmentAbandoned)
		}
		return streamErr
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cancel(nil)
	apiError, isNodeError := errors.AsType[*Error](err)
	switch {
	case errors.Is(context.Cause(ctx), errSegmentAbandoned), errors.Is(err, io.EOF) && response.nodeName != "" && response.answerCount == sent.lineCount:
		return nil
	case streamErr == nil && (!isNodeError || apiError.StatusCode >= http.StatusTooManyRequests) && s.abandonSegment(sent):
		return nil
	}
	return err
}

// segmentResponse is what the lines of one segment's response have shown so far.
type segmentResponse struct {
	segment
	nodeName    string
	startedAt   time.Time
	position    Position
	answerCount uint64
}

// receiveLines passes events to the stream, without the heartbeats of a node that has failed alone. The caller must hold s.mutex.
func (s *segmentedStream) receiveLines(response *segmentResponse, events []StreamEvent) error {
	now := time.Now()
	if first := &events[0]; response.startedAt.IsZero() {
		if s.first = cmp.Or(s.first, new(*first)); first.GenesisHash != s.first.GenesisHash || first.Epoch != s.first.Epoch {
			return fmt.Errorf("node %s has the genesis hash %s and epoch %d, expected %s and %d", first.Node, first.GenesisHash, first.Epoch, s.first.GenesisHash, s.first.Epoch)
		}
		response.nodeName, response.startedAt = first.Node, now
		s.pool.mutex.Lock()
		s.node.proxied.recordResponse(first, s.pool.getTime())
		s.pool.mutex.Unlock()
	}
	for index := range events {
		switch event := &events[index]; {
		case event.Result != nil:
			response.position = cmp.Or(event.Position, response.position)
			event.Index, event.Position, event.Node = response.precedingCount+event.Index, response.position, response.nodeName
			if response.answerCount++; event.Result.IsFinal() && !event.Result.AlreadyKnown && event.Result.WinnerID == "" {
				s.decidedAt[response.nodeName], s.lastDecidedAt = now, now
			}
		case IsServing(event.Health) && !s.isStuck(response, now):
			s.failureCount = 0
		case s.canAbandon():
			if index > 0 {
				if err := s.handle(events[:index]); err != nil {
					return err
				}
			}
			s.abandonSegment(response.segment)
			return errSegmentAbandoned
		}
	}
	return s.handle(events)
}

// isStuck reports whether the node of response has got no transfer decided within the Pool's timeout, as if it were cut off.
// Unless another node has, the network may be the cause, so only one segment in maxTimeout tries that.
func (s *segmentedStream) isStuck(response *segmentResponse, now time.Time) bool {
	s.pool.mutex.Lock()
	timeout := s.pool.timeout
	s.pool.mutex.Unlock()
	return response.answerCount < response.lineCount && now.Sub(response.startedAt) > timeout &&
		now.Sub(s.decidedAt[response.nodeName]) > timeout && (now.Sub(s.lastDecidedAt) < timeout/2 || now.Sub(s.abandonedAt) > maxTimeout)
}

// canAbandon reports whether a failed segment is resent by itself. The caller must hold s.mutex.
func (s *segmentedStream) canAbandon() bool {
	return s.isOpen && s.failureCount < maxSegmentFailures && s.ctx.Err() == nil
}

// abandonSegment queues the unanswered transfers of failed, if canAbandon. The caller must hold s.mutex.
func (s *segmentedStream) abandonSegment(failed segment) bool {
	if !s.canAbandon() {
		return false
	}
	s.failureCount, s.abandonedAt = s.failureCount+1, time.Now()
	p := s.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := failed.precedingCount + 1; index <= failed.precedingCount+failed.lineCount; index++ {
		entry := s.unanswered[index].entry
		if p.abandonSend(s.stream, index); entry != nil && entry.callback != nil && entry.holder == nil && len(entry.unansweredAt) == 0 {
			if p.urgent.insert(entry, entry.createdAt); entry.countUnrefusedSends() > 1 {
				s.hedged = append(s.hedged, entry)
			}
		}
	}
	// The stream may count as silent by now, until another node answers.
	s.needsProbe = true
	s.startWrite(p.getTime())
	p.requestStep(p.getTime())
	return true
}

// sendHedges repeats the transfers that two segments have failed, once their next send is among the first sentCount lines. A round-robin
// load balancer can give every resend to the same failed node, but gives consecutive segments to different nodes.
func (s *segmentedStream) sendHedges(sentCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.hedged) == 0 {
		return
	}
	p := s.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.getTime()
	s.hedged = slices.DeleteFunc(s.hedged, func(entry *submission) bool {
		if entry.callback == nil || now-entry.createdAt >= promisedLatency || p.isOverloaded() || len(entry.unansweredAt) > 1 {
			return true
		}
		isWritten := entry.holder == s.stream && entry.sendIndex <= sentCount
		if isWritten && s.hasRoom(entry, now) {
			p.sendSubmission(s.stream, entry, now)
		}
		return isWritten
	})
}
