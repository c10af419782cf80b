package client

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	scriptTick          = 2 * time.Millisecond
	scriptBlockInterval = 100 * time.Millisecond
	// A scripted transfer is answered scriptMinLatency to scriptMinLatency plus scriptBlockInterval
	// after its send, and a node's answers are up to scriptAnswerSpread late: 500 ms at most.
	scriptMinLatency   = 300 * time.Millisecond
	scriptAnswerSpread = 100 * time.Millisecond
)

// script is a Pool without goroutines or sockets on a virtual clock, and a model of a network. The
// model's blocks take the young transfers first, as real ones do.
type script struct {
	*Pool
	t      *testing.T
	now    time.Duration
	random *rand.Rand
	peers  []*scriptedNode
	// rate is the load in transfers/s. capacity is what the network decides, if it is not 0.
	rate, capacity int
	isStalled      bool
	minLatency     time.Duration
	decided        map[Payment]bool
	// records has one element for each submission, at the index of its nonce.
	records []*record
}

type record struct {
	submittedAt, latency time.Duration
	answer               Answer
}

type scriptedNode struct {
	*stream
	reportedHealth string
	reportedBusy   bool
	// A paused node does nothing. One that is cut off forwards nothing, but learns the decisions.
	isPaused, isCutOff bool
	// capacity is the number of held transfers at which the node answers 429.
	capacity, readCount, refusalCount int
	// reservedCapacity is the part of capacity that only young transfers get, and only outside a stall.
	reservedCapacity int
	held             []heldTransfer
	lastWrite        time.Duration
}

type heldTransfer struct {
	index                           uint64
	payment                         Payment
	receivedAt, createdAt, answerAt time.Duration
	wasKnown                        bool
}

func newScript(t *testing.T, nodeCount, rate int) *script {
	t.Parallel()
	pool, err := newIdlePool(PoolOptions{})
	require.NoError(t, err)
	s := &script{Pool: pool, t: t, rate: rate, minLatency: scriptMinLatency, random: rand.New(rand.NewPCG(1, 2)), decided: map[Payment]bool{}}
	for index := range nodeCount {
		name := fmt.Sprint("n", index)
		peer := &scriptedNode{stream: pool.newStream(t.Context(), &node{Endpoint: Endpoint{Name: name}}), reportedHealth: HealthServing, capacity: 8192}
		s.peers = append(s.peers, peer)
		s.addStream(peer.stream, &StreamEvent{Node: name, Version: StreamVersion}, 0)
		peer.lastSent = 0 // It replaces a random offset.
		s.writeEvent(peer, StreamEvent{Health: HealthServing})
	}
	s.advance(2 * time.Second)
	return s
}

func (s *script) writeEvent(peer *scriptedNode, event StreamEvent) {
	peer.lastWrite = s.now
	if callback, answer := s.receiveEvent(peer.stream, &event, s.now); callback != nil {
		callback(answer)
	}
}

func (s *script) submit(preferred *node) *record {
	submitted := &record{submittedAt: s.now, latency: time.Hour}
	callback := func(answer Answer) { submitted.latency, submitted.answer = s.now-submitted.submittedAt, answer }
	s.addSubmission(&submission{transfer: Transfer{Payment: Payment{Nonce: uint64(len(s.records))}}, callback: callback, preferred: preferred, createdAt: s.now})
	s.requestStep(s.now)
	s.records = append(s.records, submitted)
	return submitted
}

func (s *script) advance(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.now += scriptTick
		for range s.now*time.Duration(s.rate)/time.Second - (s.now-scriptTick)*time.Duration(s.rate)/time.Second {
			s.submit(nil)
		}
		if s.now >= s.stepAt {
			s.step(s.now)
		}
		if s.now%scriptBlockInterval == 0 && !s.isStalled {
			s.decideBlock()
		}
		for _, peer := range s.peers {
			if !peer.isPaused {
				s.runNode(peer)
			}
		}
	}
}

func (s *script) decideBlock() {
	var candidates []heldTransfer
	for _, peer := range s.peers {
		for _, held := range peer.held {
			if !peer.isPaused && !peer.isCutOff && held.answerAt == 0 && s.now-held.receivedAt >= s.minLatency {
				candidates = append(candidates, held)
			}
		}
	}
	getOrder := func(held heldTransfer) time.Duration {
		if s.now-held.createdAt < promisedLatency-scriptMinLatency {
			return held.createdAt - time.Hour
		}
		return held.createdAt
	}
	slices.SortStableFunc(candidates, func(a, b heldTransfer) int { return cmp.Compare(getOrder(a), getOrder(b)) })
	if s.capacity > 0 {
		// A duplicate uses up room too.
		candidates = candidates[:min(len(candidates), s.capacity/int(time.Second/scriptBlockInterval))]
	}
	for _, held := range candidates {
		s.decided[held.payment] = true
	}
	for _, peer := range s.peers {
		answerAt := s.now + time.Duration(s.random.Int64N(int64(scriptAnswerSpread)))
		for i := range peer.held {
			if peer.held[i].answerAt == 0 && s.decided[peer.held[i].payment] {
				peer.held[i].answerAt = answerAt
			}
		}
	}
}

func (s *script) runNode(peer *scriptedNode) {
	transfers, isProbed := peer.unwritten, peer.needsProbe
	peer.unwritten, peer.needsProbe = nil, false
	for _, transfer := range transfers {
		peer.readCount++
		capacity := peer.capacity
		if s.isStalled || time.Duration(transfer.AgeMs)*time.Millisecond >= promisedLatency-scriptMinLatency {
			capacity -= peer.reservedCapacity
		}
		if len(peer.held) == 0 {
			peer.lastWrite = s.now
		} else if len(peer.held) >= capacity {
			peer.refusalCount++
			s.writeEvent(peer, StreamEvent{Index: uint64(peer.readCount), RetryAfterMs: 200, Result: &Result{Status: StatusRefused, Reason: CodePoolFull}})
			continue
		}
		peer.held = append(peer.held, heldTransfer{
			index: uint64(peer.readCount), payment: transfer.Payment, wasKnown: s.decided[transfer.Payment],
			receivedAt: s.now, createdAt: s.now - time.Duration(transfer.AgeMs)*time.Millisecond,
		})
	}
	if s.now%(5*scriptTick) == 0 {
		peer.held = slices.DeleteFunc(peer.held, func(held heldTransfer) bool {
			isDue := held.answerAt != 0 && held.answerAt <= s.now
			if isDue {
				s.writeEvent(peer, StreamEvent{Index: held.index, Result: &Result{Status: StatusAccepted, AlreadyKnown: held.wasKnown}})
			}
			return isDue
		})
	}
	if isProbed || peer.reportedHealth != peer.health || peer.reportedBusy != peer.isBusy || len(peer.held) > 0 && s.now-peer.lastWrite >= heartbeatInterval {
		s.writeEvent(peer, StreamEvent{Health: peer.reportedHealth, Busy: peer.reportedBusy})
	}
}

// finish ends the load, lets the network answer, and returns the greatest latency since a time.
func (s *script) finish(since time.Duration) (slowest time.Duration) {
	s.rate = 0
	for deadline := s.now + time.Minute; s.stats.Outstanding > 0 && s.now < deadline; {
		s.advance(scriptBlockInterval)
	}
	for _, submitted := range s.records {
		if submitted.submittedAt >= since {
			slowest = max(slowest, submitted.latency)
		}
	}
	s.t.Logf("slowest %s, %d transfers, %+v", slowest, len(s.records), s.stats)
	return slowest
}

// countDuplicates returns the resends that did not follow a refusal.
func (s *script) countDuplicates() int { return int(s.stats.Resent - s.stats.Throttled) }
