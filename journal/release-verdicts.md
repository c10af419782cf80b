# What a rehearsal must do to deserve its verdict

## The problem

Release 1's rolling upgrade passed a release with no signature check, one that rejected a transfer of the exact balance, one whose snapshots
halted the chain, and four more planted bugs. It failed a correct release that added a fee. There were three causes:

- The load was all valid and far from every boundary, so most of the ledger and the API never ran.
- The timeline ended before the first snapshot, and added no node.
- A validator network repairs one node's faults. A broken disk or download costs time, and no client sees it.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where do boundary cases come from? | The load generator; a step; a loop beside the load | The loop. One suite then serves `check` and `run`, the chain has boundary cases while two releases vote, and every new process is asked for old answers. The generator stays a measuring tool, with exact expectations for its own accounts |
| Whose accounts do the checks use? | Spare ones; 16 more, created for them | `run` creates them, because a trace may use every account. `check` leases spare ones |
| What if a node restarts during a check? | Pause the checks during steps; discard the attempt | Discard it, and use up its nonces through other nodes. A node fails for silence only if one process served and accepted blocks throughout three attempts |
| How long is each step? | Fixed waits; conditions | Conditions with timeouts. A wait long enough for a slow machine made no check, and a timeout names the bug |
| How is an exercise seen? | New counters; the status and five log messages | The status and the logs, which also gave "no node logs an error". A test fails if a message changes |
| Is a missing exercise a failure? | Always; never; under `require` | Under `require`. A fallback can hide a broken feature completely, but most scenarios have no reason to sync a node |
| Does a certain failure end the run? | No; yes | Yes. One planted bug was found after 33 s and reported after 241 s. It now takes 40 s |

## Planted bugs

The author of the checks planted 12 bugs in storage, state sync and membership, and the upgrade failed 8. The misses:

| Bug | Why it passed | Change |
| --- | --- | --- |
| A join applies one block late | All roster changes came after the last old node had gone, and the candidates agreed with each other | A join, an eviction and a drain while both releases vote |
| A join keeps the node's old key | The eviction removed that key 8 s later | The roster must be right within 3 s of a resync |
| Eviction after a quarter of the timeout | The step only waited for the eviction | A roster may shrink only after a long enough absence |
| An archive backfills like any node | A non-archive fetches 64 MiB, which is the whole chain here | None. It is still missed |

The eviction check was wrong twice. It first failed a correct release, because a node that was killed before any sample saw it vote had no
absence. It then missed the bug again, because a drain 30 s earlier excused everything. The window is now 15 s.

A model that had not seen the checks planted 25 bugs, and the upgrade failed 21, of which 20 within three minutes. The misses:

| Bug | Change |
| --- | --- |
| No account can borrow a fifth gap | The check `borrowed_gaps` |
| A node refuses the last chunk of the genesis accounts | The step `new_machine`. On one machine all nodes share those files |
| A join keeps the node's old key | As above; it had been planted in an earlier version |
| `/v1/roster` lists departed validators | The check `roster` |

With those changes it failed all 10 of a second, new set, each within 90 s. Twenty rehearsals of an unchanged release, three at a time on
three cores, all passed in 101 to 109 s. Both scores are from before consensus changed to one step of evidence. Twenty more unchanged rehearsals after
that change all passed too, in 91 to 110 s.

## What it still cannot see

- Signature checks on the path between peers, which only a faulty peer exercises.
- A missing fsync, since SIGKILL keeps the page cache.
- Anything that needs more than about 100 s, 4 MiB of history or eight nodes, such as the log's checkpoints and sampled evidence.

## Comparing

`compare` knew six settings, and passed runs that differed in any other. A run now records every setting of its network, load, steps and
limits as text, and any difference gives exit status 3. Runs of release 1 lack that record. Guessing from their phase names would have kept
the old bug for `proposers` and for traces, so they are shown and not judged.

## The rules in detail, at `f21ef4da`

### The checks

| Check | Sends |
| --- | --- |
| `account_changes` | An opening and its retry, a key replacement, and transfers with the old and the new key |
| `exact_balance` | The balance plus 1, the balance, and then 1 and 0 from the empty account |
| `amounts` | 0, 1, and the amounts around each power of two that the balance covers |
| `self_transfer`, `overdraft`, `double_spend` | Transfers to the sender; amounts up to 2^64-1, and a rival for their nonces; two transfers of over half the balance |
| `retry`, `nonce_conflict` | One transfer several times, also within a batch; transfers that share a nonce, and look-ups of the losers |
| `reference` | Transfers that differ only in their reference, their look-ups and their blocks |
| `nonce_order` | Nonces that open the four guaranteed gaps, and then fill them from both ends |
| `borrowed_gaps` | Nonces that open 32 gaps. It also fails if thousands of other accounts have borrowed all that they can |
| `bad_signature`, `bad_signature_in_batch` | Fourteen kinds of wrong signature, alone and in a stream, before and after the genuine transfer; one at each of five indexes of a batch |
| `malformed_transfer`, `malformed_request`, `unknown_account` | Invalid and ambiguous JSON, overflows, wrong paths and parameters, and the first index past the accounts |
| `request_limits` | A batch, a body and a page at their limits, and one past them |
| `account_reads`, `min_height`, `blocks`, `node_information`, `roster` | Each read, compared with the transfers just made, the genesis and the status |
| `position` | Reads, a block stream and a submission with an answer's position, and with that of another chain; unknown and empty parameters |
| `transfer_stream` | Valid, invalid, blank and repeated lines |
| `history` | Look-ups, repetitions, rivals and the blocks of transfers that other nodes answered earlier, three old blocks, and a nonce in a gap that stays open from node to node |

In a rehearsal, `history` therefore asks each new process for answers from before its restart, snapshot or state sync.

### Limits

- A check that moves money is skipped if its accounts have less than 16, or under a rule version above 2, whose ledger this
  program does not know. The checks of signatures, nonces and input still run.
- `history` is unchecked, and does not fail, if it gets no answer while an archive node is down or has a link fault. If no archive node stores every block, that also applies to any other node, and to a backfill.
- A check is unchecked if it fails after another client has paid from its accounts to a third one, or has changed a balance that it compares. That payment stays where it went.
- They never call `POST /v1/drain` or `POST /v1/archives`, because a node that failed that check would change the network.
- The checks cannot reach what only a faulty peer would send, such as a block with a bad signature, or what only a power cut shows. The
  simulator covers those.
