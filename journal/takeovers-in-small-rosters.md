# Takeovers in small rosters

**Problem.** One takeover costs about 0.6 s, but repeated faults in a roster of five took up to 2.5 s. Four of five is exactly a quorum, so every validator's delay is the network's.
The system test needs 8 s for a run and does not repeat it. So we added the simulator's family `takeovers`, which takes 0.2 s for eight faults, and ranked its seeds by their slowest transfer.

| Five validators, one proposer | Runs | Over 1 s | Over 1.25 s | Over 2 s | Slowest |
| --- | --- | --- | --- | --- | --- |
| Before | 982 | 23 | 11 | 1 | 2.15 s |
| With the fixes of [the fence](bugs/bug-fence-stalls-bare-quorum.md) and [the order](bugs/bug-backups-disagree-after-restarts.md) | 982 | 4 | 3 | 0 | 1.30 s |
| Also [the wait for verdicts and the offers](bugs/bug-stopped-verifier-demotes-proposer.md) | 982 | 2 | 2 | 0 | 1.30 s |
| Before | 2,947 | 72 | 34 | 4 | 2.34 s |
| All of those | 2,947 | 18 | 7 | 0 | 1.42 s |
| Also [the fetch](bugs/bug-fetch-waits-for-failed-peer.md) | 2,947 | 7 | 0 | 0 | 1.16 s |

The first two fixes were measured only together.

| Other runs: count over 1 s, and the slowest | Runs | Before | After |
| --- | --- | --- | --- |
| `takeovers`, 6 to 12 validators | 593 | 4, 1.18 s | 1, 1.02 s |
| `takeovers`, 33 to 70 validators | 53 | 2, 1.13 s | 1, 1.10 s |
| `takeovers`, five validators that race | 307 | 8, 1.25 s | 7, 1.25 s |
| `sickness`, 5 to 20 validators | 2,010 | 34, 2.12 s | 37, 2.12 s |
| `sickness`, racing | 307 | 10, 1.10 s | 10, 1.10 s |

The 2.12 s is seed 221, and no takeover delays it. A slow entry node sends its answer late, and the simulated client, unlike a real one, does not resend a transfer whose answer is queued.

On real processes, five validators with 17 kills and pauses of the proposer and then a rolling upgrade, the slowest transfer took 0.74 s on release 4 alone, 0.85 s with two upgraded validators and 0.83 s with three. Those are single runs, and their audits passed.

## Options

| Question | Chosen | Not built |
| --- | --- | --- |
| When does the fence yield? | While the other live members are no quorum | When the backup's block stays undecided. Under load that would bring a rival just when ballots are slow |
| Who knows the order of the backups? | The tip's header, in the field that already names loaded validators | Storing the list on disk, which a lost notice still splits. Headers only up to 32 validators and only for lateness, which leaves two rules |
| When does the proposer owe a block? | From the end of the wait for that transfer's verdicts | A fixed allowance after a verifier's timeout, which needs an exception for steady load. Giving up on a late verifier sooner, which adds work under overload |
| When does an offer expire? | 300 ms after the next one was due | 300 ms after its arrival, for which idle backups would have to probe ten times a second, as release 4 does not |
