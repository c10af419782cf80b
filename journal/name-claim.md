# Claiming a name

**Problem.** Of two address records with one name, the higher version wins, and a process took its version from its clock. A second process
with a running node's name thus took that node's address at once. It exited after a probe, but by then its peers sent the original's packets to it,
which could cut it off for over 2 s.

**Options**, judged by reading:

- *Peers keep a holder that they have heard recently.* Among 2,000 nodes most know of a holder only through gossip that is many seconds old.
- *Trust the clock if the data directory last had this address.* An old directory that an agent restarts after a move is exactly such a clone.
- *Store the last version, and add one.* The peer file is written seconds late, so two quick restarts would share a version, which also identifies a process.
- *Start with a version that displaces nothing.* Chosen. It needs no new message, since a reply already includes the record that holds the requester's name.

A process starts with a random version below 2^32. The first reply ends that, unless it has the name at another address. The node then asks that
address's API, as before, and either exits or claims the name. The check runs on a wake-up, where a loop polled five times a second.

**Cost.** Peers learn of a restart one round trip later. A node that moves away from a dead machine publishes its address after the probe's 2 s.

**Limit.** A clone that cannot reach the original's API, or whose first peer does not know the original, still takes the name until the two meet.

**Outside check.** A model that wrote none of this ran it on real processes. An empty clone exited after 0.17 s and a copied directory after 0.07 s, and no peer took either address.
Beside a paused original, the clone had the address after 2.4 s, and exited 0.2 s after the resume. Started while the original restarted, it kept the name.

**Tests.** `TestCloneDoesNotTakeTheAddressOfARunningNode`, `TestDuplicateReplacesARecordOnlyAfterItsCheck`.
