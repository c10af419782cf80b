# Peer transport: datagram cost and address gossip

All figures are from one 32-core AMD EPYC virtual machine, on loopback, while other builds and tests were
running on it (load average 3 to 34). Compare only figures within one table: the same binary cost 81 µs a
datagram in one run and 115 µs a few minutes later.

## What a datagram costs

A validator sends and receives about 800 datagrams a second, and 300 validators should share one machine.
`BenchmarkPacedPolls` (two nodes in one process, `GOMAXPROCS=2`, 400 queries a second, first socket design):

| Queries sent together | CPU per datagram | With a 50 ms emulated round trip | Round trip measured |
| --- | --- | --- | --- |
| 1 | 119 µs | 154 µs | 50.30 ms |
| 4 | 61 µs | 89 µs | 50.33 ms |
| 20 | 29 µs | 38 µs | 50.58 ms |

The MAC is 2.7 µs of that for both ends. So HMAC-SHA-256 stayed, and AES-GMAC, which would need a nonce
scheme across restarts, was not built. The rest follows the number of wake-ups.

The next tables come from a temporary harness: 60 processes with `GOMAXPROCS=2`, each sending 400 queries of
600 bytes a second to random peers, two at a time, and answering every query. Emulation was three sites, 50 ms
apart. Figures are process CPU in µs per datagram received, from alternating runs.

### Wrong guess: the wake-ups come from EPOLLOUT

Go registers each socket for writability too, so a send can wake the thread in `epoll_wait`. We moved the
socket behind a private epoll instance that reports only readability.

| | Go's poller | Private epoll instance |
| --- | --- | --- |
| No emulation | 80.9, 83.5, 81.8 | 81.5, 81.4, 81.6 |
| Emulation | 132.9, 198.0, 148.7 | 175.3, 160.3, 138.7 |

Voluntary context switches fell from 1.67 to 1.53 a datagram, and CPU time did not. By itself this gains nothing.

### Reading at intervals

After a batch, sleep and let the next one collect. This needs the private epoll instance, disarmed during the
sleep, because Go's poller wakes a thread for each arrival even when no goroutine waits.

| | Read at once (Go's poller) | 2 ms | 4 ms |
| --- | --- | --- | --- |
| No emulation | 114.8, 116.8, 105.4 | 127.6, 99.9, 105.7 | 112.7, 89.8, 91.8 |
| Emulation | 177.8, 171.4, 156.5 | 128.4, 156.5, 136.1 | 94.6, 120.7, 100.0 |

We expected 2 ms to save about 40%. Without emulation it saved nothing and raised context switches from 1.5 to
1.9 a datagram, so a Go timer seems to cost more than a socket wake-up. 4 ms saves 13% on average without
emulation and 38% with it, where one read replaces both the arrival's wake-up and the delay timer's. It adds
up to 4 ms to a hop. It is `Config.ReceiveInterval`. It began as off by default; nodes now set it to 5 ms (cpu.md).

Sending more queries together helps less among many peers than between two, since each receiver still wakes
for one datagram: 148, 110 and 105 µs for 1, 4 and 10 (one run each).

### Emulated delay is applied by the receiver

A sender-side delay would lose the packets in flight when a node is paused or killed, and needs the site of a
peer whose record may be unknown. The receiver uses the socket's read deadline as its timer, so no datagram
changes goroutine, and releases whatever is due within 0.5 ms, because Go's timers fire up to 1 ms late.

## Address gossip

Options set aside by reasoning, not measured:

- **A heartbeat for each record.** At about 100 heartbeats a packet and one packet a second, one pass over 2,000
  records takes 20 s and spreading takes minutes. Polls already show who is alive, so records carry only an age.
- **Pulling the whole table over TLS.** A call on a new stream costs 1.9 ms of CPU, and a bootstrap node would
  serve 2,000 of them while it knows almost nobody.
- **A version counter on disk.** A wiped node has none. The clock is a first guess instead, and a node supersedes
  any higher version under its name.

Chosen: a digest of 128 buckets, each the sum of its records' fingerprints. The low byte counts the records. If the
difference of two sums equals one fingerprint, only that record is sent, and otherwise the bucket. Bootstrap
addresses are drawn like any other peer, so their load does not grow with the network.

| 2,000 nodes | Result |
| --- | --- |
| Simulated start (50 ms round trip, 1% loss, two live bootstrap addresses and a dead one) | 3.9 s |
| Simulated move of one node, with a low version and no peer file | 2.8 s |
| Simulated steady state, packets sent plus received | 4.0 a second, 6.7 at the busiest node |
| The same with one restart a second | 20 a second |
| Start on real sockets, all in one process, machine busy | 6.0 s; 276 packets sent on average, 3,910 at most |

Deleting every silent entry would let the sides of a long partition forget each other. So an entry stays while
anything is sent to it, and an isolated node deletes nothing.

## Streams

Review found two faults in the first version. A handler whose caller had gone kept one of the 16 slots for up to a
minute; the server now keeps reading during a call and cancels the handler at end of stream. A peer that
completed TLS and then refused the hello could be dialed in a tight loop; dials are now 100 ms apart.

**Not measured:** the time until blocks flow again after real packet loss ends. The test machine's kernel has no
`tc` drop action. By calculation it is at most about 0.5 s with `TCP_USER_TIMEOUT` at 1 s (the gap between the first
two retransmissions), or 200 ms plus the handshake once the stream is closed.

## A lost wake-up

`TestBurstLongerThanABatchArrivesWithoutAllocation` sometimes hung with the receiver asleep and a datagram sent. The watch on the socket was switched
with `EPOLL_CTL_MOD`, which, as we understand the kernel, wakes nobody if the socket is still on the private instance's ready list. A validator would
have read that datagram only at its next packet or alarm. The socket is now added and removed instead. With 120 copies of the test running at once,
eight repeats each, 25 of 60 timed out before and none of 60 after.

The change was later read against epoll(7), epoll_ctl(2) and timerfd_create(2). Adding and removing the socket costs 2.5 µs a pair, against 1.0 µs for two
`EPOLL_CTL_MOD` (three runs of 200,000, nested in another instance). A pair follows only an empty read, so at most 200 times a second: 0.05% of a core.
Unlike a modification, an addition can fail for lack of kernel memory, and that error was ignored. The receiver now reads again after 1 ms in that case.

## Failures under stress

These showed only with 60 to 100 copies of the tests on 4 to 6 cores.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A call just after `Close` did not return `ErrClosed`, about 1 in 90 | `Close` closes idle streams from other goroutines, so one could still complete the call | `Call` checks first |
| A call across a partition returned `i/o timeout`, 3 in 180 | The dial copies the context's deadline to the socket, which expired before the context's timer | `Call` compares the deadline with the clock |
| The port was taken just after `Close`, 1 in 180 | Probably `Run`'s own `Close`: the second of two returned before the first had released the socket. Another process may have taken the port instead | The second waits |
| One of three nodes reported half of the clock skew for 15 s, 1 in 240 | Not load: gossip favors the peer heard last, which is the one just asked, so a node could keep one clock sample | Peers without a sample are favored. In 5,000 simulated starts, 200 nodes lacked a sample after 10 s before, and none after |

None of the four recurred in the last 180 runs. In one of those, `TestNodesFindEachOtherThroughOneLateBootstrapNode` timed out waiting for a datagram or a
message, at a load average above 100. A message expires after 2 s, which a starved process can exceed, but we did not confirm that: 720 further runs of that test passed.

## A restart of all nodes

After a power loss on 250 machines, 2,000 validators served again after about 9 s. We suspected discovery and handshakes, wrongly. Routes come from the peer
file, and datagrams have no session keys. With 200 validators on one machine, all killed and started again (one run), no datagram was unroutable, no dial failed,
and no call was made; the median node had opened one stream. The last process began 1.46 s after the first, and all served between 1.72 and 2.14 s. We have no
such breakdown at 2,000, so this clears the transport only by its mechanism. The transport's work is beside that path, and competes for the CPU:

| Work at 2,000 validators | Cost for one node | Change |
| --- | --- | --- |
| Loading the peer file | 9 ms | None |
| Writing it after 0.25, 0.75, 1.75, 3.75 and 7.75 s, because every version changes | 9 ms each, with an fsync | A node that loaded a file first writes after 8 s |
| A stream dialed with the file's version was replaced once the new version was heard | 1.9 ms and a dial, for each such stream | The stream takes the version from the hello |
| Gossip | Below | Below |

A cached record entered the digest as soon as its node was heard, although that datagram named a higher version. Every node then had its own mix of old and new
records, all buckets differed, and replies were full of outdated records. Such a record now stays out. Simulated packets sent plus received by the mean node:

| Second after the restart | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | Total |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 193 | 299 | 298 | 298 | 298 | 295 | 99 | 20 | 12 | 1,812 |
| After | 33 | 213 | 289 | 41 | 20 | 11 | 4 | | | 611 |

The simulation spent at most 9 ms of CPU on a node in one of those seconds, so even the old storm would not starve a slow core. Leaving the version out of the
fingerprint would avoid the exchange, but nodes of two releases would then never agree on a digest. It was not built.

## Gossip while the node is polled

A profile of 12 validators on one core, at 1,500 transfers a second and about 400 datagrams a second each way, gave these shares of the
validators' CPU (one run of 10 s, on a busy machine):

| Work | Share |
| --- | --- |
| `sendmmsg` and `recvmmsg` in the kernel | 9.3% |
| Sending and receiving blocks, TLS and the kernel included | 2.9% |
| The datagrams' MAC | 1.7% |
| Arming the timer and the epoll set | 1.3% |
| Gossip, apart from its system calls | 0.3% |

So the package's own code is about a twentieth, and only sending fewer packets helps much. A cheaper MAC needs a nonce in each datagram and could save
1% at most, and keeping a relay's goroutine alive could save 0.3%. Neither was built.

Gossip was the one source of packets in this package. A node that is being polled, and has learned nothing for 10 s, now starts a round every 4 s. In
`BenchmarkGossip` (2,000 simulated nodes, one run each), that cut the packets that a node sends and receives from 4.0 to 0.9 a second. A new address
reached all nodes in 2.1 s against 2.5 s, which is within the noise, because a change spreads by push. A node that is not polled keeps the old rate, or it would count as isolated between two rounds.

## The gossip as built

Once a second, a node sends a 512-byte digest of its records to one peer, which answers with the records
that are missing: while records are being replaced, as in a rolling restart, mostly with those of the last 2 s. For 2 s after a change it does so every 200 ms and includes the change. A node that is being polled slows down to every 4 s once
nothing has changed for 10 s. Each datagram
also carries a keyed hash of its sender's published address. A source address that matches it becomes the route at once, so a reply need not wait for gossip.

In the record of an absent peer, the age is 2^31 ms plus the duration of the absence.

## Measured cost

On a shared 32-core AMD EPYC virtual machine, over loopback.

| Figure | Value | `go test ./internal/node/p2p -run '^$' -bench …` |
| --- | --- | --- |
| Computing and checking the MAC of a full datagram | 2.7 µs, no allocation | `AuthenticateDatagram` |
| A 400 KiB block, both ends | 1.0 ms of CPU | `RelayBlock` |
| A call on a new stream, both ends | 1.9 ms of CPU | `CallOnNewStream` |
| 2,000 simulated nodes (50 ms round trip, 1% loss) all know each other | 3.9 s | `Gossip` |
| All of them know a node's new address | 2.1 s | `Gossip` |
| All of them have each other's new records after a restart of all | 3.7 s, and 570 packets a node | `RestartGossip` |
| Gossip packets a node sends plus receives each second | 0.9 on average and 1.5 at most while it is polled; 20 with a restart every second | `Gossip` |

`PacedPolls` reports the CPU time per datagram at 400 queries a second, which is mostly the cost of waking threads.

## The rules in detail, at `f21ef4da`

### Ports

A node binds its peer address for **both UDP and TCP**, so a firewall must pass both between all
nodes. If either is taken, the node exits and names the port. A killed node can bind it again at once.

A node that listens on `0.0.0.0` needs a host to advertise. It resolves that name itself and publishes
the IP address, and peers send to that address only. A wildcard listener takes its IP version, and all nodes of a network use the same one.

Such a node publishes its address on the route to its peers instead, if the configured one cannot work: a name that the
machine maps to loopback, or an address that the machine has lost. It checks again whenever it hears from no peer.

| Traffic | Transport | Size limit | Delivery |
| --- | --- | --- | --- |
| Polls, other small engine packets, address gossip | UDP | 1,336 bytes, plus 54 of header and MAC | May be lost, duplicated or reordered |
| Blocks, and large batches of transfers | A TLS stream per pair of peers, used in both directions | 4 MiB | May be lost when a stream fails or a queue overflows |
| Snapshots, history, look-ups | Calls on separate TLS streams, one call at a time each | Request 1 MiB, response 16 MiB | A response or an error within 60 s |

No datagram exceeds 1,438 bytes with its IPv6 header, so an MTU of 1,500 fragments none. At that MTU, TCP's slow start delays the first large blocks between sites.
With `cubic`, set `net.ipv4.tcp_slow_start_after_idle=0` on the hosts. See the [measurements](ordinary-mtu.md).

### Finding peers

A node needs one live bootstrap address; the others may be dead or start later. It caches what it learns
in its peer file, and after a restart needs no bootstrap node. A damaged file is ignored. Datagrams need no
handshake, so a restarted node polls its peers at once.

Each node publishes one **record**: ID, name, site, address, API URL, release, machine, build, archive flag and a version.
The **machine** is a hash of the `machine` setting, which an agent sets to its host ID. A validator without it, as in a network without agents, counts as alone on its machine.

Of two records with the same name the higher version wins, so a new address or a new key replaces the old
one. A starting node has a provisional version, which displaces nothing, until it has [checked its name](name-claim.md). It then
takes its version from its clock, or publishes one above the highest under its name, so a wrong clock costs nothing.

Records spread by gossip. With 2,000 nodes, all know a new address within about 2 s.

| A peer has been silent for | Effect |
| --- | --- |
| 1 minute, and it is not in the roster | Its record is no longer gossiped. A node keeps the most recent of these entries, at most as many as the roster has members |
| 5 minutes | Its record is no longer gossiped |
| 10 minutes | It is no longer listed as a source of snapshots or as an endpoint |
| 1 hour, and no poll, block or call was sent to it | Its entry is deleted, unless this node hears from no peer at all |

A validator that was evicted, or a member that has been silent for 5 minutes, is an **absent peer** until it is heard from again. Its entry stays, replies pass
its record on to new nodes, and a few nodes contact it in each round. So it finds the network again even if every node that it knew has left.
Nodes keep the 32 most recent absent peers, for 14 days. Any other needs a live bootstrap address, which `snownet restart` gives it.

Gossip replies carry the peer's wall clock. `clock_skew_ms` in a node's status is its distance from the
median of up to 14 peers and itself, and affects nothing else.

### When peers are silent

A node drops a datagram that it cannot authenticate, without an answer. So a node that hears from no peer opens a stream to one of them
every 2 s, and puts what it finds in its log and in the `warnings` of its status:

| Finding | Remedy |
| --- | --- |
| The peer has another protocol version. The message names both. | `snownet down`, then `snownet up --to-release` |
| The peer has another credential, or another genesis | Give the node the network's files |
| The peer answers over TCP but not over UDP | Open the firewall, or correct the advertised address |
| The node publishes a loopback address, or one of another IP version | Set the host to advertise |
| The name does not resolve, or the connection fails | Correct the bootstrap addresses |

The peer protocol is at version 3, and `snownet version --json` prints it. A node also reports a known peer of another version while it has other peers, once a stream has confirmed that version.

### Limits and timeouts

| Resource | Limit | Beyond it |
| --- | --- | --- |
| Address book | 16,384 entries | An inactive entry is evicted |
| Blocks waiting for one peer | 128, 8 MiB, or 2 s | The oldest is dropped |
| Peers with blocks waiting | 1,024 | Blocks for further peers are dropped |
| Open streams | 1,024, each idle for 2 minutes | The least recently used is closed |
| Inbound handshakes | 256, or a sixteenth of the limit on open files, of 5 s each | A new connection replaces one that has sent nothing for 50 ms, or else the oldest from the busiest address after 1 s. That too is 50 ms while more than four in five handshakes fail |
| Outbound connection attempts | The same number, of 2 s each | A new attempt replaces the oldest one to the address that has the most |
| Calls being served | 16 | A call waits 2 s and is then refused |
| Gossip reply | 512 records; 200 extra packets a second over all replies | The requester gets the rest in later rounds |
| Unacknowledged data (Linux) | 1 s for blocks, 5 s for calls | The stream is closed, and dialed again when needed |

A dial starts a new connection attempt every 200 ms. With the 1 s limit, this keeps a stream out of TCP's
retransmission backoff after a partition. Other systems have only write deadlines. Connections to different peers
share local ports, so the ephemeral port range does not limit the validators on one machine.
