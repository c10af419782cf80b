package forward

import (
	"maps"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
)

const (
	// minSizeLimit transfers fit in an IP packet of 576 bytes, so the loss of such a datagram is not due to its size.
	minSizeLimit = 5
	// lossesPerReduction unacknowledged datagrams halve the size of the next ones to the same peer.
	lossesPerReduction = 2
	// sizeRetryInterval is the least time between two returns to the full size on one path.
	sizeRetryInterval = time.Second
	// pathLifetime is how long after its last loss a pathState may be discarded.
	pathLifetime = 10 * time.Second
)

// pathState describes the recent losses of datagrams to one peer. Sizes are counts of transfers.
type pathState struct {
	// sizeLimit is the most that a datagram holds, or 0 for the full size. It is not lifted before retryAt.
	sizeLimit int
	retryAt   time.Duration
	// lossCount datagrams within sizeLimit were lost since one of at least lostSize was acknowledged.
	lossCount, lostSize int
	// lostStamp is that of the last datagram that reduced sizeLimit.
	lostStamp uint64
	lostAt    time.Duration
}

// datagramLimits detects paths that drop large datagrams, such as those with a small MTU. Their peers
// acknowledge probes and offers, so nothing else would replace them or route around them.
type datagramLimits map[chain.ValidatorID]pathState

// getLimit returns the most transfers in one datagram to peer.
func (d datagramLimits) getLimit(peer chain.ValidatorID) int {
	if limit := d[peer].sizeLimit; limit != 0 {
		return limit
	}
	return message.TransfersPerDatagram
}

// noteTimeout records that the datagram sent got no acknowledgement in time.
func (d datagramLimits) noteTimeout(now time.Duration, sent packet) {
	size := len(sent.entries)
	if size <= minSizeLimit || size > d.getLimit(sent.to) {
		return
	}
	maps.DeleteFunc(d, func(_ chain.ValidatorID, path pathState) bool { return now > path.lostAt+pathLifetime })
	path := d[sent.to]
	if path.lossCount, path.lostSize, path.lostAt = path.lossCount+1, size, now; path.lossCount == lossesPerReduction {
		path.sizeLimit, path.lossCount, path.lostStamp = max(size/2, minSizeLimit), 0, sent.stamp
	}
	d[sent.to] = path
}

// noteDelivery records that the datagram sent was acknowledged in time. The first such datagram after a
// reduction restores the full size, since the peer may only have been unreachable.
func (d datagramLimits) noteDelivery(now time.Duration, sent packet) {
	path, isKnown := d[sent.to]
	if !isKnown {
		return
	}
	if len(sent.entries) >= path.lostSize {
		path.lossCount = 0
	}
	if path.sizeLimit != 0 && now >= path.retryAt {
		path.sizeLimit, path.lossCount, path.retryAt = 0, 0, now+sizeRetryInterval
	}
	d[sent.to] = path
}

// noteLateAck lifts a limit that the datagram with this stamp caused, since that was late and not lost.
func (d datagramLimits) noteLateAck(stamp uint64) {
	maps.DeleteFunc(d, func(_ chain.ValidatorID, path pathState) bool { return path.sizeLimit != 0 && path.lostStamp == stamp })
}
