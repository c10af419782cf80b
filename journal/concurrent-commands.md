# Commands that run at the same time

## The problem

Release 1 let several commands run on one directory, but only two drains saw each other. Five reproductions failed on it:

| Commands | Result |
| --- | --- |
| `drain` of an archive whose history had a gap | It compared only the lowest height of the newest range, and removed the only holder of the blocks below the gap |
| Two `restart --resync`, one on each archive | Each counted on the other's copy, and every early block was lost |
| `restart --all --to-release` during churn | It exited 0 with 7 nodes on the old release, because it planned its batches once |
| `fault pause --for 1s` during a pause of 12 s | The short one resumed the node |
| `down` during churn and a timed kill | Nodes started after `down` had exited 0 |

All five are one fault: a command decided from a view that another was changing. Five commands also counted voters in three ways.

## Deciding

`inventory` is a value with pure functions over it: `CanStop`, `CanLeave`, `CanDelete` and `CanRecover`. They work on the height ranges
that nodes report, and a table test covers them without a process. Three details were not obvious:

- Reports are not simultaneous, so a leaver is often a block ahead of every holder. A serving holder therefore counts for all later
  heights, but only if the leaver follows the live chain too. For a stalled leaver the comparison is exact, since it may be the one with the longest chain.
- Equal heights do not mean equal blocks. Before a resync, the node's last block ID is looked up in a serving node's chain.
- When releases disagree and nobody has a quorum, the quorum check refused the rollback that would restore it. Such a network has no quorum to protect.

## Reserving

| Option | Why not, or why |
| --- | --- |
| One lock for a whole command | A rollout takes minutes and churn never ends, so nothing could run beside them |
| One lock for observing and deciding | An observation takes up to 5 s with a dead host, and churn begins up to 50 actions a second |
| Reservations in `network.json` | Each would rewrite and sync a file that lists every node, and would fail on a full disk, where `down` and `drain` are needed most |
| Leases in each host's records | The only option that covers two operators' directories. It needs expiry by a clock, and a second observation for every decision. Used for deletions only; see below |
| **Observe without a lock, then decide and reserve in a small table** | Chosen |

None of these was measured; the reasons are from the timeouts and file sizes in the code.

The danger of observing without a lock is a command that begins and ends during the observation. So the table counts releases, and records
the count at each node's last one. A node that was released after an observation began is `unknown`: neither a voter nor a holder. The
decision is then repeated on a fresh observation. Churn takes several turns from one observation in the same way, which replaced its private list of busy nodes.

A refusal has to be told from a wait. The first version waited whenever any node was reserved, which under churn is always. Now the same
decision runs a second time on the inventory as it will be when all reserved and starting nodes are done. If that passes the command waits, and
otherwise it fails at once with the second refusal.

The table is rewritten in place and never synced. It means nothing after a power loss, and an overwrite needs no free block on ext4 or XFS.
On a copy-on-write file system it may, and `down` then goes on without canceling the others.

Two attached directories share no file. There a race between restarts costs seconds, but one between resyncs costs history. So a resync, or the drain of an
archive, is announced on the node's host and then checked again on a fresh observation. Each side writes before it reads, so at least one sees the other,
withdraws, and tries again after a random delay. An announcement has to last only until the deletion is visible, and so needs no renewal.

## Faults, rollouts and down

- A timed fault is a reservation, and its end applies only to the nodes that no other holds. A fault without a duration has no process to own it, so it
  marks the timed ones that overlap it. Every call to a host about a node is exclusive, or one command's SIGCONT could overtake another's SIGSTOP.
- A rollout's release for new nodes lasts as long as its process. A stored setting was the first idea, but it would outlive a rollout that stopped
  on a divergence, and give the faulty release to every later node.
- `down` marks every registered command as canceled and waits for their calls in flight. A flag that only `up` clears was simpler, but would break
  `down` followed by `fault start n0`.
- `up` first ended other commands' timed faults, as it did in release 1. But `up --hosts` is how a host is added, and it would have failed the crashes of a running churn. It now waits.

## The event log

The log grew without bound, and the dashboard read all of it at every poll. It now rotates, and a reader keeps a cursor. A node's state depends on events from
the genesis on, so each file begins with ordinary events that restate every node's state. A separate checkpoint record would have needed a case in every reader.

## The seeded test

`TestConcurrentCommands` runs two or three random commands at once, under load, on six validators whose early blocks only the archives hold. Ten seeds share a
network, which makes a seed cost about 9 s. The first run of 200 seeds passed in 10 minutes on three cores, but its log of refusals showed two faults that no check covered:

- 31 resyncs were refused for a sole copy, far more than two archives explain. A drained archive handed its role to the other archive of its site, so `--archive 2`
  decayed to one. A drain now keeps the number.
- Several restarts were refused with "3 of 6 validators would vote" on a healthy network. The 5 s of grace for stalled nodes ran from the beginning of the wait, and
  another command's fault stalled them later. It now runs from when no other command can be the cause.

After both fixes the same 200 seeds passed again, with 5 refusals instead of 43, and once more on the engine with the owned ballot.

## The rules in detail, at `f21ef4da`

### Commands that run at the same time

Each command that stops, drains or resyncs a node decides from the nodes' health and from the heights that they really hold, and reserves
the node in the same step. Other commands count a reserved node as down, and its data as gone unless it is an archive node that only restarts. Only the voters on one side of the
partitions count towards a quorum, and none with a one-way or partial cut. A command that lacks room only because of
reservations, or of nodes that are still starting or backfilling, waits and says for whom. Otherwise it is refused at once.

| While this runs | This |
| --- | --- |
| `restart`, `drain`, `add` or an action of `churn` on a node | Makes `restart` and `drain` of that node wait. A `fault` waits only until the node's process has started again. |
| `fault … --for D` | Makes `restart`, `drain` and `up` wait for its nodes |
| Any command | Is canceled by `down`, and exits with status 1. No node starts after `down` has returned, unless a later command starts it. |

Reservations end when their process exits, however it exits. They belong to one directory. Operators who have each
attached their own still cannot lose history or the quorum together: each unforced restart, resync and drain is first announced on
the hosts and then checked again, and the others count an announced node as gone. A host refuses the action if the announcement is over
2 minutes old, as after a suspension. The announcement of a killed command ends with the next command of its directory, or after 3 minutes.
One operator's `down` also cancels the other's commands.

`events.jsonl` says who did what. Each line has the `action`, its `nodes` and wall-clock times, and the `user`, the `command` line and the
`seed` of its random draws. Two actions are observations: `disagree` lists nodes that are stalled at a block that they find invalid, and `exit` those that a drain found dead.
