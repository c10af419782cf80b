package forward

import (
	"math"

	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
)

// stateRoom adds the room of a proposer to its ack.
func (f *Forwarder) stateRoom(ack *message.Ack) {
	encodeRoom := func(class ageClass) uint16 { return uint16(min(max(f.batches.getRoom(class), 1), math.MaxUint16)) }
	if !f.isProposer() {
		return
	}
	ack.RecentRoom, ack.OverdueRoom = encodeRoom(recentClass), encodeRoom(overdueClass)
	q, maxDelay := &f.batches, f.step.Timing.MaxQueueDelay+f.peers.GetBlockInterval()
	if q.countReady()+q.countUnverified()+q.verifying.transferCount < 2*minRoom {
		return // The next block takes so few, and would leave the one after it empty.
	}
	for _, list := range [...]*batchList{&q.ready[recentClass], &q.verifying, &q.unverified[recentClass]} {
		if len(list.batches) > 0 && f.step.Now-list.batches[0].addedAt > maxDelay && f.step.Now-list.batches[0].bornAt < mempool.OverdueAge {
			ack.RecentRoom, ack.OverdueRoom = 1, 1
		}
	}
}

// updateWindows follows the room that a proposer states in its acknowledgement of acknowledged. A collector may have
// an equal share of that unacknowledged. One that sends more than the others doubles its window in each round trip.
func (f *Forwarder) updateWindows(acknowledged packet, ack message.Ack) {
	senderCount := max(f.peers.GetRoles().SenderCount, 1)
	for class, room := range [classCount]int{int(ack.RecentRoom), int(ack.OverdueRoom)} {
		window := &f.pool.windows[class]
		if room == 0 {
			continue
		}
		if ageClass(class) == acknowledged.class {
			*window += len(acknowledged.entries)
		}
		*window = min(max(*window, room/senderCount, 1), room)
	}
}

// getAllowance returns how many transfers of class l may send now. While its window is full, that is one datagram in
// each block interval. It carries the accounts that send little, and its acknowledgement tells when there is room.
func (f *Forwarder) getAllowance(l *link, class ageClass) int {
	switch free := l.getFreeWindow(class); {
	case free >= message.TransfersPerDatagram:
		return free
	case f.step.AwaitDeadline(l.classSentAt[class] + f.peers.GetBlockInterval()):
		return message.TransfersPerDatagram
	}
	return 0
}

func (l *link) getFreeWindow(class ageClass) int {
	if l.windows[class] == 0 {
		return math.MaxInt
	}
	free := l.windows[class] - l.countUnacked(class)
	for _, batch := range l.sealed {
		if batch.class == class {
			free -= len(batch.entries)
		}
	}
	return free
}

func (l *link) countUnacked(class ageClass) (count int) {
	for _, sent := range l.unacked {
		if sent.class == class {
			count += len(sent.entries)
		}
	}
	return count
}
