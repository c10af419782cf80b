package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
)

// connectTimeout bounds the time from dialing to the first heartbeat.
const connectTimeout = 3 * time.Second

var errConnectTimeout = fmt.Errorf("no heartbeat within %s of connecting", connectTimeout)

// stream is one POST /v1/transfers/stream, and the io.Reader of its request body. Behind a proxy it may be a segmentedStream.
type stream struct {
	pool        *Pool
	node        *node
	ctx         context.Context
	cancel      context.CancelCauseFunc
	writeSignal chan struct{}
	// encoded[readOffset:] is the unread part of the body. Both belong to the goroutine that calls Read.
	encoded    []byte
	readOffset int
	// isSegmented says that a proxy chooses a node for each of the stream's requests.
	isSegmented bool
	// hasResponse says that the response's header has arrived.
	hasResponse atomic.Bool

	// request and position, that of the last answer, belong to the eventHandler of run.
	request  trackedRequest
	position Position
	// ended is the reused memory of receiveEvents.
	ended []endedSubmission

	// The first heartbeat sets nodeIdentity and version. Behind a load balancer, nodeName is not node.Name.
	nodeIdentity
	health           string
	version          int
	isClosed, isBusy bool

	sendTable
	// heldCount is the number of submissions that have this stream as their holder.
	heldCount int
	// lastIndex is that of the last line sent, and lastDecidedIndex the highest that the node got decided.
	lastIndex, lastDecidedIndex uint64
	unwritten                   []Transfer
	needsProbe                  bool

	lastHeard, lastSent, lastDecidedAt time.Duration
	// If isLineDue, the node has owed a heartbeat or an answer since lineDueSince.
	// totalSilence is the time from then to the last check, without the pauses of this process.
	lineDueSince, totalSilence time.Duration
	isLineDue, isSilent        bool
	suspendedUntil             time.Duration
	suspensionCount            int
	// A node keeps room for new transfers, so its 429 for an old one sets only backlogThrottle.
	throttle, backlogThrottle throttle
}

func (p *Pool) newStream(ctx context.Context, target *node) *stream {
	s := &stream{pool: p, node: target, writeSignal: make(chan struct{}, 1)}
	s.unanswered, s.backlogCountByAccount = map[uint64]send{}, map[uint32]int{}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	return s
}

func (s *stream) isHealthy() bool { return !s.isSilent && IsServing(s.health) }

// eventHandler takes consecutive lines of a response, at least one. Its error ends the stream.
type eventHandler func(events []StreamEvent) error

// run opens the stream with exchange, and handles its lines. It returns the error that ended the stream.
func (s *stream) run(exchange func(query url.Values, handle eventHandler) error) (err error) {
	p := s.pool
	defer func() {
		s.cancel(err)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.removeStream(s, p.getTime())
		if apiError, ok := errors.AsType[*Error](err); ok && apiError.Code == CodeChainReplaced {
			p.recordRefutation(s, apiError)
		}
	}()
	connectTimer := time.AfterFunc(connectTimeout, func() { s.cancel(errConnectTimeout) })
	defer connectTimer.Stop()
	// The Pool's own probes show often enough that an idle node is alive.
	query, isFirst := url.Values{"idle_heartbeat": {"60s"}}, true
	s.request = p.newClient(s.node.URL).beginRequest(http.MethodPost, query)
	return exchange(query, func(events []StreamEvent) error {
		if isFirst {
			if expected := p.options.GenesisHash; expected != "" && !strings.EqualFold(events[0].GenesisHash, expected) {
				return fmt.Errorf("the node has the genesis hash %s, expected %s", events[0].GenesisHash, expected)
			}
			connectTimer.Stop()
		}
		s.receiveEvents(events, isFirst)
		isFirst = false
		return nil
	})
}

// exchangeDuplex sends all lines in one request.
func (s *stream) exchangeDuplex(query url.Values, handle eventHandler) error {
	return s.readResponse(s.detectProxy(), query, s, handle)
}

// readResponse posts body, and passes the lines of the response to handle as they arrive. After the last one it returns io.EOF.
func (s *stream) readResponse(ctx context.Context, query url.Values, body io.Reader, handle eventHandler) error {
	response, err := s.pool.newClient(s.node.URL).sendRequest(ctx, http.MethodPost, streamPath, query, body)
	if err != nil {
		return err
	}
	defer closeBody(response)
	s.hasResponse.Store(true)
	batches := bufio.NewScanner(response.Body)
	batches.Split(scanCompleteLines)
	var events []StreamEvent
	for batches.Scan() {
		if events, err = decodeEvents(events[:0], batches.Bytes()); len(events) > 0 {
			err = cmp.Or(handle(events), err)
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(batches.Err(), io.EOF)
}

// scanCompleteLines is a bufio.SplitFunc whose tokens are all the lines that have arrived.
func scanCompleteLines(data []byte, isAtEOF bool) (advance int, token []byte, err error) {
	if advance = bytes.LastIndexByte(data, '\n') + 1; advance == 0 && isAtEOF {
		advance = len(data)
	}
	if advance == 0 {
		return 0, nil, nil
	}
	return advance, data[:advance], nil
}

// decodeEvents appends the event of each line, up to the first invalid one.
func decodeEvents(events []StreamEvent, lines []byte) ([]StreamEvent, error) {
	for line := range bytes.Lines(lines) {
		events = append(events, StreamEvent{})
		if err := json.Unmarshal(line, &events[len(events)-1]); err != nil {
			return events[:len(events)-1], fmt.Errorf("decode stream event: %w", err)
		}
	}
	return events, nil
}

// receiveEvents takes the Pool's mutex once. All streams get a block's answers at the same moment, and would otherwise
// pass the mutex between threads for each.
func (s *stream) receiveEvents(events []StreamEvent, isFirst bool) {
	p, ended := s.pool, s.ended[:0]
	p.mutex.Lock()
	now := p.getTime()
	for index := range events {
		if isFirst && index == 0 {
			p.addStream(s, &events[0], now)
		}
		if callback, answer := p.receiveEvent(s, &events[index], now); callback != nil {
			ended = append(ended, endedSubmission{callback, answer})
		}
	}
	p.mutex.Unlock()
	for index := range ended {
		ended[index].callback(ended[index].answer)
	}
	clear(ended)
	s.ended = ended
}

type endedSubmission struct {
	callback func(Answer)
	answer   Answer
}

func (p *Pool) newClient(nodeURL string) *Client {
	return New(nodeURL).WithHTTPClient(p.options.HTTPClient).WithTracker(p.options.Tracker)
}

// addStream puts s into use, unless its endpoint has a stream to the same node already. A healthy one in segments
// leads to every node behind its proxy.
func (p *Pool) addStream(s *stream, first *StreamEvent, now time.Duration) {
	if s.node.hasResponded, s.node.denialCount, s.node.deniesAccess = true, 0, false; s.node.stream == nil {
		s.node.stream = s
	} else if existing := s.node.stream; existing.isSegmented && s.isSegmented && existing.isHealthy() ||
		slices.ContainsFunc(p.streams, func(other *stream) bool { return other.nodeName == first.Node }) {
		s.cancel(nil)
		return
	}
	// The random offset spreads the probes of streams that were opened together.
	s.nodeIdentity, s.version, s.lastSent = nodeIdentity{first.GenesisHash, first.Node}, first.Version, now-rand.N(keepAliveInterval/2)
	if p.streams = append(p.streams, s); len(p.streams) == 1 {
		sendSignal(p.refreshSignal)
	}
}

// removeStream queues the transfers of an ended stream. No node is known to hold them any more, so
// they need no budget.
func (p *Pool) removeStream(s *stream, now time.Duration) {
	if s.isClosed = true; s.node.stream == s {
		s.node.stream = nil
	}
	index := slices.Index(p.streams, s)
	if index < 0 {
		return
	}
	p.streams = slices.Delete(p.streams, index, index+1)
	p.expireStream(s, now)
	for sendIndex := range s.unanswered {
		p.abandonSend(s, sendIndex)
	}
	sendSignal(p.refreshSignal)
}

// abandonSend stops waiting for the line of s at index, which may still take effect, and queues its transfer if s holds it.
func (p *Pool) abandonSend(s *stream, index uint64) {
	sent, isDue := s.unanswered[index]
	if !isDue {
		return
	}
	if s.removeSend(index); sent.entry.holder == s {
		sent.entry.releaseHolder()
		p.urgent.insert(sent.entry, sent.entry.createdAt)
	}
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// startWrite wakes the writer of s, which runs once the caller has released the Pool's mutex.
func (s *stream) startWrite(now time.Duration) {
	if s.lastSent = now; !s.isLineDue {
		s.isLineDue, s.lineDueSince = true, now
	}
	sendSignal(s.writeSignal)
}

// Read waits for transfers or a probe, and returns their lines.
func (s *stream) Read(buffer []byte) (int, error) {
	for s.readOffset == len(s.encoded) {
		// net/http reports a connection that closed before the response only once Read has returned.
		var probeDue <-chan time.Time
		if !s.hasResponse.Load() {
			probeDue = time.After(heartbeatInterval)
		}
		select {
		case <-probeDue:
			if !s.hasResponse.Load() {
				return copy(buffer, "\n"), nil
			}
		case <-s.writeSignal:
		case <-s.ctx.Done():
			return 0, context.Cause(s.ctx)
		}
		transfers, needsProbe := s.takeUnwritten()
		s.encoded, s.readOffset = s.encoded[:0], 0
		for i := range transfers {
			s.encoded = appendTransferLine(s.encoded, &transfers[i])
		}
		if needsProbe {
			s.encoded = append(s.encoded, '\n')
		}
	}
	count := copy(buffer, s.encoded[s.readOffset:])
	s.readOffset += count
	return count, nil
}

func (s *stream) takeUnwritten() (transfers []Transfer, needsProbe bool) {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	if transfers, s.unwritten = s.unwritten, nil; len(transfers) > sendsPerPair {
		transfers, s.unwritten = transfers[:sendsPerPair], transfers[sendsPerPair:]
		sendSignal(s.writeSignal)
	}
	needsProbe, s.needsProbe = s.needsProbe, false
	return transfers, needsProbe
}

// appendTransferLine appends what a json.Encoder writes for transfer, without allocating.
func appendTransferLine(line []byte, transfer *Transfer) []byte {
	line = strconv.AppendUint(append(line, `{"from":`...), uint64(transfer.From), 10)
	line = strconv.AppendUint(append(line, `,"to":`...), uint64(transfer.To), 10)
	line = strconv.AppendUint(append(line, `,"amount":"`...), transfer.Amount, 10)
	line = strconv.AppendUint(append(line, `","nonce":"`...), transfer.Nonce, 10)
	if transfer.Reference != 0 {
		line = strconv.AppendUint(append(line, `","reference":"`...), transfer.Reference, 10)
	}
	if !transfer.PublicKey.IsZero() {
		line = append(append(line, `","public_key":"`...), transfer.PublicKey.String()...)
	}
	line = append(hex.AppendEncode(append(line, `","signature":"`...), transfer.Signature[:]), '"')
	if transfer.AgeMs > 0 {
		line = strconv.AppendUint(append(line, `,"age_ms":`...), transfer.AgeMs, 10)
	}
	return append(line, "}\n"...)
}
