# The engine's parts

**Problem.** Release 1's engine was one struct whose files all wrote each other's fields. No part could be tested, or replaced, alone.

| Option | Against |
| --- | --- |
| Keep one package, and group the fields | Nothing stops the next change from reaching across |
| Parts that exchange events | An order of events to get right, and an allocation for each |
| Packages in layers. Each owns its state, calls the ones below it, and appends to one shared output | Chosen. The compiler holds the boundaries |

The split changed no behaviour: for 1,000 seeds of 3 to 20 validators, a hash of every datagram, message, log record and answer was the same before and after
`13eafd1`. The protocol changed only afterwards ([pooled-evidence](pooled-evidence.md)).

Two fixes went in first, so that the comparison would cover them.

- **Quorums of 5, 7 and 9** shared one validator, so one restored disk could fork the chain. Raising θ for everybody would have cost the margin after a lost site. Those three
  sizes need one more instead.
- **A join could cost the quorum** if the newcomer failed while others were silent, and without a quorum nobody can be evicted. Such a join now waits for the eviction.
