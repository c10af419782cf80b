# Proving that a block is an ancestor of the head

**Problem.** A node served whatever `history/` held. Below a gap, nothing linked a file to the head, so blocks of an abandoned run were served, copied and counted.
After two recoveries from one backup, a healthy node listed a transfer and its rival as accepted. Three heuristics each covered one case: descent from another genesis,
a block shared with the peer at some greater height, and equal epoch numbers. Abandoned chains pass all three.

**Design.** The state commits to every block ID, by one hash for each span. [docs/state-sync.md](../docs/state-sync.md#ancestry) has the rules.

| Option | Result |
| --- | --- |
| Parent links alone | A pruned node needs every header above a block: about 200 MB for a day at ten blocks a second. A lost block hides all below it |
| A label with the epoch on each segment | A restore from images forks within an epoch |
| A Merkle mountain range | A smaller state, but its sibling hashes must be stored and fetched just like lists |
| Span hashes (chosen) | 27 KB of state and 27 MB of lists a day. One list of 32 KB proves 1,024 blocks |
| Quarantine whatever does not link | [Tried before](bugs/bug-pruned-before-restore-from-quarantine.md): it hid valid blocks. Unknown blocks now stay in place, and each new list or backfilled block decides them anew |

Smaller choices:

- The state holds the open span's IDs, not a running hash. They are empty at a default snapshot, and a client's recent position then needs no disk read.
- Lists lie at fixed offsets in files of 65,536 heights: 13 files a day instead of 850. They need no checksum or atomic write, since the span's hash verifies them.
- No verdict is stored, because a stored one is restored with the wrong files. A segment is a hash chain, so its top block decides it. The scrubber checks the links inside.
- A summary request carries the caller's head, and the reply a verdict on it. That one exchange replaced the epoch comparisons of reads, look-ups, copies and pruning.
- A file is split only once all of it is decided. Splitting at each refuted batch of 1 MiB would quarantine up to 32 copies of one segment.
- The switch block carries no old span hashes. It would have to wait for an archive, and the last old span ends at its own parent. Any later block may carry them.
  Only whole spans are recorded unasked, since the first hash is final and another node may hold the rest.

**Cost.** `BenchmarkProof`: 232 ms at the start for 1,330 segments, which 500 million transfers fill. That is one run on three busy cores, with files in memory; a cold disk adds two seeks a segment.
A read through peers fetches one list for each span.

**Wrong guesses.**

- Fetching the list after the blocks failed at a round trip of 1.2 s: survey, download and list exceeded a read's 3 s. The list is now fetched during the download.
- An opened store was to withhold unproven blocks by default. But a recovery must read blocks above a lost log, and a node reads a snapshot's carrier before it has a state. So the proof begins with `SetAccumulator`, and a node refuses peers until then.

**Limits.** An old span's hash is one node's word. A faulty release could record a wrong list, and pruned nodes would then answer 503 for those blocks.
A sealed file that mixes two chains frame by frame is served until the scrubber reaches it.

## Frames of two chains in one file

A proof covers a segment through its parent links, which only the scrubber checked in a sealed file. An interrupted in-place copy can leave valid frames of two chains there,
and a test was served the foreign ones. Checking all links at the start would read every header of an archive. So the first read or look-up that a sealed file answers checks that file's headers.

## The rules in detail, at `f21ef4da`

### Ancestry

A node serves, reports and counts as a copy only blocks that hashes prove to be ancestors of its head.

The state holds one hash for each **span** of 1,024 heights, or of one snapshot interval if that is shorter. It also holds the IDs above the last span, and the first block of each epoch.
A span's hash verifies its **ID list**, which any peer may supply. A block is proven by those IDs, or by the parent link of a proven block.

| A stored block is | The node |
| --- | --- |
| Proven | Serves it |
| Unknown | Keeps and withholds it, lists it in `withheld_ranges` and `warnings`, and asks peers for the ID list. It never prunes it |
| Refuted | Moves its file to `quarantine/` once the rest of the file is decided, keeps the proven part, and backfills the gap |

A block from a peer needs the same proof. A peer's word that it stores or has searched some heights counts only if its head is a proven ancestor of the node's, or the reverse.

Archive nodes keep every ID list, 27 MB a day. Other nodes keep those of their blocks and of the last 65,536 heights, and up to a million heights at the default retention.

#### Blocks from before the format switch

Spans below the format switch have no hash at first. A node that holds a whole span derives its hash by parent links, and the chain records it.
That hash is one node's word, so it quarantines nothing, and a node that stores the blocks follows their parent links instead.
If no peer has a list with that hash, a node follows headers down from the switch, and answers 503 until it has reached the span.

If such a block is lost on every node, nothing proves the blocks below it. Clients get 503 for them until you vouch for the node that stores them:

```sh
snownet adopt-history n0 1-4096
```

If that node has drained, an archive node restarts to take its blocks.

This cannot be undone. First make sure that the node's history is not from an abandoned run of the network.
