# Limits that no fix can remove

Each case has two situations that give a program the same inputs and need different results. Any fix changes the result for both.

## A silent quorum that nothing records

**The case.** `recover` runs beside validators that joined after every surviving disk and host record was written, and that do not answer. `recover --force` on images of an earlier roster is one instance. `restore` without the hosts that still run the earlier chain is another. Afterwards there are two chains.

**The two situations.** In one, the missing machines are destroyed and nobody has joined, so `recover` must start an epoch, or a lost network could never be recovered. In the other, a later quorum exists behind a partition, so it must not. The disks are equal byte for byte, the hosts have the same records, and no packet arrives in either. Waiting does not help, since a partition can outlast any timeout.

| Option | Why it fails |
| --- | --- |
| Record each join in more places | Marks, address books, the registry and the directory have it already. The case is that all of those predate the join or are lost. |
| Let a join wait until every member has stored it | An image from before the join still lacks it, and one stopped node would block all joins. |
| An arbiter outside the network, whose lease the validators need | That arbiter's loss stops the chain, and recovering from that loss is this case again. |

**What is done.** `recover` refuses on any trace of such a quorum, and starts a minority to listen for it. At the first contact the earlier epoch becomes `diverged` and keeps its blocks, and a client with a position gets `chain_replaced`.

**Tests.** `TestRecoveryBesideAnUnrecordedQuorumIsReported`, `TestForcedRecoveryOfImagesBesideALaterQuorumIsReported` and `TestRestoreAccountsForASilentHostThatTheHostsFileOmits`.

## A quorum that is falsely declared destroyed

**The case.** The operator passes `--destroyed` for silent hosts that hold a quorum and still run. That quorum confirms rivals of the new epoch's transfers until it hears of that epoch from a validator that it knows.

**The two situations.** The hosts are destroyed, or they are behind a partition. `recover` gets the same inputs, and refuses in both until the operator says which it is. The old quorum gets the same inputs as in any partition from a minority, in which it must keep deciding. So the declaration is an assumption of the fault model, and a false one is outside it.

**What is done.** `recover` refuses the declaration for a node that answers, and records the epoch on each host that it reaches, so that no agent resumes the old one. A client with a position of the new epoch gets `chain_replaced` from the old chain.

## An outcome of release 1 whose proof was pruned

**The case.** Release 1 could store a wrong outcome. A node serves such a block only after it has checked the outcomes against the block's digest, which also covers the balances after each transfer. Those come from undoing later blocks from a snapshot, or executing earlier ones from the genesis. If every node has pruned a block on both paths, the look-up gets 503.

**The two situations.** The stored outcome is right, or it is wrong. The digest decides only together with the balances, and a pruned block can have changed each of them by any amount. Finding them is a search for a preimage of the hash. Peers are no witnesses, since they may have copied the outcome from one node.

So an answer would be a guess. 503 is no wrong answer, and the balances are unaffected. [The inputs that can be guessed and checked](bugs/bug-unprovable-release-1-outcomes.md) are tried. That includes one wrong outcome in a block. Several in one block hide the balances below it like a pruned block, unless a search that is exponential in their number finds them.

**Test.** `TestUnprovableOutcomesOfRelease1AreReportedUntilTheyAreDiscarded`.

## A store that is unmounted when it is first named

**The two situations.** The operator names an empty directory that is the store, or one on which the store will be mounted. Every system call gives the same result until the mount, which may come after any delay. The first must be accepted, and with `--durable-store` it must take last copies, since that is the flag's purpose.

| Option | Why it fails |
| --- | --- |
| Require a mount point | Most stores are a subdirectory of a volume, or are on the root file system. |
| Require that the directory exists, or is prepared by a separate command | A mount point exists, and that command would mark it in the same way. |
| Read `/etc/fstab` | It lacks mounts by hand, by systemd units and by containers, and an entry there may never be mounted. |
| Keep the directory open, and copy it when a mount covers it | The usual mount comes with a reboot, which closes it. Reaching below a mount afterwards needs root. |

**What is done.** Nothing is deleted. The mounted volume lacks the marker, so the store counts as down, gets no write, and blocks `discard`. Unmounting it shows the objects, and copying them to the volume with their marker repairs the store.

**Test.** `TestStoreThatIsUnmountedWhenItIsFirstNamedGetsNoLastCopy` is an expected failure.

## An image of a disk that shares a store

A [copied directory](bugs/bug-copied-network-shares-store.md) is told by its files' identities. An image of the whole disk keeps those, and every other byte. If it runs while the original is stopped, the store gets the same objects as if the original had run on and then lost those disks, in which case `recover` must keep them.

**Test.** `TestBlockOfADiskImageIsNotKeptAfterTheLossOfAQuorum` is an expected failure.

## A cursor of release 4 that ends in `-0`

**The two situations.** `after=5-0` is the `next_cursor` of a page that release 4 served before a restore, and must be refused. Or it is the documented request to begin at block 5, or a cursor that release 4 served after that restore, and must be answered. The requests are equal byte for byte. A `position` does not separate them, since a client that has acknowledged the new chain sends that chain's.

| Option | Why it fails |
| --- | --- |
| Refuse it if an epoch began at or below its height | The cursor of every follower that has caught up ends in `-0`. So on any chain that was ever restored, the upgrade would tell each one to drop all that it has read since, and programs of release 4 do not know that answer. |
| The same, with a new form for beginning at a block | It spares none of those followers, and breaks each program that uses the documented form. |
| Issue `5-00` beside release 4, which that release parses | It marks only this release's cursors, and still names no chain, so it has the first option's false refusals. |

**What is done.** The first page after the upgrade returns a cursor that [names its chain](statement-cursors.md). So only a follower that reads nothing between the upgrade and a restore is exposed.

**Test.** `TestShortCursorAtABlockReportsAReplacedChain` is an expected failure.

## The TLS setting of a backup of release 4

**The two situations.** Release 4 has backed up a network with `--api-tls`, or one without. Its manifest has the chain, the accounts and the customers, and nothing of the credentials or the API, so no field tells the two apart. The documented `restore` of the second must serve plain HTTP, since its clients have no token. That of the first must not.

| Option | Why it fails |
| --- | --- |
| Default to TLS | Every restored plain network of release 4, which is that release's default, locks out its clients. |
| Refuse without `--api-tls` or `--api-tls=false` | The documented `restore` of release 4 then fails for every backup that it wrote, in scripts too. Limiting the refusal to `--hosts` still breaks that release's only example. |
| Ask the original network | It may be lost, and the backup has neither its addresses nor its credential. |

**What is done.** `restore` takes the setting from the credentials if they survive, or from any backup of this release at the location. Otherwise it says that the setting is unknown before it creates a node.

**Test.** `TestRestoreOfABackupOfRelease4KeepsTLS` is an expected failure.

## A revocation on an agent of release 4 that no other host has recorded

**The two situations.** Another directory has added an agent without nodes, and no host that the owner knows has stored its address. Or that agent does not exist. The owner's directory and every host that it can ask have the same files in both, so only the agent can close the gap. One of this release [fetches the revocation](bugs/bug-spare-host-misses-revocation.md). One of release 4 calls no other host.

| Option | Why it fails |
| --- | --- |
| Refuse or undo the addition | The agent keeps its credential and its policy, so the revoked operator still controls it. |
| Rotate at each revocation | That does cut the agent off, but voids every other operator's and viewer's file. |

**What is done.** `credential rotate` makes the secrets of any unknown agent useless. An agent of any release that has missed a rotation fetches nothing more, and obeys the earlier holders until it gets the new `credential.pem`.

**Test.** `TestUpFailsUntilAHostHasStoredTheAddedHost` expects that the other directory lacks the host.
