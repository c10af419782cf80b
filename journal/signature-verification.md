# Signature verification

## Problem

Every validator verifies every signature. The budget is 6 µs a transfer on a machine where
`crypto/ed25519` takes 45 µs, or 0.13 of one standard verification. Batches of `curve25519-voi`
took 0.27 to 0.30. There are two workloads: blocks of 500 to 1,500 transfers with Zipf(1.1) senders,
and submissions at the entry validator, which are often a single transfer.

## Result

With AVX-512 IFMA, `internal/signature/vector` verifies blocks for about 0.03 of a standard
verification, and distinct keys **8 times** as fast as the library, which remains the portable path.
[With AVX2](#the-avx2-backend) the ratio is 3.3. The sections before that one describe IFMA.

`go test ./internal/signature -run xx -bench . -cpu 1 -benchtime 250ms`, five runs, the two
implementations alternating, every result checked. AMD EPYC family 26 (Zen 5) virtual machine, shared
with other work (load average 20 on 32 cores), so the ranges are wide and the ratios are the more
reliable figures. Microseconds a signature, median (range). `crypto/ed25519` took 77 (56 to 83).

| Senders | Batch | curve25519-voi | IFMA | Ratio |
| --- | --- | --- | --- | --- |
| distinct | 1 | 50.9 (38.0 to 56.9) | 46.1 (35.8 to 54.6) | 1.1 |
| distinct | 2 | 47.4 (34.8 to 54.1) | 29.1 (21.1 to 40.6) | 1.6 |
| distinct | 8 | 32.0 (22.6 to 35.9) | 7.93 (5.93 to 9.10) | 4.0 |
| distinct | 50 | 29.1 (20.7 to 31.1) | 4.53 (3.50 to 5.32) | 6.4 |
| distinct | 500 | 22.8 (16.5 to 24.6) | 2.80 (2.08 to 3.28) | 8.1 |
| distinct | 1,000 | 21.2 (15.7 to 23.1) | 2.55 (1.98 to 2.97) | 8.3 |
| distinct | 4,096 | 20.2 (13.7 to 24.2) | 2.41 (1.77 to 2.83) | 8.4 |
| Zipf | 1 | 49.8 (35.5 to 56.2) | 32.0 (22.3 to 38.3) | 1.6 |
| Zipf | 50 | 25.1 (20.7 to 33.2) | 3.85 (3.11 to 4.94) | 6.5 |
| Zipf | 500 | 16.7 (16.3 to 24.8) | 1.82 (1.70 to 2.79) | 9.2 |
| Zipf | 1,000 | 15.4 (14.6 to 23.0) | 1.66 (1.53 to 2.56) | 9.3 |
| `FindInvalid`, 1 bad | 512 | 47.7 (41.3 to 60.4) | 8.60 (7.85 to 11.4) | 5.5 |
| `FindInvalid`, all bad | 512 | 48.6 (41.2 to 65.4) | 10.3 (8.15 to 11.9) | 4.7 |

The 2x goal is missed for batches of one and two. No Intel or Zen 4 processor was measured.

## Roofline

A loop of independent instructions gave 3.0 GHz, two 512-bit multiplications a cycle (`VPMADD52LUQ` or
`VPMULLQ`, 0.167 ns each), two shifts or shuffles, and nearly four additions. With five 51-bit limbs,
a multiplication of eight field elements needs 56 multiplier slots, and a squaring 36.

| Kernel, eight lanes | Multiplier slots | Limit | Best of 90 | Median |
| --- | --- | --- | --- | --- |
| Squaring | 36 | 6.0 ns | 7.8 | 10.5 |
| Decompression (251 squarings, 18 multiplications) | 10,044 | 1,674 | 2,491 | 3,089 |
| Doubling | 313 | 52 | 75 | 93 |
| General addition | 508 | 85 | 122 | 154 |
| Addition to a bucket (best of 45) | 392 | 65 | 133 | 168 |

In a batch of 1,000 distinct keys a signature needs two decompressions (0.42 µs), six vector additions
to buckets (0.39) and its share of the bucket sums and doublings (0.10): **0.91 µs**. The best run took
1.98, or 2.2 times the limit. A profile of Zipf batches of 1,000 shows 38% in decompression, 32% in
bucket additions, 12% in bucket sums and doublings, 12% in hashing and scalars, and 6% in copying
entries and merging keys. Even a perfect implementation would save about 1 µs of a validator's budget
of 18 µs a transfer, so the work stopped here.

## Design

- **A lane is a window, not a point.** Eight points in Pippenger's algorithm can select the same bucket,
  which needs conflict detection or sorting. Eight windows of one scalar have separate buckets and never
  conflict. The cost is that window counts round up to a multiple of eight.
- **Buckets are transposed with shuffles**, without gather or scatter instructions (not measured against
  them). Removing the loads, stores and shuffles altogether, which gives wrong results, takes the kernel
  from 168 to 124 ns, so no other layout can gain more than 26% of it.
- **Limbs are carried once**, just before a multiplication. Sums and differences use uncarried products.
- **Coefficients are drawn as signed digits.** Recoding an unsigned 128-bit number can carry into a 17th
  window, which would need a third group of eight. The 128 random bits are the digits themselves, so
  the coefficient may be negative. They come from ChaCha8, keyed from `crypto/rand` for each batch.
- **Scalars are reduced once a key.** Products are summed in 704 bits.

## What each change gains by itself

Each row changes one thing in the finished verifier. Zipf batches of 1,000, with the variants
alternating, 60 timings each; ns a signature.

| Variant | Best | Median | Median against the verifier |
| --- | --- | --- | --- |
| The verifier (with the read-ahead below) | 1,359 | 1,854 | |
| Equal keys not merged | 1,735 | 2,391 | +29% |
| `crypto/sha512` instead of eight lanes | 1,539 | 2,153 | +16% |
| One exponentiation at a time instead of four | 1,732 | 2,220 | +20% |
| Two at a time | 1,476 | 1,900 | +2% |
| The library's scalar arithmetic added on top of ours | 2,157 | 2,906 | +57% |
| 4-bit windows instead of 8 (another run, against 1,904) | 1,982 | 2,382 | +25% |

The cost model for the window width chose the lowest median at all seven sizes of
`BenchmarkWindowBits`. At 16 signatures, 8-bit windows take 2.4 times as long as 4-bit ones.

## Single signatures

The first version checked up to eight signatures in parallel lanes, in 55 µs however few they were:
**slower than the library for one**. An entry validator among 40 sees 250 transfers/s, so single checks
can cost it half as much as all its blocks. Now one signature's scalars are split into eight 32-bit
segments, one a lane. Of the 252 doublings, 224 then depend only on the key, and a direct-mapped cache
of 4,096 keys (5.5 MiB) holds them. Zipf senders, µs a signature, median of 12:

| Batch | Parallel lanes | Segments | Segments and cache |
| --- | --- | --- | --- |
| 1 | 55.2 | 44.0 | 26.8 |
| 3 | 18.7 | 19.7 | 19.7 |

I first set the threshold at four signatures from an estimate. Four took 64 µs against 51 for eight in
parallel lanes, and three gained nothing, so it is two.

## Bad signatures

After a batch fails, `FindInvalid` checks each signature by its own equation, eight at a time. The
worst case is one batch check and one individual check a signature: 10 µs, or half of what the library
needs for a *valid* batch. Bisection was not built. It would be cheaper for one bad signature, but a
sender could make it repeat the batch check at every level. Coefficients are secret and fresh, and
bucket additions do the same arithmetic for any points, so a sender cannot steer the cost of a batch.

## What failed

| Attempt | Measurement | Decision |
| --- | --- | --- |
| Caching decompressed keys for blocks | With a 100% hit rate and free look-ups: 1,335 best and 1,618 median, 2 to 13% less | Not built. Merging already removes the busy keys, and most of the others are seen once. I expected this cache to matter most |
| Computing the next bucket addresses one iteration early | Kernel 144 to 116 ns at best, but 168 to 163 in the median; whole batches 1,855 to 1,854 | Built and removed: it reads past the last scalar for no gain |
| Prefetching the next buckets | Kernel median 177 against 168 ns | Dropped |
| Multiplying by 19 with shifts and additions, to free the multipliers | Squaring median 13.1 against 11.1 ns | Dropped |
| Keeping the four exponentiations in registers | Squaring median 10.4 against 11.1 ns; identical code varied from 11.1 to 11.5 | Dropped for a loop that takes any number of chains |

My estimate before writing any code was 1.3 µs for distinct keys. It assumed 4 GHz and an idle core.

avo v0.6.0 does not know that `VPXORQ x, x, x` ignores its input, so the register stays live from the
start of the function and allocation fails. The generator emits that instruction without inputs.

## The AVX2 backend

Without IFMA both goals were missed: distinct keys were 1.1 times as fast as the library's batch, not
2, and a validator took 0.40 of a standard verification for each transfer, not 0.3.

### Options

| Option | Vector operations for four products, and four squares | Decision |
| --- | --- | --- |
| Ten limbs in radix 2^25.5, `VPMULUDQ` | About 235 and 150, counted by hand | Not built. Another limb count changes every Go type, bound and test, and ten limbs leave few of the 16 registers |
| The five 51-bit limbs, multiplied as `float64` with FMA | 182 and 130, counted in the assembly | Built. The memory layout and the limb bounds stay, so the Go code does not know which backend runs |
| Caching decompressed keys | | Not built, for the reason under "What failed" |

Two fused multiply-adds and a subtraction split a 102-bit product exactly; `generator/avx2_multiplier.go`
derives it. The low part is signed, so each product gets 64p added, inside a constant that is needed
anyway. The point formulas, the carries, the bucket loop and SHA-512 are written once in the generator,
against a `backend` interface. AVX2 runs each kernel's body twice, on four lanes each.

Each kernel starts with a branch on one variable. Function values would make every argument escape to
the heap, and a second package would repeat all the Go code.

### Roofline

Zen 3 executes four 256-bit operations a cycle. The limits assume 3.2 GHz; the clock was not measured.
Nanoseconds for eight lanes, from three runs of `BenchmarkKernels`:

| Kernel | Vector operations | Limit | Median (range) |
| --- | --- | --- | --- |
| Squaring | 260 | 20 | 27.1 (26.8 to 30.1) |
| Decompression | 71,812 | 5,610 | 8,100 (7,899 to 8,216) |
| Doubling | 2,562 | 200 | 289 (261 to 311) |
| General addition | 3,518 | 275 | 432 (428 to 456) |
| Addition to a bucket | 2,800 | 219 | 387 (386 to 438) |

A signature in a batch of 1,000 distinct keys then needs 1.40 µs for decompression, 1.31 for buckets and
0.28 for their sums: **3.0 µs**. It takes 5.5, or 1.8 times that. My estimate before writing code was 6.
Converting each factor to `float64` once, not once for each product, would remove about 5% of a bucket
addition's operations. It needs a second element type in the shared formulas, and was not built.

### Result

An otherwise idle AMD EPYC family 25 (Zen 3) virtual machine with 32 cores. The commits before and after
the change alternated three times; median (range).

`go test ./internal/signature -run '^$' -bench 'VerifyAll|FindInvalid' -cpu 1`, µs a signature:

| Senders | Batch | The library's batch | Before (portable path) | AVX2 |
| --- | --- | --- | --- | --- |
| distinct | 16 | | 23.4 (23.3 to 23.5) | 16.7 (16.5 to 16.8) |
| distinct | 50 | | 22.9 (22.7 to 23.3) | 10.2 (9.99 to 10.8) |
| distinct | 1,000 | 18.3 (17.9 to 18.6) | 16.8 (16.5 to 17.6) | **5.47** (5.36 to 5.85) |
| Zipf | 1,000 | 18.4 (17.7 to 18.6) | 12.8 (12.7 to 13.2) | **4.32** (4.21 to 4.41) |
| `FindInvalid`, 1 bad | 512 | | 54.8 (54.6 to 76.8) | 24.5 (24.5 to 25.6) |
| `FindInvalid`, all bad | 512 | | 56.8 (55.0 to 63.6) | 24.7 (24.6 to 24.7) |

`scripts/measure-load.sh bin/snownet 40 10000 15`, with every audit passing:

| | Before | AVX2 |
| --- | --- | --- |
| A validator's CPU for each transfer, µs | 24.2 (23.8 to 24.3) | **12.3** (11.9 to 12.8) |
| As a share of one `crypto/ed25519` verification, each run | 0.397, 0.392, 0.400 | 0.195, 0.204, 0.170 |
| Conflict-free p50, ms | 241 (240 to 251) | 220 (220 to 222) |
| Conflict-free p99, ms | 326 (317 to 328) | 304 (303 to 305) |

The 0.170 is too low: that run's reference took 75 µs, against 60 to 61 in the others. No Intel processor
was measured. The four-lane SHA-512 takes 127 ns a signature; its gain was not measured by itself.

The IFMA bodies have the same arithmetic instructions as before, in a slightly different order, and are no
slower. On the shared Zen 5, with batches of 1,000 and 45 timings of each commit in alternation, distinct
keys took 2.13 µs (1.73 to 3.89) before and 2.03 (1.69 to 3.62) after; Zipf senders 1.60 (1.35 to 2.58) and
1.56 (1.28 to 2.90). Seven earlier timings at a load average of 27 to 57 had medians of 2.34 and 2.65
for distinct keys, and 1.90 and 1.85 for Zipf.

### What failed

- **Small batches.** With AVX2 forced on the Zen 5, one signature took 114 µs against the library's 40, and
  eight broke even. So fewer than 12 go to the library. At 12, the Zen 3 takes 21.0 µs a signature
  against 24.8. The gain over the portable path is 1.4 at 16 signatures, and 2.2 at 50.
- **A 17th register.** avo assigns Y16 and above when it runs out, and the assembler then silently uses
  an AVX-512 encoding. The first squaring did that and passed every test on the Zen 5, although it would have
  crashed any processor that needs it. It now reads two constants from memory, and
  `TestAVX2KernelsUseNoAVX512` reads the assembly.

## How it is checked

The tests of package `vector` run every backend that the processor has.

- Field, scalar and digit arithmetic against `math/big`, with limbs at their bounds; hashes against
  `crypto/sha512`; decompression against the library, with every non-canonical y.
- Every pair of 14 small-order encodings and 8 points with a torsion component as A and R; s+1, s+L
  and s+2^255; points off the curve; every bit of an entry; every position in batches of up to 34.
  Each runs through the individual equations and through all five window widths.
- Fuzzing against the library: 626,242 batches and 178,504 decompression inputs, with no difference.
- Seven deliberate defects. The tests caught a missing check of s, a cache that ignores the key, and
  constant coefficients. Multiplying by 4 instead of 8 survived, and is equivalent, because the point of
  order 2 also has x = 0. Three that ignore an off-curve result survived, because the equation then
  fails anyway; that result itself is tested.
- With the AVX2 backend: the package's tests on the Zen 3, and the kernel tests under
  `qemu-x86_64 -cpu Haswell`. Fuzzing on both backends found no difference from the library in 664,035
  batch inputs and 690,567 decompression inputs.
- Six deliberate defects in that backend, all caught: 32p and 256p for 64p, a wrong offset for the low
  part, the 17th register, the wrong half of a lane mask, and a 32-bit comparison with zero.
