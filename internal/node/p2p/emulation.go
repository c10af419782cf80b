package p2p

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/platform/clock"
)

const (
	// maxEmulatedRoundTrip keeps delayed traffic well inside the timeouts of streams.
	maxEmulatedRoundTrip = 10 * time.Second
	// maxDelayedPackets caps the datagrams held for each site. Further ones are dropped.
	maxDelayedPackets = 4096
	// timerSlack releases datagrams that are almost due. Timers fire late, so this centers the error
	// and lets one wake-up serve more traffic.
	timerSlack = 500 * time.Microsecond
)

// siteDelays maps a site tag to the emulated one-way delay of traffic from that site. The receiver
// applies it, so traffic in flight still arrives after its sender is paused or killed.
type siteDelays map[uint32]time.Duration

func newSiteDelays(roundTrips map[string]time.Duration) (siteDelays, error) {
	delays := siteDelays{}
	for site, roundTrip := range roundTrips {
		if roundTrip < 0 || roundTrip > maxEmulatedRoundTrip {
			return nil, fmt.Errorf("emulated round trip %v to site %q must be from 0 to %v", roundTrip, site, maxEmulatedRoundTrip)
		}
		if roundTrip > 0 {
			delays[computeSiteTag(site)] = roundTrip / 2
		}
	}
	return delays, nil
}

type delayedPacket struct {
	incomingPacket
	dueAt time.Duration
}

// delayQueue holds the datagrams of one site. They share a path, so they leave in order of arrival.
type delayQueue struct {
	siteTag uint32
	packets []delayedPacket
}

// delayLine holds received datagrams until their emulated delay has passed.
type delayLine struct {
	queues []delayQueue
	// lentBuffers back the result of the last appendDue, and become free at the next.
	freeBuffers, lentBuffers [][]byte
}

// addPacket copies a datagram to its site's queue. It returns false if the queue is full.
func (l *delayLine) addPacket(dueAt time.Duration, incoming incomingPacket) bool {
	index := slices.IndexFunc(l.queues, func(q delayQueue) bool { return q.siteTag == incoming.header.siteTag })
	if index < 0 {
		index, l.queues = len(l.queues), append(l.queues, delayQueue{siteTag: incoming.header.siteTag})
	}
	queue := &l.queues[index]
	if len(queue.packets) >= maxDelayedPackets {
		return false
	}
	var buffer []byte
	if last := len(l.freeBuffers) - 1; last >= 0 {
		buffer, l.freeBuffers = l.freeBuffers[last], l.freeBuffers[:last]
	}
	incoming.body = append(buffer[:0], incoming.body...)
	queue.packets = append(queue.packets, delayedPacket{incoming, dueAt})
	return true
}

// appendDue removes the due datagrams and appends them to ready. They are valid until the next call.
func (l *delayLine) appendDue(now time.Duration, ready []incomingPacket) []incomingPacket {
	l.freeBuffers, l.lentBuffers = append(l.freeBuffers, l.lentBuffers...), l.lentBuffers[:0]
	for index := range l.queues {
		queue, dueCount := &l.queues[index], 0
		for ; dueCount < len(queue.packets) && queue.packets[dueCount].dueAt <= now+timerSlack; dueCount++ {
			due := queue.packets[dueCount].incomingPacket
			ready, l.lentBuffers = append(ready, due), append(l.lentBuffers, due.body)
		}
		queue.packets = slices.Delete(queue.packets, 0, dueCount)
	}
	return ready
}

// getDeadline returns the time for the next appendDue, or 0 if no datagram is held.
func (l *delayLine) getDeadline() time.Duration {
	var deadline time.Duration
	for _, queue := range l.queues {
		if len(queue.packets) == 0 {
			continue
		}
		if next := max(queue.packets[0].dueAt-timerSlack, 1); deadline == 0 || next < deadline {
			deadline = next
		}
	}
	return deadline
}

// emulateDelay waits for delay, and returns the context's error if it ends first. Without emulation
// delay is not positive, and it returns nil at once.
func emulateDelay(ctx context.Context, delay time.Duration) error {
	if delay <= 0 || clock.Sleep(ctx, delay) {
		return nil
	}
	return ctx.Err()
}
