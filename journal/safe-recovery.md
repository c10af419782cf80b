# When `recover` may start an epoch

## The problem

With two of three hosts cut off and their agents down, four of six validators kept running. `recover` counted their disks as lost and
started an epoch on the other two, and both chains accepted a transfer with the same nonce. With owned ballots there is a second
danger: one faulty proposer is enough for a ballot-0 lock, and `recover` accepted every locked block without checking its signatures.

## Which nodes count as running

| Option | Result |
| --- | --- |
| Refuse if the unstopped nodes are a quorum of the last known roster | Not enough. Of six, two are intact, one is wiped and three are out of reach. The four may have evicted the two, and three of four are a quorum. |
| Refuse whenever any host is silent | Safe, but among 1,000 machines one always is, and operators would learn to name hosts without looking |
| The first rule, also for the roster without the intact survivors if the others could have evicted them, and a direct probe of each silent node's API | Chosen |

The third option has a known gap: a roster that shrank in several steps, through nodes that were wiped afterwards. No surviving disk
shows that. The probe catches it if the API is reachable, and the manual states it.

The first version checked only after stopping the nodes, so a refusal cost the reachable side its reads. A check on the launcher's list
now comes first. A host that answers cannot be named as destroyed, nor can one whose validator answers.

## Which release verifies

The agent's binary and the operator's may both be the faulty release. So the host of the longest chain runs the named release as a child
process, which executes the chain, verifies the locked blocks and builds the epoch's first block. It is a registered release, so the agent
still runs nothing that is sent to it. The survivors depend only on block IDs, which lets one execution serve both purposes.

An invalid block with a ballot-0 lock ends the extension. An invalid block with a higher lock was verified by a quorum, so the named
release is at fault, and `recover` fails instead of dropping a block that may have been acknowledged.

`--release` has a default only if the nodes can be running one release. "The release that all survivors run" was the first guess. It is
wrong when the destroyed hosts ran the good one.

The epoch's first block has rule version 2, which release 1 cannot decode. So `recover` moves nodes with another peer protocol to the named release before it writes to any log.
