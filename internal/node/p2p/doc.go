// Package p2p connects the validators of one network. It authenticates peers, maps each
// ValidatorID to an address, and offers three services on one port number:
//
//   - Datagrams (UDP) may be lost, duplicated or reordered.
//   - Messages (TLS) may be lost or reordered when a stream is replaced or a queue overflows.
//   - Calls (TLS) are requests with a response, on streams that carry no messages.
//
// Whatever reaches a handler was sent to this ValidatorID by a holder of a host credential
// with the same genesis hash. Peers are trusted to state their own ID. No behavior depends on a
// correct wall clock. All methods of Network are safe for concurrent use.
//
// Formats, with sizes in bytes; integers are big-endian and strings have a one-byte length:
//
//	datagram  version(1) kind(1) sender(8) receiver(8) side(8) recordVersion(8) siteTag(4) addressTag(4) body mac(12)
//	  kind 1  payload
//	  kind 2  sentAt(8) digest(512) record...     gossip request
//	  kind 3  sentAt(8) wallClock(8) record...    gossip reply
//	  kind 4  record...                           continuation of a reply
//	record    ageMs(4) recordVersion(8) id(8) name site address apiURL release machine(8) build(8) archive(1)
//
//	stream    frame...                            the first frame in each direction is a hello
//	frame     length(4) side(8) body
//	  hello     version(1) genesisHash(32) purpose(1) receiver(8) record
//	  message   sentAtUnixMicroseconds(8) payload
//	  request   timeoutMs(4) method payload
//	  response  status(1) payload                 status 1 (failed) or 2 (busy): the payload is a message
//
// Later versions keep a datagram's fields up to receiver and a hello's up to genesisHash, and answer
// any hello with their own, so that a node can name the version of a peer that it cannot talk to.
//
// No datagram exceeds 1,438 bytes with its IPv6 header, so an MTU of 1,500 fragments none. Its mac is an HMAC-SHA-256
// of the header and the body, under a key that derives from the hosts' secret and the genesis hash. Datagrams are not
// encrypted. A recorded one that is sent again is a duplicate for the engine, and changes no route.
//
// Each node publishes one record. Of two records with the same name the higher version wins, so a new address or key
// replaces the old one. A node that hears of a higher version under its own name publishes one above that.
//
// The counters whose names do not explain them are:
//
//	datagrams_unsent           too long, or refused by the kernel
//	datagrams_unroutable       for a peer whose address is not known yet
//	datagrams_unauthenticated  sent with another credential or genesis
//	datagrams_misaddressed     meant for another ID, usually an earlier key at this address
//	datagrams_overflowed       dropped because the emulation of a distant site held too many
//	partition_drops            dropped by an emulated partition
//	link_fault_drops           dropped by an emulated slow link, or by a one-way or partial cut
//	handshakes_evicted         unauthenticated connections that were closed to make room
package p2p

// ProtocolVersion is the first byte of every datagram and of every hello. It also covers the
// payloads of the engine and of state sync. Nodes with different versions exchange nothing.
const ProtocolVersion = 3
