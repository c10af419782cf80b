package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/platform/clock"
)

// A proxy that buffers request bodies, as nginx does by default, never forwards an endless one. A stream then consists
// of segments: concurrent requests to the same path, each with a finite body. journal/pool-behind-a-proxy.md has the options.

const (
	// bufferingTimeout is how long after a proxy's 100 Continue the node's response is due.
	bufferingTimeout = 300 * time.Millisecond
	// maxSegmentBytes, plus sendsPerPair lines, stays below nginx's default limit of 1 MiB for a body.
	maxSegmentBytes = 512 << 10
	// Each open segment takes one of the node's 256 transfer streams, and delays the next segment by segmentDelay. At
	// maxOpenSegments, which a latency of 4 s reaches, the stream ends, and the next one sends their transfers together.
	segmentDelay    = 8 * time.Millisecond
	maxOpenSegments = 32
	// idleSegmentInterval is the time between empty segments, which get the node's health.
	idleSegmentInterval = time.Second
)

var (
	errBuffered        = errors.New("a proxy buffers the request body")
	errTooManySegments = fmt.Errorf("%d requests through a buffering proxy have unanswered transfers", maxOpenSegments)
)

// runStream runs one stream to target, in segments if a proxy requires that. It returns the error that ended it.
func (p *Pool) runStream(target *node) (*stream, error) {
	s := p.newStream(target.ctx, target)
	err := s.run(s.exchangeDuplex)
	if errors.Is(context.Cause(s.ctx), errBuffered) {
		s = p.newStream(target.ctx, target)
		err = s.run(s.exchangeSegments)
	}
	return s, err
}

// detectBuffering returns the context for a request that ends s with errBuffered if only a proxy answers it.
// A node's own 100 Continue has the header Accepted-Height, and a paused node sends none.
func (s *stream) detectBuffering() context.Context {
	return httptrace.WithClientTrace(s.ctx, &httptrace.ClientTrace{Got1xxResponse: func(code int, header textproto.MIMEHeader) error {
		if code == http.StatusContinue && header.Get("Accepted-Height") == "" {
			time.AfterFunc(bufferingTimeout, func() {
				if !s.hasResponse.Load() {
					s.cancel(errBuffered)
				}
			})
		}
		return nil
	}})
}

// segmentedStream presents the responses of all segments to its stream as one.
type segmentedStream struct {
	*stream
	handle eventHandler
	// mutex serializes the calls of handle, and guards first, the first heartbeat of the first segment.
	mutex sync.Mutex
	first *StreamEvent
}

// segment is the body of one request. It has the stream's lines after precedingCount.
type segment struct {
	body                      []byte
	precedingCount, lineCount uint64
}

func (s *stream) exchangeSegments(query url.Values, handle eventHandler) error {
	segmented := &segmentedStream{stream: s, handle: handle}
	if err := segmented.exchangeSegment(query, segment{}); err != nil {
		return err
	}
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

// exchangeSegment returns nil once each line of sent has its answer. A load balancer may choose another node for
// each segment. That is harmless within one epoch of one network, which has one chain.
func (s *segmentedStream) exchangeSegment(query url.Values, sent segment) error {
	var position Position
	var eventCount, answerCount uint64
	err := s.readResponse(s.ctx, query, bytes.NewReader(sent.body), func(events []StreamEvent) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.first == nil {
			s.first = new(events[0])
		} else if first := &events[0]; eventCount == 0 && (first.GenesisHash != s.first.GenesisHash || first.Epoch != s.first.Epoch) {
			return fmt.Errorf("node %s has the genesis hash %s and epoch %d, expected %s and %d", first.Node, first.GenesisHash, first.Epoch, s.first.GenesisHash, s.first.Epoch)
		}
		for index := range events {
			if event := &events[index]; event.Result != nil {
				position = cmp.Or(event.Position, position)
				event.Index, event.Position, answerCount = sent.precedingCount+event.Index, position, answerCount+1
			}
		}
		eventCount += uint64(len(events))
		return s.handle(events)
	})
	if errors.Is(err, io.EOF) && eventCount > 0 && answerCount == sent.lineCount {
		return nil
	}
	return err
}
