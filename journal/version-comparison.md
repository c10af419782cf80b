# The first version and release 3 beside this code

Each pair of builds alternated three times on one idle virtual machine with 32 AMD EPYC cores. The two pairs had different machines.
24 validators shared eight cores and the disk, with three emulated sites and 1,000,000 accounts. Each rate was one `replay` of 6 s by the same build, with a new seed, Zipf senders and 3% double-spends.

```sh
scripts/measure-capacity.sh BINARY 24 0-7 12-31 6 5000 10000 20000 ...   # the rates of the tables below
```

A rate holds if `replay --max-p99 1s` passes, and a run ends at the first that does not. P1 and P2 passed in all twelve audits. P3 failed in nine, each of which includes that last rate.
Six seconds overstate what a build sustains: release 3's blocks are full at 37,000 accepted transfers a second.

| Build | Highest rate | p99 at 5,000/s, ms | CPU at 5,000/s, µs a transfer and validator | The same at the highest rate | Peak resident MiB |
| --- | --- | --- | --- | --- | --- |
| 44165e9 (the first version) | 10,000, 12,500, 12,500 | 324, 303, 309 | 53.0, 50.6, 49.7 | 33.5, 27.2, 27.4 | 139, 156, 159 |
| bbb648cd | 80,000, 100,000, 100,000 | 144, 167, 141 | 24.1, 22.5, 21.2 | 3.5, 3.2, 3.3 | 248, 277, 265 |
| 6d35e26 (release 3) | 40,000, 40,000, 40,000 | 257, 244, 259 | 23.8, 19.7, 19.9 | 8.3, 8.5, 7.9 | 179, 179, 181 |
| eefe9403 | 80,000, 100,000, 120,000 | 163, 141, 160 | 22.8, 19.8, 20.7 | 3.5, 3.2, 2.8 | 248, 250, 262 |

At 5,000/s this code takes no less CPU time than release 3, since every validator still verifies every signature there. Its peak memory is higher, also at a low rate: 241 against 119 MiB with four validators at 1,000/s.
That figure includes mapped files, and the difference was not traced.

## Every run

Each cell is p50/p99/slowest of the conflict-free transfers, in ms. The run of 44165e9 with a p99 of 999 ms failed the limit, which also covers the conflict groups.

| Transfers/s | 44165e9 | bbb648cd |
| --- | --- | --- |
| 5,000 | 245/324/358, 232/303/335, 232/309/350 | 97/144/154, 103/167/178, 95/141/153 |
| 10,000 | 365/500/559, 281/386/473, 288/376/425 | 122/171/203, 120/170/191, 121/170/184 |
| 12,500 | 539/999/1,360, 352/556/676, 412/601/707 | Not run |
| 15,000 | ended, 929/1,966/2,231, 987/1,743/2,050 | Not run |
| 20,000 | | 134/188/202, 130/184/196, 130/184/197 |
| 40,000 | | 162/259/305, 158/251/280, 158/248/268 |
| 60,000 | | 194/313/387, 186/282/306, 188/286/329 |
| 80,000 | | 191/290/347, 183/293/380, 184/273/332 |
| 100,000 | | 508/1,148/1,775, 227/404/534, 235/423/544 |
| 120,000 | | ended, 918/3,127/4,324, 1,109/4,506/6,070 |

| Transfers/s | 6d35e26 | eefe9403 |
| --- | --- | --- |
| 5,000 | 169/257/283, 164/244/264, 174/259/280 | 100/163/174, 95/141/151, 98/160/176 |
| 10,000 | 185/276/291, 171/255/266, 178/269/288 | 121/173/185, 120/170/182, 120/170/185 |
| 20,000 | 190/283/312, 180/269/312, 169/246/336 | 130/185/201, 129/182/200, 130/184/196 |
| 30,000 | 207/316/419, 214/311/494, 195/286/330 | 146/219/231, 145/216/230, 144/214/222 |
| 40,000 | 504/860/1,203, 416/816/1,012, 352/677/941 | 161/249/276, 161/252/278, 154/248/263 |
| 50,000 | 1,166/4,268/4,773, 1,124/3,949/4,495, 1,092/3,793/4,255 | 184/284/306, 183/279/303, 177/278/301 |
| 60,000 | | 189/287/342, 189/282/335, 182/275/307 |
| 80,000 | | 190/310/385, 182/274/324, 167/258/343 |
| 100,000 | | 748/2,020/3,304, 231/404/504, 172/380/468 |
| 120,000 | | ended, 646/2,107/2,747, 254/567/770 |
| 140,000 | | ended, ended, 481/1,051/1,958 |

One earlier run, with steps of 5 s, chose the rates. 44165e9 held 10,000/s and missed 20,000/s (3,949/12,263/13,032), and 5b7427ba held its last rate, 100,000/s (354/911/1,226).
