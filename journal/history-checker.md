# The history checker

## The problem

`audit` must say whether P1 to P5 held, for 2,000 nodes, chains of 50 million transfers and hours of
churn. A checker that shares the validator's logic shares its bugs, so it was written from the promises,
without reading the engine, the consensus rule, the ledger or execution. It must also not raise false
alarms, because its exit status gates scripts. All three of its bugs that real runs exposed concerned
what it believed about the nodes, not what it computed about the chain.

All figures are from one 32-core AMD EPYC virtual machine that other work kept at a load average of
20 to 660. They show that the checks work. They are not latency results for the network.

## Decisions

Only the chosen options were built, except where a table gives numbers for both.

**One reference chain, not one download a node.** Reading every node's blocks costs nodes x heights. A
block ID covers its ancestors, so the audit reads one chain and compares each node's last ID with it.
Over 2,000 fake nodes that takes 0.25 to 0.29 s. A general linearizability checker was not needed: the
chain already gives the order of operations, so nothing has to be searched.

**The disk as a second source.** A forked node may refuse to serve, or be stopped. Its status still names
its last block, and otherwise the audit reads that from its data directory. A fork that is longer than
the live chain has no block to compare with. It fails if the serving nodes accept new blocks for 10 s and
are still below it.

**A model of bounds.** The first plan was two models: exact from genesis, and one seeded from a read of
the state where history is pruned. But a million balances come in pages at different heights, and a read
of today's state says nothing exact about yesterday's outcomes. Instead each balance is an interval. From
genesis it is a point. After a gap it is [0, supply], each outcome narrows it, and a later read must fall
inside. One code path serves both, and a property test flips one outcome of a random history and requires
that it is caught either way.

**Evidence on disk, judged at the end.** A command writes its fault event after the fault, so an online
check of P3 or P4 would judge answers against faults it has not heard of. Decisions, reads and probes go
to temporary files, and are judged once against the complete events.

**Uncertainty exempts.** An event has a begin and an end time. P3 takes each fault at its longest and P4
at its shortest. The roster is bounded from both sides, since evictions are not events.

**Probes.** Without a results file, `--follow` had no evidence for P1 and P3. It now sends transfers of
amount 0. Their nonces count down from far above `next_nonce`: counting up would collide with a replay
that starts later and reads `next_nonce`.

## Can it fail?

Package tests give each check a misbehaving fake node. Two bugs were also planted in a copy of the real
node, in networks of five:

| Planted bug | Result |
| --- | --- |
| The node ignores its partition | P4 fails: "accepted height 14 on a side of 2 nodes without a quorum, and height 6 holds a transfer sent after the cut" |
| The node serves reads before catching up | P5 fails; see below |

The first attempt at the second bug removed one of three gates on reads, and the audit rightly passed.
The wrong guess was that polling was too slow. Faster retries changed nothing until all three were removed.
Then they did help, because the stale window lasts only tens of milliseconds:

| Retry of a refused read | Restarts caught of 10, loopback | With 30 to 70 ms between sites |
| --- | --- | --- |
| A tenth of the poll interval, about 25 ms | 8 | 9 |
| 500 a second, shared by the refusing nodes (chosen) | 10 | 10 |

Answering before the fsync was not planted: SIGKILL does not lose unsynced writes.

## Its own bugs

1. **A deleted node's port.** Ten minutes into a churn run, P5 failed: "n95 served a read at height 0 after
   one at height 4526". The node had been drained three minutes earlier. `churn` deletes a drained node's
   record, the audit waited for the state `drained` and kept polling, and an unrelated process took the
   port. It now forgets a node that leaves the list, and reads nothing from an address whose status names
   another node.
2. **Too lenient after restarts.** `fault start` does not wait for a node to serve, so the audit counted it
   as down for 30 s. Under frequent faults P3 covered 16,679 and 11,827 of about 68,000 transfers. Counting
   a node as up from its first answer raised that to 36,855 and 36,147 on the same fault schedules.
3. **Too strict after evictions.** That change then failed P3 (2.3 s) when two of ten nodes were killed. The
   chain showed that a third had been evicted and had not rejoined, although it served reads: 7 of 9 is under
   80%. A node that may have been evicted now gets 30 s, and a wiped one is not trusted on its first answer.
   With a 10 s eviction timeout this gives back the gain of item 2 (11,161 covered, without `--follow`).
   With the default 60 s it rarely applies. Reading the roster from the blocks would be exact, and is not done.
4. **Too lenient after item 3.** See the review below.
5. **Too strict after a power loss.** A node that its agent restarted counted as up while it replayed its log
   ([scale-runs.md](scale-runs.md)). It now counts from its `first_served_at_unix_ms`, capped at 30 s. Such a node
   still counts as down from the last recorded start, so P3 does not cover the time before a loss of all power.

## Independent review of item 3

The old check was wrong: P3 counts the roster, and it counted an evicted node as an up member. But the
replacement could hide a violation, in two ways. Both were changed, with tests.

- It counted a returning node as a member that is down, which is true of no possible roster: the node is an up
  member, or no member. After two of five nodes resumed from a long pause, 100% of the roster was up, and P3 was
  exempt for 30 s. A test even expected that. Such a node now counts in neither the numerator nor the denominator,
  so the 7 of 9 of item 3 stays exempt.
- A wiped node counted as down for 30 s, even when `--follow` saw it vote. That is right only until its join
  retires the old key. It now counts as up from the first status in which it votes and serves.

The audit still exempts some periods in which 80% of the true roster was up: up to 30 s after a rejoin that it
did not observe, and while evicted nodes stay down. It exempted the second before item 3 too. Closing these needs the
roster from the blocks. The runs below were not repeated after this review.

## Independent review of item 5

The end of the outage is right, and no more lenient than for a launcher's start. Both count a node as up once it serves, and after
30 s at the latest. The node's own `first_served_at_unix_ms` is never later than the first read that the audit could see. Under both
rules a restart that hangs is hidden for at most 33 s: the 30 s, and the 3 s for recovery.

The beginning was too lenient, as it was before item 5. A killed node counts as down from the kill, but a node that its agent restarted
counted as down from the last recorded start, even if `--follow` had polled it for an hour since. One power loss so exempted every
earlier transfer, and P3 could pass on the later ones alone. The outage now begins at the last status of the previous process, for
each process that the audit saw. Without `--follow` the audit sees only the last process, cannot tell how many came before it, and
still exempts that time. So "P3 passes" after a power loss, without `--follow`, says nothing about the time before the loss.

## Runs

| Run | Result |
| --- | --- |
| 12 validators, 5,000/s for 60 s, 1,000,000 accounts | Pass, in 8.0, 6.1 and 5.9 s and at most 193 MiB |
| Four runs of 4 minutes: 10 validators, 300/s, random kills, pauses, wipes and partitions | P1, P2, P4 and P5 pass in all: 40 sides without a quorum, 91 first reads after a start. P3 passes in three. In the fourth it fails: 644 transfers after the fix of item 3, the slowest 2,759 ms, the first of them at a load average of about 500. |
| 30 minutes of churn (1,417 actions, 367 nodes in all), 1,000/s, before the fixes of items 2 and 3 | P1 (1,797,320 answers), P2 and P5 (1,064 first reads) pass. P3 fails: 246 of 1,656,445 transfers, the slowest 2,428 ms, all in the two minutes in which the load average was 450 to 660. Memory stayed between 125 and 135 MiB. |

The failures of P3 coincide with a starved machine, but were not repeated on a quiet one. Two other
observations about the network are unexplained. The evicted node of item 3 served from height 990, and its
join entered the chain only at height 1187, about 20 s later. And in one run of six fresh validators with
`--proposers 3` and no fault, three transfers took 2.0 to 2.3 s; 30 more such runs had none over 1,406 ms.

## Who counts as up

For a transfer that is late or pending, the audit looks at the 2 s from its scheduled time.

| In that time | The transfer is |
| --- | --- |
| 80% of the roster was certainly up and connected | A violation |
| Fewer were, because of a recorded or observed fault | Exempt. It is unexplained if it still waits after the network has been back for 30 s plus the time that it had waited before. One that is answered at most 2 s after an older transfer of the same fault gets the limit of that fault's oldest one, since a client sends its backlog in nonce order. That requires that, within its own limit, as many of the fault's transfers were answered as were sent from it on |
| Either may be true | Unexplained, so the exit status is 3 |

| A node that | Is known to be down | May be down or up |
| --- | --- | --- |
| A command paused, stopped, slowed down or cut off | From the beginning of that command's action to the end of the one that undid it | |
| A command started | Until it first serves, if the node, the command or `--follow` tells that time, and otherwise for 3 s | Until its first answer. After 30 s it counts as up |
| Is wiped | As after a start, but it must be seen voting | |
| Died, or was started again by its agent | From its last status during `--follow`, until the next process serves | Without `--follow`, from its last recorded start |
| Got SIGSTOP for over 1 s | For the suspensions that it reports: the last 17, or with `--follow` each one | Before the oldest of 17 |
| Another operator resumed, started or healed | | From the fault's event until its next answer, or until its host reports no link fault |
| Runs while releases disagree on a block | | Throughout a stall that a node reported. If over a fifth of the roster rejected a block and over a fifth did not, also since the first rejection that those nodes no longer list |
| Missed a status request, and kept its process | | Between its two answers |
| Has been absent for the eviction timeout, or a block evicted it earlier. Where no block was replayed: absent for 3 s | | It may be outside the roster, until 30 s after its return |
| A replayed block evicted, another operator drained, or no block has admitted yet | | It may be outside the roster, until its join takes effect |

A command that stops, kills, wipes, drains or pauses a node first logs its start and its suspensions, so a restart keeps that evidence. A hung node cannot report them.

The log lacks the creation of a node that was started by hand, by another operator or before an `attach`. Such a node is a member as the genesis, the roster
changes in the replayed blocks and the present roster say. It may be a member or not until a change applies, and may be down or up before its first process that the audit saw.
Nothing is known about the time before both the log's first line and the start of `--follow`.

Without the `sent_unix_ms` column, a late transfer fails P3 if 80% were always up, and is otherwise
unexplained. Without `kind`, a transfer counts as conflict-free unless the file shows a rival for its
nonce, or an overdraft of its sender. Without `abandoned_unix_ms`, a pending row is a violation only if the file shows a send or an answer at least 2 s after it.

## Following

Each node is polled every 250 ms, or less often to keep to 200 polls a second in all. Nodes that serve
no reads share 500 retries a second, so the audit sees one of a restarted node's first reads. The first
violation of P2, or of the order of reads, is printed at once; the other checks run at the end.

A probe is a transfer of amount 0 from the highest account that belongs to no client or named customer, to itself. It moves no money. It raises that
account's `next_nonce` by about 2^32, which keeps probes apart from other nonces, and leaves a gap in them. A probe without an answer goes to another node every 250 ms.

Evidence that grows with time goes to unlinked files in `TMPDIR`. Memory holds the model ledger, the events, at most
2 million block IDs, and at the end an index of about 2 million decisions at a time.

## Cost

Measured on a 32-core AMD EPYC virtual machine that other work kept fully loaded.

| Command | Network | Result |
| --- | --- | --- |
| `audit --results`, as above | 12 validators, 1,000,000 accounts, 300,000 rows | 5.9 to 8.0 s, 193 MiB (3 runs) |
| `go test ./internal/verify/audit -bench 2000` | 2,000 fake nodes in one process, one block | 0.58 to 0.60 s on three cores (2 runs) |
| `audit --results` | 3 validators, one account with 16,384 gaps, the most allowed | 0.42 s on three cores |
| `audit --follow --results` | 30 minutes of `churn` on about 12 validators (367 in all), 1,000,000 accounts, 1,000 transfers/s | 125 to 135 MiB while following, 186 MiB at the start; verdict 21 s after SIGINT |
