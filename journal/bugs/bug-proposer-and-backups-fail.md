# A transfer took up to 3.9 s when the proposer failed with all its backups

Found by a model that tested the core, by pausing the best-ranked fifth of an idle network, or cutting its inbound links.

**Cause.** Only the proposer and four backups were ever given the transfer. Its holder waited out the delay of its own rank twice, before and after its notice, and 1 s more because it polled too rarely to know that it was connected. A proposer that receives nothing still sends empty blocks, each of which restarted the wait.

**Fix.** After a missing acknowledgement, a holder probes all backups at once. If all that precede it fail, it waits as rank 5, or as rank 3 after an empty block, which then does not restart the wait. It proposes one round trip after its own notice. Pooled transfers count as work for the poll rate. A first version, which only capped the rank, still missed 2 s in 4 of 40 idle seeds with an inbound cut.

On real processes, 25 validators went from 2.8 to 3.2 s to about 0.7 s.

**Cost.** Several holders may step in at once, and a ballot then chooses between their blocks.

**Test.** `TestFailureOfTheProposerAndAllBackupsKeepsP3`.
