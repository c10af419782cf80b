# Epoch numbers come from the clock

**Problem.** An epoch's number was the greatest known one plus 1. A backup also restores what is known, so two recoveries from one backup both began
epoch 1. Packets and answers carry only that number, so a returning disk of the first was taken for a lagging disk of the second.

| Option | Result |
| --- | --- |
| Reserve each number in more places | The earlier design: `network.json` and a file on each survivor's host. A backup restores those too |
| A random number, or the first block's hash | No order. A node could not tell which of two epochs has ended the other, and the hash does not fit the packets' 4 bytes |
| `max(known + 1, Unix seconds)` | Needs no new format. But one clock near 2106 leaves no numbers, and after any fast clock the rule is `known + 1` again, which collides |
| The same, with a ceiling and a varying step | Chosen |

A clock counts only between the known epoch and 2^32 − 2^28, which is in 2097. Otherwise the step is 1 plus the seconds modulo 4,096. So at least 65,536
recoveries fit above the worst clock, and two recoveries from one backup then collide once in 4,096. A collision decides nothing, because only block IDs prove a chain.

**What it replaced.** The operator's side stored an epoch in four places: `reserved_epoch`, `reserved_roster` and `announced_epoch` in `network.json`, and
`reserved-epoch.json` on the hosts. The reservations existed only to keep numbers apart. One record in the shared settings is left, with the epoch and its first roster.
It is written after the survivors have recorded the epoch, and before any disk gets a block. So every epoch that can run is at most the recorded one.

The guard for an epoch that no readable disk has used to infer it from a gap between numbers. It now compares the kept chain's epoch with the greatest known one.
If a recovery was interrupted between the survivors' records and the settings, that roster is unknown, and every silent node counts as a member.
