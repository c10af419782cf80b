# Transfers took 5 to 10 s while the proposer's path dropped large packets

Found by a model that tested the core on real processes, each in its own network namespace.

**Symptom.** The path to one of six validators dropped IP packets over 1,280 bytes. During that validator's term, 29 to 55% of the batches that clients sent to the other five
took over 2 s. It stayed `serving`, and no node demoted it. If only its interface had that MTU, so that TCP worked, 1 to 3 of 1,380 batches took 3 to 10 s.

**Cause.** A datagram of 14 transfers is an IPv4 packet of 1,369 bytes. Its sender retried it at the same size, directly or through a backup, until the term ended. Offers and
acknowledgements are small, so every probe of the proposer succeeded.

**Fix.** After two unacknowledged datagrams to one peer, a sender halves their size, down to the five transfers that fit in 576 bytes. That also applies to the copies for racers and backups.
An acknowledgement restores the full size, at most once a second. A late acknowledgement of the datagram that caused the reduction restores it at once.
In both cases above, the slowest batch now takes under 0.3 s, and under 0.6 s with an MTU of 700 or across three sites.

A probe of the full size was considered and not built. Release 2 rejects a padded offer, and a network with a small MTU on every link would demote each proposer in turn.

**Cost.** Such a path loses two or more datagrams each second, and their transfers wait for a timeout. A lossy or overloaded path may use smaller datagrams for up to a second.
The proposer is not demoted, so `status` does not name it. Senders that run release 2 keep the full size, and so do reports of omissions.

**Test.** `TestProposerWithSmallMTUKeepsP3` fails without the fix. `TestNetworkWithSmallMTUKeepsP3` and `TestDatagramLimitFollowsLosses` cover the other paths.
