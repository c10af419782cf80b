package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"rowena.example/snownet/internal/platform/clock"
)

const (
	// connectTimeout bounds the time from dialing to the first heartbeat.
	connectTimeout = 3 * time.Second
	// The delay before a new connection doubles from minReconnectDelay to maxReconnectDelay.
	minReconnectDelay = 50 * time.Millisecond
	maxReconnectDelay = time.Second
	// All streams write at multiples of writeInterval. It adds 2 ms to the mean latency, and saves
	// packets, which cost more than anything else that a Pool does.
	writeInterval = 4 * time.Millisecond
	// maxTransfersPerWrite bounds a stream's write buffer at about 32 KB.
	maxTransfersPerWrite = 128
)

var errConnectTimeout = fmt.Errorf("no heartbeat within %s of connecting", connectTimeout)

// node is one endpoint of a Pool.
type node struct {
	Endpoint
	cancel context.CancelFunc
	// stream is nil while the node is not connected. lastError is why the last stream ended.
	stream    *stream
	lastError error
}

// stream is one POST /v1/transfers/stream, and the io.Reader of its request body.
type stream struct {
	pool        *Pool
	node        *node
	ctx         context.Context
	cancel      context.CancelCauseFunc
	writeSignal chan struct{}
	// encoded belongs to the goroutine that calls Read.
	encoded bytes.Buffer

	// unanswered maps a line's index to its submission. heldCount of them have this stream as their
	// holder; the others were resent elsewhere.
	unanswered map[uint64]*submission
	heldCount  int
	lastIndex  uint64
	unwritten  []*Transfer
	needsProbe bool

	health string
	// height is the node's last reported accepted height. isBehind says that it was below
	// heightHistory.delayedMedian at that time.
	height              uint64
	isBehind            bool
	lastHeard, lastSent time.Time
	// The node is silent if it has written nothing by deadline.
	deadline time.Time
	isSilent bool
	// resumeAt is the end of the delay that the node's last refusal asked for.
	resumeAt        time.Time
	sentSinceResume int
	// window limits len(unanswered) until windowEnd.
	window    int
	windowEnd time.Time
}

// runNode keeps one stream to target open until ctx ends.
func (p *Pool) runNode(ctx context.Context, target *node) {
	for delay := minReconnectDelay; ctx.Err() == nil; delay = min(2*delay, maxReconnectDelay) {
		s := &stream{pool: p, node: target, writeSignal: make(chan struct{}, 1), unanswered: map[uint64]*submission{}}
		s.ctx, s.cancel = context.WithCancelCause(ctx)
		openedAt := time.Now()
		err := s.readEvents()
		s.cancel(err)
		if s.health != "" && time.Since(openedAt) > maxReconnectDelay {
			delay = minReconnectDelay
		}
		retryAfter := p.removeStream(s, err)
		clock.Sleep(ctx, max(retryAfter, delay/2+rand.N(delay/2)))
	}
}

// removeStream queues the transfers of an ended stream, and returns the delay that err asks for.
func (p *Pool) removeStream(s *stream, err error) (retryAfter time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.releaseSubmissions(s, 0)
	s.node.lastError = fmt.Errorf("node %s: %w", s.node.Name, err)
	if s.node.stream != nil {
		s.node.stream = nil
		p.streams = slices.DeleteFunc(p.streams, func(other *stream) bool { return other == s })
	}
	apiError, ok := errors.AsType[*Error](err)
	if !ok {
		return 0
	}
	if apiError.StatusCode == http.StatusTooManyRequests {
		p.stats.Throttled++
	}
	return apiError.RetryAfter
}

// readEvents opens the stream and handles its lines. It returns the error that ended the stream.
func (s *stream) readEvents() error {
	p := s.pool
	connectTimer := time.AfterFunc(connectTimeout, func() { s.cancel(errConnectTimeout) })
	defer connectTimer.Stop()
	response, err := New(s.node.URL).WithHTTPClient(p.options.HTTPClient).sendRequest(s.ctx, http.MethodPost, streamPath, url.Values{}, s)
	if err != nil {
		return err
	}
	defer closeBody(response)
	for lines := bufio.NewScanner(response.Body); ; {
		if !lines.Scan() {
			return cmp.Or(lines.Err(), io.EOF)
		}
		var event StreamEvent
		if err := json.Unmarshal(lines.Bytes(), &event); err != nil {
			return fmt.Errorf("decode stream event: %w", err)
		}
		now := time.Now()
		p.mutex.Lock()
		if s.node.stream == nil {
			connectTimer.Stop()
			s.node.stream, s.lastSent, p.streams = s, now.Add(-time.Nanosecond), append(p.streams, s)
		}
		callback, answer := p.receiveEvent(s, &event, now)
		p.mutex.Unlock()
		if callback != nil {
			callback(answer)
		}
	}
}

// Read waits for transfers or a probe, and returns their lines.
func (s *stream) Read(buffer []byte) (int, error) {
	for s.encoded.Len() == 0 {
		transfers, needsProbe := s.takeUnwritten()
		encoder := json.NewEncoder(&s.encoded)
		for _, transfer := range transfers {
			if err := encoder.Encode(transfer); err != nil {
				return 0, err
			}
		}
		if needsProbe {
			s.encoded.WriteByte('\n')
		}
		if s.encoded.Len() == 0 {
			select {
			case <-s.writeSignal:
				time.Sleep(time.Until(s.pool.getWriteTime(time.Now())))
			case <-s.ctx.Done():
				return 0, context.Cause(s.ctx)
			}
		}
	}
	return s.encoded.Read(buffer)
}

// getWriteTime returns the end of the write interval that contains now.
func (p *Pool) getWriteTime(now time.Time) time.Time {
	return p.createdAt.Add(now.Sub(p.createdAt).Truncate(writeInterval) + writeInterval)
}

func (s *stream) takeUnwritten() (transfers []*Transfer, needsProbe bool) {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	if transfers, s.unwritten = s.unwritten, nil; len(transfers) > maxTransfersPerWrite {
		transfers, s.unwritten = transfers[:maxTransfersPerWrite], transfers[maxTransfersPerWrite:]
	}
	needsProbe, s.needsProbe = s.needsProbe, false
	select {
	case <-s.writeSignal:
	default:
	}
	return transfers, needsProbe
}
