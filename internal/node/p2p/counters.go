package p2p

import "sync/atomic"

type counter int

const (
	datagramsSent counter = iota
	datagramsReceived
	datagramBytesSent
	datagramBytesReceived
	datagramsUnsent
	datagramsUnroutable
	datagramsMalformed
	datagramsUnauthenticated
	datagramsMisaddressed
	datagramsOverflowed
	gossipPacketsSent
	partitionDrops
	linkFaultDrops
	messagesSent
	messagesReceived
	messagesDropped
	streamBytesSent
	streamBytesReceived
	streamsOpened
	streamsRefused
	streamsEvicted
	handshakesEvicted
	dialFailures
	callsMade
	callsFailed
	callsServed
	callsRefused
	counterCount
)

var counterNames = [counterCount]string{
	datagramsSent:            "datagrams_sent",
	datagramsReceived:        "datagrams_received",
	datagramBytesSent:        "datagram_bytes_sent",
	datagramBytesReceived:    "datagram_bytes_received",
	datagramsUnsent:          "datagrams_unsent",
	datagramsUnroutable:      "datagrams_unroutable",
	datagramsMalformed:       "datagrams_malformed",
	datagramsUnauthenticated: "datagrams_unauthenticated",
	datagramsMisaddressed:    "datagrams_misaddressed",
	datagramsOverflowed:      "datagrams_overflowed",
	gossipPacketsSent:        "gossip_packets_sent",
	partitionDrops:           "partition_drops",
	linkFaultDrops:           "link_fault_drops",
	messagesSent:             "messages_sent",
	messagesReceived:         "messages_received",
	messagesDropped:          "messages_dropped",
	streamBytesSent:          "stream_bytes_sent",
	streamBytesReceived:      "stream_bytes_received",
	streamsOpened:            "streams_opened",
	streamsRefused:           "streams_refused",
	streamsEvicted:           "streams_evicted",
	handshakesEvicted:        "handshakes_evicted",
	dialFailures:             "dial_failures",
	callsMade:                "calls_made",
	callsFailed:              "calls_failed",
	callsServed:              "calls_served",
	callsRefused:             "calls_refused",
}

type counterSet [counterCount]atomic.Uint64

func (s *counterSet) add(which counter, amount int) { s[which].Add(uint64(amount)) }

// GetCounters returns every counter by its snake_case name. Counters only grow, and
// the package comment explains them.
func (n *Network) GetCounters() map[string]uint64 {
	values := make(map[string]uint64, counterCount)
	for which, name := range counterNames {
		values[name] = n.counters[which].Load()
	}
	return values
}
