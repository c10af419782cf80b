# A budget for every route

**Problem.** One client at the documented limits must delay no other account beyond 2 s, and must leave the node within its memory cap. Only some routes had been measured.

**Method.** `scripts/measure-budgets` runs four validators on two AMD EPYC cores, with a history of full blocks, and its clients on a third. It floods the archive with one route for 6 s:
on 4,000 connections, 255 transfer streams, 64 block streams or 1,024 statement streams. Meanwhile other accounts send 100 transfers a second through that node on a stream, and five by `POST`, and read an account five times a second.
All cases share one network, so a row's memory can be that of the row above. The cap is 193 MiB. Each row is one run.

| Flood | Slowest transfer in ms: before | After | Peak MiB: before | After | Slowest other read in ms, after | Requests served a second: before | After |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No flood | 84 | 85 | 58 | 57 | 2 |  |  |
| `/healthz` | 497 | 280 | 151 | 174 | 231 | 38,992 | 19,009 |
| `/healthz`, a connection for each | 118 | 360 | 159 | 179 | 106 | 8,373 | 9,190 |
| `/readyz` | 248 | 324 | 159 | 175 | 264 | 38,282 | 18,120 |
| An unknown path | 296 | 312 | 156 | 180 | 248 | 33,992 | 18,318 |
| `/openapi.json` | 590 | 361 | 158 | 181 | 297 | 19,371 | 16,310 |
| `/openapi-3.0.yaml` | 268 | 457 | 159 | 183 | 314 | 19,369 | 14,551 |
| `/metrics` | 499 | 176 | 158 | 183 | 93 | 568 | 364 |
| `/v1/status` | 256 | 180 | 180 | 187 | 121 | 1,842 | 2,613 |
| `/v1/network` | **5,799** | 622 | 188 | 189 | 250 | 9,603 | 11,240 |
| `/v1/supply` | 641 | 742 | 171 | **204** | 551 | 20,273 | 12,014 |
| `/v1/roster` | 1,086 | 258 | **215** | **194** | 145 | 1,578 | 5,073 |
| `/v1/traces` | 774 | 392 | 183 | **194** | 158 | 202 | 716 |
| `/v1/transfers/{id}` | 586 | 437 | **195** | 188 | 486 | 5,422 | 6,589 |
| `/v1/accounts/{index}` | 685 | 485 | 173 | **197** | 463 | 18,551 | 10,982 |
| `/v1/accounts` | 1,652 | 456 | **220** | **206** | 189 | 7 | 22 |
| `/v1/accounts`, unread | 947 | 254 | **196** | 191 | 83 |  |  |
| `/v1/account-changes` | 1,197 | 389 | **243** | **219** | 255 | 6 | 14 |
| `/v1/blocks/{height}` | 1,961 | 439 | **431** | **240** | 168 | 0 | 11 |
| `/v1/blocks/{height}`, unread | 798 | 554 | **397** | **216** | 472 |  |  |
| `/v1/blocks` | 416 | 282 | **283** | 178 | 20 | 21 | 11 |
| `/v1/blocks`, unread | 277 | 125 | **274** | 160 | 12 |  |  |
| `/v1/blocks`, headers | 1,909 | 182 | **271** | 186 | 50 | 10 | 298 |
| Statement pages | 781 | 376 | **229** | 188 | 141 | 56 | 165 |
| Statement streams | 204 | 374 | **1,961** | 165 | 11 |  |  |
| Statement streams, unread | 116 | 150 | **2,138** | 168 | 21 |  |  |
| `/v1/drain` | 573 | 312 | **2,146** | 179 | 235 | 30,802 | 18,205 |
| `/v1/archives` | 403 | 375 | 158 | 180 | 257 | 29,176 | 17,684 |
| Single transfers | **3,317** | 772 | **231** | 187 | 183 | 1,849 | 6,380 |
| Batches | **6,428** | 1,765 | **259** | **286** | 334 |  | 8 |
| Forged single transfers | 1,847 | 681 | **216** | 177 | 181 | 826 | 957 |
| Streams of transfers | 1,873 | 614 | 191 | 183 | 96 |  |  |
| Streams of forged transfers | 167 | 193 | 160 | 167 | 6 |  |  |
| Streams of repeats | 1,510 | 345 | **203** | 184 | 23 |  |  |
| Streams of rivals | 1,441 | 597 | **209** | 171 | 140 |  |  |
| Streams of openings | **2,193** | 985 | 160 | 163 | 33 |  |  |
| Streams that await a key | **3,354** | 734 | **227** | **201** | 104 |  |  |
| Streams that await nonces | 1,907 | 1,095 | **236** | **210** | 196 |  |  |

At a validator that reads the old blocks from the archive, five of those floods delayed no transfer beyond 0.7 s, and peaked at 154 to 239 MiB.

## Design

- Every request is charged 50 µs of half of the threads' time, in order of arrival.
- A read that may wait for a disk or a peer holds no turn. It waits for its budget first, and is charged afterwards.
- A reader holds its block as varints, and encodes 1,024 transfers at a time.
- 64 small posts wait for a turn at a time, and the waiting streams share 8,192 transfers a round. So neither kind delays the other by thousands of turns.
- 64 waiters of a limit look for a holder to evict, and all requests share 512 workers for look-ups.
- Signature checks and error answers run on another goroutine. That took the stacks of 4,000 connections from 80 MB to 50 MB, and single posts from 3,300 to 5,000 a second.
- The memory limit counts the stacks. That alone took the slowest transfer beside single posts from 3.0 s to 1.7 s.

`TestEveryRouteHasABudgetAndALimit` fails for a route of the OpenAPI document that is missing from its table.

## What failed

- Charging each read its whole duration. Hundreds that waited for one lock ran up a debt, which held their connections for 40 s and delayed posts by 6 s. Overlapping waits now count once.
- A limit of 65,536 transfers for all readers of large blocks, with which the tables were measured. It [evicted steady readers](bugs/bug-slow-block-readers-evicted.md).
- Charging a small read up to 500 µs. Waits for the history then cut 18,000 reads a second to 3,800.
- A new stack for every small answer. A lone reader lost up to a third of its rate, and the peak fell by a few MiB at most.

## One reader on an idle node

Requests a second, in three alternating runs of 1.5 or 2 s. The machine was shared, and runs differ by up to a half.

| Route | Release 4 | Now | Ratio of the medians |
| --- | --- | --- | --- |
| `/healthz` | 8,552; 7,015; 6,625 | 7,075; 7,494; 7,973 | 1.07 |
| `/healthz`, a connection for each | 4,119; 3,281; 3,717 | 4,502; 4,437; 4,567 | 1.21 |
| `/readyz` | 8,631; 7,474; 5,594 | 7,970; 7,650; 9,212 | 1.07 |
| An unknown path | 8,283; 6,065; 5,591 | 8,264; 7,881; 9,637 | 1.36 |
| `/openapi.json` | 6,152; 5,161; 5,085 | 6,625; 6,809; 7,814 | 1.32 |
| `/openapi-3.0.yaml` | 6,370; 5,454; 5,613 | 6,635; 6,103; 7,863 | 1.18 |
| `/metrics` | 595; 633; 501 | 499; 635; 536 | 0.90 |
| `/v1/status` | 4,099; 3,809; 3,458 | 2,877; 3,581; 3,941 | 0.94 |
| `/v1/network` | 7,613; 6,181; 5,384 | 4,642; 6,141; 8,590 | 0.99 |
| `/v1/supply` | 7,488; 7,122; 7,074 | 7,073; 5,760; 8,515 | 0.99 |
| `/v1/roster` | 6,150; 5,969; 4,342 | 4,999; 6,145; 6,681 | 1.03 |
| `/v1/traces` | 3,941; 4,247; 2,807 | 3,342; 3,599; 3,585 | 0.91 |
| `/v1/transfers/{id}` | 7,069; 6,641; 6,965 | 7,349; 5,471; 6,245 | 0.90 |
| `/v1/accounts/{index}` | 6,402; 6,297; 6,794 | 8,818; 7,758; 7,943 | 1.24 |
| `/v1/accounts` | 41; 42; 39 | 75; 79; 63 | 1.81 |
| `/v1/account-changes` | 26; 26; 25 | 53; 54; 46 | 2.05 |
| `/v1/blocks/{height}` | 27; 25; 25 | 47; 55; 47 | 1.87 |
| `/v1/blocks` | 23; 23; 22 | 22; 23; 22 | 0.97 |
| `/v1/blocks`, headers | 109; 109; 115 | 250; 261; 194 | 2.30 |
| Statement pages | 640; 552; 580 | 508; 546; 542 | 0.94 |

Large answers are faster because huma no longer scans their JSON a second time.

## Costs

- A node serves 10,000 requests a second for each thread at most, about half of what a flood got.
- 64 streams of full blocks get 70 MB/s together instead of 114 MB/s.
- A fifth concurrent read of `/metrics` waits, and gets 429 after 2 s, instead of 503 at once.
- Thousands of connections with small requests now take up to 184 MiB instead of 160 MiB, since the collector has more room.

## What remains

- 11 of the 38 cases exceed the cap, against 21 before. 4,000 busy connections alone hold about 110 MB, mostly buffers of net/http and stacks. With less room for the heap, the collector breaks the 2 s. Batches add up to 80 MB of results, and reached 326 MiB in one run.
- The flood of batches took the slowest transfer to 2.0 to 2.5 s in three runs of five. [It now takes](bugs/bug-batch-flood-delays-transfers.md) 0.7 to 1.6 s.
- A node cannot tell clients apart. Beside 4,000 connections that ask for large pages or blocks, another reader of the same route mostly gets 429.
- TLS handshakes have no budget, and were not measured.
