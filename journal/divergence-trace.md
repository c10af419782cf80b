# Naming the transfer at which two releases differ

## The problem

A candidate that underpaid by 1 for one sender in 5,000 was caught, but the diagnosis was two digests and a height. A block holds
hundreds of transfers, and the network was deleted afterwards.

A block's digest hashes its *effects*: for each transfer the outcome and both balances, 17 bytes, and 12 for each change to a third account.
The node that disagrees has its own effects. The question is where the other release's come from.

## Options

| Option | Why not, or why |
| --- | --- |
| Replay the block offline with both binaries | It needs the state below the block, which is a snapshot and up to 1,024 blocks away, and gigabytes at 30 million accounts. A rejected block is in no history. A race does not repeat |
| Store the touched accounts, and let the other release execute the block on those | It needs a format for nonce windows and keys too, and also misses a race |
| Compare with the audit's model | That is a third opinion, not the other release's result, and it lacks new rule versions |
| Every node keeps recent effects, and the operator fetches them | The operator may come minutes later, and every node would pay for the copy |
| The proposer keeps its own blocks' effects, and the dissenter asks at once (chosen) | The header's digest is of exactly those bytes, so the answer is right for a race too. One node at a time copies 17 bytes a transfer |

The effects do not say where a third account's entry is, so the overlay now records those offsets. A ledger without fees records none.

The ring is allocated whole, 2 MiB, when the driver starts. A list that grew while a node proposed would look like a leak of 17 bytes a
transfer to [the release gate](release-gate.md).

If one proposer is faulty, 2,000 validators reject its block at once, and 2,000 handshakes would take seconds of a core that three other
validators share. So about 16 ask at once, and the others only if they then diverge. The proposer answers 16 requests a second.

## Runs

| Planted defect | Result |
| --- | --- |
| 1 unit goes back to senders with `from % 5000 == 4242`, one canary among ten | Account 9242, transfer 19 of block 74, and both balances, 0.1 s before the node was `diverged` |
| The same for nonce 7000, with five of ten validators on each release | The chain stalled at block 336. The report's first line has account 0, transfer 12, and both balances |

## Limits

A node that meets the block after its proposer has restarted, or has proposed 120,000 more transfers, has only the digests. So does one
that differs in a snapshot's hash or a signature. Neither path was measured on more than ten validators.
