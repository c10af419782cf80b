# Safety review

A reading of the engine, the node, the store, state sync, recovery, the API and the signature verifier by someone who did not write them. It looked for a schedule that breaks P1, P2 or P5, a permanent stall, a panic, unbounded growth, and a wrong answer to a client. It found no schedule in which two validators accept different blocks.

## Fixed

Each test fails without its fix.

| Finding | Effect | Test |
| --- | --- | --- |
| After a failed fsync, Linux keeps the pages readable and marks them clean. The restarted node replayed them and synced again, which wrote nothing | P1: it reported votes and acceptances that the next power loss destroyed. A resumed snapshot download did the same | `TestRestartAfterEveryFailedSyncLosesNothing`, `TestDownloadRestartsAfterAFailedSync` |
| Replay skipped a stored block without comparing its outcomes | After a rollback without `--resync`, the ledger was right but look-ups returned the bad release's outcomes | `TestWrongOutcomeInTheHistoryIsNotServed` |
| The log's check against the newest snapshot missed the heights that a downloaded snapshot skips | If that snapshot was damaged, the node failed at every start | `TestLogWithoutItsDownloadedSnapshotIsDamage` |
| With `--proposers 3`, resends went only to the proposer of the sender's site | P3: with that site's blocks 600 ms late, the slowest transfer took 7.03 s. It now takes 1.35 s. A soak on real processes showed the symptom first | `TestLateRacingProposerDoesNotStarveItsSite` |
| A node that knew of a lock, but lacked its block, proposed again at each change of its pool | 52 useless blocks in the test | `TestNoProposalWhileTheLockedChildIsMissing` |
| The error bound counted one false claim at each of 32 heights. A round tests up to four at each of 24 | At 2,000 validators the yearly bound is 8.8e-7, not 2.9e-7. The default ε now reaches 2,200 validators | `TestYearlyBoundCountsEveryClaimOfARound` |
| `History.FindNonceUse` kept only its last error, so a concurrently pruned segment hid a damaged one | An old transfer whose nonce has since expired could be reported as `nonce_expired` | `TestPrunedSegmentDoesNotHideADamagedOne` |
| The log's check against the newest snapshot read only acceptances. It now requires every logged block to have its parent, at each replay too | A node whose downloaded snapshot was damaged after it voted above it, but before it accepted a block, kept its key and forgot those votes | `TestVoteAboveADamagedDownloadedSnapshotIsDamage` |
| If the only disk that an interrupted `recover` wrote was unreadable at the next attempt, that attempt reused the epoch number. `network.json` and the survivors' hosts now reserve each number first | Two chains whose packets could not be told apart, should the disk return | `TestEpochOnAnUnreadableDiskIsSuperseded` |
| Backfill took outcomes from any peer that held the block. It now requires the next D blocks too, so the peer has passed the digest check | A peer on a bad release could pass on the outcomes of its last D blocks | `TestBackfillSkipsPeersThatHaveNotCheckedTheirOutcomes` |
| Only `up` and `params` checked the error bound. `add` now refuses, a node outside the roster checks it too, and `up` lowers an ε that was not given | A network grown past 2,200 validators exceeded 1e-6 a year without a warning | `TestAddRefusesAnUnsafeSize`, `TestOnlyANonMemberIsStoppedByTheErrorBound`, `TestOmittedEpsilonIsTheLargestSafePowerOfTen` |

The in-memory file system had treated a failed sync as one that a later sync makes up for, which is why the crash tests missed the first row. It now drops the sectors, as Linux does. No real failing disk was used.

Two other fixes for the second row were rejected. Stopping the node would turn a bad release's `diverged` into a crash. Quarantining the segment would let a bad release discard a correct history.

## The simulator's P3 check

Seeds 756 and 2497 (`--roster-changes --max-nodes 20`) stalled because the harness paused a fifth of the roster on top of members whose keys were lost. P3 promises nothing there, so counting those members as stopped was right, and the check for a stall still ran on every seed.

But a run with over a fifth of its roster lost skipped the latency check altogether, although P3 applies again once they are evicted. That was 4 of seeds 1 to 400 at 1 to 12 validators with roster changes. A run now waits for the evictions and fails if they do not come. None of the 400 skips the check, and all pass. Only a roster of at most three with a lost member, which cannot evict, is still exempt.

## Read and found sound

- **Held answers.** A claim stays true of its backer, and an answer reports only synced state. So whenever an answer is released, its sender backed the claim before the tally. Holding changes when a peer answers, not what it backs.
- **Bursts.** The rounds of a burst are one draw without replacement, of which every suffix is uniform too, so the Chernoff bound applies. Both arguments rest on the stated assumption that timing does not depend on the draws: a query does carry heartbeats.
- **Slots.** A reused slot's member starts above the horizon of every open round, and a new epoch discards the rounds, the census and the per-slot arrays.
- **Outcomes.** `nonce_expired` needs a search of the whole chain, or a nonce that expired while the transfer was pending here. Otherwise the answer is `pruned`.
- **ZIP-215.** The Go code of the vector verifier hashes the original encodings, requires s < L, accepts non-canonical points and uses the cofactored equation on all three paths. The next section covers the arithmetic.

## The vector signature verifier

A second reading, of the Go code and the assembly generator of the IFMA verifier, against ZIP-215, the formulas of RFC 8032 and the source of curve25519-voi. It found no defect. The generated assembly was not read, but running the generator reproduced it byte for byte. This reader wrote the AVX2 backend afterwards; the next section is its review.

| Subject | Why it holds |
| --- | --- |
| Limb bounds | A product's largest limb is about 124.5·2^52, below the loose bound of 2^59. The largest input of a carry is twice a loose limb plus the subtraction's 2^60, below 2^62. Its carry times 19 is below 2^16, so the result is tight and fits IFMA's 52 bits |
| Canonical form | A tight element is below 2p, so one conditional subtraction is enough |
| Encodings | y is taken modulo p, and x = 0 is accepted with either sign, as in the library's `SetCompressedY`. The hash reads the original bytes. The denominator d·y²+1 is never 0 |
| Small order | Every path multiplies by 8 last. That also removes the error from reducing a key's scalar modulo L, or not fully, when the key has a torsion component. The addition formula is complete |
| Scalars | s < L is checked on every path. A reduced scalar is below 2^254, so adding the bias cannot carry out of the last window, and no digit read passes the scalar's 40 bytes. Sums of 4,096 products stay far inside 704 bits |
| Coefficients | Each is uniform over 2^128 consecutive integers, which are distinct modulo L. ChaCha8 is keyed from `crypto/rand` for each batch, after the entries are fixed |
| Merged and cached keys | Both compare all 32 bytes, so two encodings of one point are separate terms. The cache can hold an off-curve key, but validity is decided again at each use |
| Feature detection | F, DQ, VL and IFMA cover every instruction. `x/sys/cpu` reports them only if the operating system saves the mask and ZMM registers |

Three of those arguments had no test, and now do: `TestCachedInvalidEntriesStayInvalid`, `TestFullBatchOfOneEntry` and `TestAnyWordsReduceToAScalar`.

## The AVX2 backend

A model that wrote none of it read the generator at `c4b81d7`, and found no defect. Running the generator reproduced the assembly. Of the assembly itself, only the list of instructions was read.

| Subject | Why it holds |
| --- | --- |
| Conversion | A tight limb is below 2^52, so ORing it into 2^52 and subtracting 2^52 is exact. Every factor in the point formulas comes from `carryLimbs` or is declared tight |
| High part | a·b < 2^103, so a·b + 2^103 stays in the binade whose spacing is 2^51. This is the only operation that rounds |
| Low part | 2^103 + 3·2^51 and the difference (high − 3)·2^51 are representable. The second FMA gives an integer within 2^50 of 3·2^51, where the spacing is 1 |
| Columns | Limb 0 has 1 + 19·4 = 77 low parts and 19·5 = 95 high parts. With 64p added it lies between 50·2^50 and 397·2^50: positive, and below the loose bound of 512·2^50. The offsets cancel modulo 2^64 |
| Carries | They are the IFMA backend's. A carry is below 2^11, so `VPMULUDQ`, which reads 32 bits, loses nothing |
| Rounding mode | The split is exact in any mode, but rounding up could make a limb negative. Go's `abi-internal.md` fixes MXCSR at round to nearest with exceptions masked, and there is no cgo to change it. No value is denormal or NaN; `VBLENDVPD` and `VMOVMSKPD` only move bits |
| Two passes | Each half reads and writes only its own lanes. `twiceCurveD` is read without the lane offset, and is equal in all lanes. `returnMask` shifts out all eight uninitialized bits |
| Aliasing | Operands stay in memory until used, but `addPoint` writes `out` only after its last read of `p` and `q` |
| Feature detection | The bodies use only AVX, AVX2 and FMA3. `x/sys/cpu` does not check the operating system for `HasFMA`, but does for `HasAVX2`, and both are required |

`TestProductsAtRoundingBoundaries` gives all five limbs one value. A one-time trial mixed boundary and random limbs: 2,000,000 products and as many squares matched `math/big`.

## Not fixed

- A node does not verify backfilled outcomes itself. A digest covers the balances too, so that would take executing the chain from the genesis, or a hash of the outcomes in each header.
- A bad release answers clients for up to D blocks before the digest exposes it. That follows from the design.
- `accounts.bin` is checked once and then mapped. Overwriting it in place changes the keys of running nodes, and truncating it kills them. snownet itself only renames over it.

## The owned flag

Validators took the flag of any block at its word. Setting it is consensus code, which the fault model trusts, but a release with another encoding of the
flags could set it by accident. That cannot fork the chain: a validator locks once in ballot 0, and nobody adopts such a lock by hearing of it. It can stall it for
good, with half of the validators locked on each of two children. The flag now counts only on a block of the process that the parent names.

Calling such a block invalid was the first idea. But a node that starts from a downloaded snapshot lacks the parent's header, and validity must not depend
on what a node stores. So the block stays valid and needs votes. A restarted node reads the header of its snapshot's block from the history.
