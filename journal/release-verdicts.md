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
