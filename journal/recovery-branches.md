# `recover` keeps only a proven branch

**Problem.** `recover` continued the disk with the latest epoch, and then the greatest height, unless it saw a conflict. Three files with 447 lines in all looked for one:
used nonces that were unused later, a roster that could not follow, and block times. Each test inferred one chain from the absence of a conflict.

- An abandoned chain with the same nonces and roster passed, and so did an abandoned epoch that was pruned and had run last. Both dropped accepted transfers.
- One block with a clock ten minutes ahead made a single chain look like two, and no flag ended that refusal.
- `up` had a second selection, by epoch and height, between the copies of one node.

| Option | Result |
| --- | --- |
| More kinds of conflict | Two idle forks differ only in their block IDs, so no such list is complete |
| Take the branch with the most disks | After a restore either side can be the larger one, and both have answered clients |
| Always require `--keep` | Safe, but an ordinary recovery could not run unattended |
| Prove each head by parent links | Built first. It needed `--keep` wherever pruning or one damaged block lay between two heads, which failed three existing tests |
| Prove each head by the span hashes, and ask otherwise | Chosen |

**The decision** is one pure function, `selectBranch`. Its input is every head, and for each head the others that its disks prove or refute. Proofs are transitive, so a drained
archive can link two pruned disks. The highest head's disk is asked first, and the others only if it leaves a head unproven. With 2,000 disks and 300 different heads that all give proofs,
the function takes 83 ms (`BenchmarkSelectBranch`). A table of 26 cases and 5,000 seeded random trees check it.

**Cost.** Eight nodes on four shared cores took 3,000 transfers/s. Four disks were wiped, and a fifth node lay below the other validators' pruned history. In three alternating runs,
`recover` took 5.2, 5.4 and 5.1 s before, and 5.0, 5.2 and 5.0 s after. No transfer stayed pending. With the archive node among the wiped ones it took 5.3 s, also without `--keep`.

**Wrong guesses.**

- Only active disks were to count. But if the only disk of a later epoch is drained and an old backup is active, that silently keeps the backup. A proven fork on a drained disk now needs `--keep` too.
- An unproven drained head was to be ignored if it is below the kept head. With every active disk empty, that chooses between two drained disks by length. The bound is the highest active head.
- Blocks above a gap were to be copied whenever their parent matched. Two disks can hold rival ones, and the first would have won. Each run of such blocks is now a head.
- Those runs then made the next recovery refuse, because the quarantined log still had the blocks that the first one had dropped. Blocks of an epoch below the disk's own head are left out.

**Keys.** A stopped node whose host answered used to count as harmless, whatever had become of its disk. An unmounted disk looks like an empty one, and a quorum of them could resume the old epoch.
Now a key counts as gone only if its directory is available under its label, and no earlier instance was replaced without being erased. `--destroyed` is stored by instance ID, so it never covers a later loss.

**Disputed disks.** An earlier attempt began an epoch if the disks that no receipt disputes were no quorum, and forked the chain, because the guards still counted the disputed ones as intact.
They are now left out of the intact keys themselves. So the search for running validators and the refusal beside silent ones both apply.

**The limits.** Four cases had tests that expected a failure, although no protocol can pass them: the running nodes hold the same bytes, and get the same messages, as in a run in which they must make progress.
Their tests now require the report. A gate that waits for a witness of every quorum after each boot was not built, since it stalls a cold start with one site down.

**Found on real processes.**

- `--destroyed` with a reinstalled host could not be repeated: once its instances were on record, the argument meant the current ones, and was refused. It now has no effect.
- Two halves of a fork that end at one height never become `diverged`, since neither is a quorum and neither fetches a block from the other. They stall, and `status` only said that no block was accepted. It now compares their block IDs.
- An audit after a recovery under load can end `unchecked`. P1 and P2 pass, but without `--follow` P3 cannot tell whether 80% of the roster was up while transfers were late.

## The rules in detail, at `f21ef4da`

### Recover from the loss of disks

First bring back every host that you can, and start the validators that you run by hand. Then:

```
snownet recover                                       # prints its plan and asks; --yes skips the prompt
snownet recover --destroyed host7 host8 --release v1  # with hosts that are gone, and several releases
```

1. It stops every node, and reads each disk, also those of drained nodes and the copies on replaced machines (`NAME@HOST`).
2. It proves that the disks hold one chain, or asks you to choose a branch. It collects that chain from all disks, from
   `quarantine/`, and from validators that still run. To find those, it may run up to 16 nodes for a few seconds.
3. It extends the chain by the highest lock, or else the highest vote, at each further height. It stops before an invalid block.
4. It states the **last kept height**, and asks. A transfer above that height is gone, even if a client was told `accepted`.
5. It records the epoch beside each reachable node's marks, after which that node neither votes nor serves in an earlier one.
   The hosts also store it for other operators' directories.
6. If an old validator may still run, it waits up to 6 s, until that one's answers are unconfirmed. It appends the epoch's first block to each survivor's log,
   and starts the network. An archive node then gets the older blocks that only a
   drained node holds.

| Node | Afterwards |
| --- | --- |
| On the kept chain, and at most 256 blocks behind | A survivor. Its blocks above a gap that no disk can fill move to `quarantine/` |
| Empty, or further behind | Catches up and joins by itself |
| Has accepted a block that the kept chain lacks | Is `diverged`, and keeps its data. That ends with `restart --resync --force`, or if a later recovery keeps its chain |

If a quorum is serving, `recover` changes nothing. If a quorum's disks are intact, it only restarts the network. A disk is not intact if a peer remembers
votes that it lacks. `--force` begins an epoch in both cases, and overrides no refusal. If every disk is readable and empty, it starts from the genesis.

Your confirmation also acknowledges the loss in this directory. Other directories and clients that had a dropped answer get `chain_replaced`. A dropped opening's index is assigned again.

After an interruption, run the same command again. One `recover` at a time runs in a directory, and `snownet down` cancels it.

An epoch's number is the Unix time of its recovery, in seconds, so two recoveries from one backup differ. If the clock is behind a known epoch, or past
the year 2097, the number is up to 4,096 above the greatest known one.

### Choose a branch

After a restore from disk images, or beside a `diverged` node, the disks can hold several chains. Each may have answered clients, so `recover` never
prefers one for its epoch, length or time. It lists them, and leaves the nodes stopped:

```
refused, because the nodes hold different chains. Each of these branches may hold accepted transfers that the others lack:
  7ab14de1…  height 2210, epoch 1799509230, on n6
  184e8221…  height 1875, epoch 0, on n0 n1
```

Pass the whole ID of one as `--keep BLOCK_ID`. The nodes on the other branches keep their data.

| A head that is found | Needs `--keep` if |
| --- | --- |
| On an active node | It is not a proven ancestor of the highest head, or that node has diverged within its epoch |
| On a drained node or a copy | It is proven to be on another chain, or it is unproven and above every active node |
| Above a gap on a disk, or on a validator that no host can stop | It is proven to be on another chain |
| On a node named with `--destroyed` | Never. Its blocks are kept only if they are proven to continue the chain |

The proof is the chain's ancestry, so a pruned disk proves the head of one that is far behind, as long as it has that height's
ID list. An archive node keeps them all. If only a drained node holds the branch that you keep,
one active node must be empty or on that branch: `snownet fault wipe` empties one.

### Give up hosts and disks

A validator whose key is on no readable disk may return, and continue the old epoch. That includes a silent host, an unmounted, missing or unreadable data
directory, and one that `up` has replaced without erasing it. Only `fault wipe` and `restart --resync` prove that a key is gone.

`recover` refuses if those validators could be a quorum: of the roster, of the roster without the survivors, whom they may have evicted, or of a later epoch
that no readable disk has. It also refuses if one still serves, if one has blocks that the survivors cannot copy, if a host fails during the command, or if a disk is unreadable only because it is full or has another label.
Bring them back, or declare them lost:

| `--destroyed` with | Declares lost |
| --- | --- |
| A silent host | The data directories of its nodes. That machine must never run again |
| A reinstalled host, or a node that was created again | The data directories that it had before. This is recorded for later recoveries, from any directory. Only `fault wipe` gives up its present one |
| A node that does not run | Its data directory. The node is no survivor, but the blocks that can be read are kept. If the directory is unavailable, `up --adopt` starts the node again |

Named nodes whose hosts cannot write the record of step 5 must be no quorum. Otherwise make their disks writable, wipe them, or shut those machines down.
If the last archive node is lost, a survivor gets its role.

No host can read the disk of a validator that was started by hand. So each must answer at its recorded address, or be named with `--destroyed`. `recover` knows
them from the last roster that a command read, from the survivors' rosters and address books, and from a sample of the roster beside each node's marks.
