# Sick proposers

**Problem.** Release 1 replaces a proposer only when it is silent. One that omits transfers, sends tiny or empty blocks, or is cut off from some peers keeps
its whole term, and breaks P3 for everybody.

## Options

| Option | For | Against |
| --- | --- | --- |
| Terms of a few blocks | No detection at all | Every sick validator gets a turn soon, so a sick tenth delays a tenth of the transfers by a term. Each change also moves the collectors' streams. Reasoned, not built |
| Several proposers at every height | No single point | Three times the bytes, and twice the latency ([racing-proposers](racing-proposers.md)) |
| Promises and notices | Nothing extra is sent while the proposer is healthy, but for the backups' offers | Overload must not look like sickness. Built |

The proposer acknowledges each batch with the height that will hold it. A collector that sees that height pass, with room and without the transfer, shows the
transfer to the backups. A backup verifies it, and sends every validator a notice. The backups also offer themselves with each block, which tests the proposer's
reachability and gives it a successor that is known to be up to date.

## What the simulator found

`sim --family sickness` passed 269 of 300 seeds on release 1's engine, and 10,131 of 10,292 on this one. Each of these came from a failing seed:

- A proposer with a slow core acknowledges in time and still includes nothing. A backup now watches the age of the transfers that it holds itself.
- Validators ignored a demoted proposer's blocks on their own suspicion, and a split over that stalled the height. They now ignore them only after a notice.
- A demotion can put a sick backup in charge. One more is allowed within the 5 s, while blocks are decided in time.
- A fifth of slow peers lengthened every round-trip estimate, and with it every timeout.
- Two backups could pass their pool back and forth without ever trying the proposer.

The seeds that still fail miss P3 with 2.2 s in the median and 5.8 s at worst. Two thirds of them have racing proposers.
