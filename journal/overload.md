# Overload and backlogs

**Problem.** In release 1, lateness made work: fixed timers resent every late transfer, backups proposed rival blocks, and late blocks were fetched as well
as relayed. A short burst could leave a network collapsed after the load had gone.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| When to resend | A longer fixed timer; backoff; acknowledgements | Acknowledgements, with a window. Backoff alone cannot tell a lost transfer from a queued one, and is slow after a failure |
| What goes first | Arrival order; newest first; two classes by age | Two classes. In arrival order every new transfer waits for the whole backlog, and newest first starves. Accounts take turns in the recent class |
| Where the order lives | In the proposer; in every holder | One queue type in every holder, since a backlog also fills the hops before the proposer |
| How much backlog a block takes | All that fits; a quota that grows by half; one that grows by 128 | By 128, and less a quarter when a decision takes over 400 ms. The signal lags by several blocks, so growing by half overshot into full blocks |
| How to gain capacity | Fewer queries; a longer interval | The interval, since most of the cost is for each block |

## What went wrong

- Collectors took an overloaded proposer's full blocks for omissions, and demoted one proposer after another. A block now says whether it had room.
- A block that a peer named was fetched at once, though its relay was a few milliseconds away. A wait of 25 ms cut the fetches of a race from 8,067 to 765.
- The time that a block spent waiting for a quorum was read as overload, so a healed network resumed at its slowest pace.
- A cap of 8 undecided blocks held the proposer back after a heal. It is 16.

A three-way partition of 15 s at 5,000/s, with 1,332 validators on 332 one-core machines, leaves 75,000 transfers waiting. [dense-runs](dense-runs.md) has each attempt.
The first build made transfers sent after the heal take up to 20 s, for 10 s. The next confined that to those of the first 2 s. Taking the oldest and the newest
overdue transfer in turn then cut the slowest from 22 s to 7 s.

## What bounds it

At the heal, 7,500 transfers are under 1.5 s old and compete with the new ones. A new transfer that turns overdue in that crowd
shares the quota with the whole backlog. After a burst on 14 to 18 validators a core nothing collapses or stays pending, but nearly all of the burst is admitted, and the p99 stays
over 1 s for 18 to 54 s longer than the goal allows. The quota does not limit recent transfers either: one account that floods unfunded transfers
delayed the others to 2.4 s on three cores. Limiting one account to 768 transfers a block beyond the quota did not help (2.9 and 3.5 s against 2.5 s,
on a machine with a load average over 80), and was dropped. Nor did an overdue age of 1.1 s, which only moved more transfers behind the backlog.
