# Access changes only on purpose

## The problem

In release 4 each owner's directory merged its own copy of the policy with the hosts', by taking the highest version whole and adding the grants. Nothing checked the
result, and a host changed only when an owner's command reached it. Testers, which were models, found over a dozen sequences that switched TLS off, kept a revoked
holder's access, or locked the operator out. [The first design](access.md) still describes the roles and the rotation.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where is the policy's one true copy? | Nowhere. Each part merges in its own order: generations by number, TLS by its counter, grants as a union | On the chain: a stopped or deleted network could then change no credential, and the secrets would be in blocks |
| How does a merge know that secrets must be replaced? | A host's revocation marks the generations as exposed | A count of revoked hosts in each generation: every policy of release 4 with a revoked host would have rotated at the next `up` |
| Who stores a TLS switch first? | The hosts | The directory, as for keys: an interrupted switch would wait there for a later `sync`, on a running network |
| A host that missed a change? | Its agent asks three hosts before it starts a node, and one every 5 s. Hosts that got the change also offer it. A host gives out only a signed policy without a rotation in progress, and only to a valid host | Refusing the change while a host is down: one dead host would block a revocation. Gossip between nodes: a new message that release 4 lacks |
| Where is a retired authority trusted? | At the addresses that missed its end | By host ID: a lost host could claim another's |
| The owner's API token? | A grant that derives from the authority's key | Merging after a 401: a stream's request cannot be repeated. A new field: nodes of release 4 would ignore it |
| Nodes that keep an earlier credential's path? | The revocation waits for a rolling restart | Following the agent's path: running nodes of release 4 cannot, so the guard is needed anyway |

## What failed

The first merge let a retired authority only restrict access. `TestAccessSeeds` refuted that in 3 of 40 seeds: after `down --delete` and a rotation, an outdated
directory turned TLS back on, and it would have dropped another directory's clients. A rotation that has reached no host now starts from the hosts' policy.
One of 24 seeds showed that such a rotation could also reuse a generation's number, and 1 of 100 that the wrong authority judged the policy.

## What the seeds check

`TestAccessSeeds` draws revocations of clients, operators, viewers and hosts, rotations, switches of TLS and restores, by two owners and an issued operator. Beside each, a host is
off, full or booted with an earlier policy, or the command is cut off, killed or crashed. Each of these planted bugs fails it:

| Planted bug | Seeds that fail |
| --- | --- |
| An agent ignores revoked names | 2 of 4 |
| A host's revocation keeps the secrets | 3 of 4 |
| A command exits with 0 although a host lacks the change | 1 of 4 |
| The owner does not trust a retired authority at an outdated host | 4 of 6 |
| A rotation ends with TLS off | 4 of 4 |

## Costs

On six validators of both releases, with agents of both, three shared cores and 300 transfers/s, the slowest transfer took 229 ms during a host's revocation and
233 ms during a rotation, in one run each. A later run on two cores had 197 ms and 196 ms, and 191 ms and 96 ms once all were upgraded. Release 4's own `credential` commands drop the policy's new fields, so one may fail once and ask to be run again.

The memory of account changes is still not counted. At the default limits clients can make 6.4 million changes, or over 1.1 GB on each validator, so counting the
worst case would refuse four validators on a host of 4 GB. A bound needs a new consensus limit, or the key table on disk.

A backup of release 4 has no trace of the TLS setting: its manifest, genesis and blocks hold no URL and no credential. Assuming TLS would cut off the clients of every
restored plain network, and demanding the flag would fail release 4's documented `restore`. So `restore` takes the setting from a later backup at the location, if there is one.
