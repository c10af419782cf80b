# Roles, rotation, API tokens and pushed releases

## The problem

Releases 1 to 3 had one file for hosts and operators, and discarded its authority's key. Any host could wipe any other, a person who attached to read
`status` could spend, and changing the file took an outage. Checking the agents' calls was not enough: the tokens of `POST /v1/drain` and `POST /v1/archives`
were HMACs under the datagram secret, which every host has. They are now an operator's signature and certificate.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| One certificate for each host? | Optional. `credential.pem` stays shared, and loses only its power over agents | Required ones add a step for each host. Enrolment with the shared file is no safer than that file |
| Does a rotation replace the authority? | Yes. The likeliest leak is `operator.json`, which has its key, and the migration needs a new one anyway. So the migration is just a rotation | A minimum serial under one authority is simpler, and repairs neither |
| How do nodes change secrets? | Three policy versions: accept both, send with the new, drop the old. The command waits for the nodes' reports between them | A rolling restart takes minutes on 2,000 nodes. Two versions lose datagrams from whoever switches first |
| How does a node learn of it? | It reads its files every second | SIGHUP misses nodes that were started by hand, and needs a second step after the write, which a crash can lose |
| Where does an agent store it? | In its own directory | The installed file is read-only under the systemd unit, and several agents may share it |
| A host that is down? | The rotation ends without it if 80% of the nodes serve. The owner keeps old authorities until every host has confirmed | Waiting never ends in a large fleet. Letting the host fetch the update from its peers would also serve whoever has the leaked file |
| Two owner directories? | Each merges the hosts' signed policies first. A host refuses an update that drops a revocation | "The highest version wins" silently loses one of two concurrent revocations |
| Open streams with a refused certificate? | Closed one by one over 4 s | All at once puts every handshake of the network into one block. That was reasoned, not measured |
| API certificates? | Each node signs its own with an API authority that hosts hold, for the address that it advertises | The owner does not know addresses when it writes the shared file. Hosts can impersonate each other's API, as they can each other's votes |
| Clients after a rotation? | The old API authority cross-signs the new one, and tokens are stored as hashes, so neither changes | Replacing them is an outage for every customer |
| Is API TLS a node's setting? | It is in the policy, so a node that was started by hand cannot forget it | |

One guess was wrong. The check that keeps a locked-out directory from taking over the hosts that missed a rotation first covered only the beginning of one.
Two concurrent rotations showed that the loser keeps an unfinished rotation, which `--force` would have completed. The check now precedes every change.

## Costs

A peer handshake still verifies one certificate and one signature on each side. The role and the revocation are a map look-up on the verified chain.
`BenchmarkPeerHandshake`, both ends on one Xeon core, three runs: 564 to 579 µs with the old certificate and checks, 574 to 590 µs with roles, and 566 to 572 µs with
roles during a rotation. The difference is within the spread. A datagram costs a second MAC only during a rotation, from a peer that is one version apart, or if it is forged.

docs/access.md has the latencies during rotations. An earlier run with 60 validators is left out, because a port conflict had left the host that it killed without nodes. Its slowest transfer, during the revocation, took 286 ms. Nothing was measured on real machines, where the 4 s of reconnections matter most.

## Pushing a release

The signature covers the name and the SHA-256, and is checked before the first byte is read. The binary travels through the tree that already spreads the accounts file:
two uploads, and then each holder serves two hosts at a time, so the holders triple in each round and 150 hosts take five rounds. A round sends two copies over one link.
For 52 MB that is 0.84 s at 1 Gbit/s, so the roofline is 840 Mbit over the operator's uplink, plus 3.4 s. Uploading to each host would take 63 s at 1 Gbit/s.

On loopback, with all agents on three cores and their directories in memory, 150 agents took 6.7 to 6.9 s for 34.7 MB, and 100 agents 6.2 to 7.1 s for 52.4 MB, in three runs each.
Both are about 0.8 GB/s. 150 copies of the larger binary did not fit in the memory at hand.
Later, the 52.9 MB release binary reached 150 agents on three cores and one disk in 14.7, 14.4 and 14.6 s.

## nginx

`X-Accel-Buffering: no` on every line-delimited response is enough for streams that only read. Through nginx 1.31.1 with nothing but `proxy_pass`, a transfer's line
was read 0 to 3 ms after `snownet transfer` returned, with and without TLS to the node. The transfer stream cannot work there: nginx reads the whole request body before it
connects, so no header of the node's can matter. A `Pool` then [sends finite requests](pool-behind-a-proxy.md).

## The release archive

Its README and manual link to source files, tests and this journal. Rewriting the links needs a public URL, which the project lacks. The archive now has every
file of the repository, which also lets a Go module use the SDK from it.

## The figures in detail, at `f21ef4da`

### Measurements

[scripts/measure_access.py](../scripts/measure_access.py) produces these on loopback, on Intel Xeon cores. See also the [design](access.md).

| `rotation`: 6 hosts, 8 cores, 5,000 transfers/s | Command | Slowest transfer: 24 validators with `--api-tls`, worse of two runs | `--node-count 60`, one run |
| --- | --- | --- | --- |
| No change | | 112 ms | 142 ms |
| `rotate` | 3.7 s | 116 ms | 151 ms |
| `rotate`, killed three times | 2.2 s | 112 ms | 143 ms |
| `rotate` with a dead host, then `up` | 3.5 s | 167 ms | 285 ms |
| `revoke` of a running host | 3.5 s | 169 ms | 227 ms |
