# Protecting the peer ports, and explaining silence

## Resent datagrams

Any authenticated datagram made its source the route to its sender. Four recorded ones, sent again from another socket, redirected polls.

| Option | Why not |
| --- | --- |
| A sequence number for each sender | A datagram recorded on its way to another node is newer than anything that a restarted receiver has seen |
| A challenge to each new source | A round trip before the first reply, and state for each challenge |
| The published address in each header | 18 more bytes, which takes a datagram past 1,392 bytes, the most that a WireGuard tunnel carries over IPv4 |
| A 4-byte keyed hash of the published address, paid for by a 12-byte MAC | Chosen |

The hash is computed only when a datagram has a newer record version than the route, so the steady cost is one comparison. A gossip reply
goes to the address in the requester's record, which also ends its use as a reflector. A machine whose source address differs from its published one
now waits for gossip before its first answer. With the four datagrams resent 1,920 times a second, none was misrouted, and the slowest transfer took 142 ms against 141 ms in the control.

## Idle connections

256 idle connections held every handshake slot for 5 s each. Evicting the oldest at once would fix that, but a burst of real
peers at a busy node would then evict each other before any finished. So only a connection that has had a grace period is evicted, and others wait in the kernel.
The period is 50 ms for one that has sent nothing, which is checked in the socket and not by its goroutine, since that may not have run yet.
With 800 idle connections on each node, `add` took 4.3 s against 4.2 s without them. A source that sends one byte on each of 800 connections is estimated to delay a handshake by about 2 s; that was not measured.

## Silence

A wrong credential, genesis or protocol version all look the same over UDP: nothing comes back. Counting rejected datagrams helps only the
side that receives them, and a new node among old ones receives none. An isolated node therefore probes one peer over TLS, where each cause fails differently.
Release 1 answers only a hello of version 1, so the probe has that version, and later releases answer any.

The first attempt failed its own test for a wrong genesis. The answer copied the purpose field from a hello that it had not parsed, and the prober rejected it.
