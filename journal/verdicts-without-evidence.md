# Missing evidence is neither a pass, a failure nor a loss

| Case | Before | Now | Rejected |
| --- | --- | --- | --- |
| `compare` sees a rise of 76% in CPU whose seconds overlap the baseline's | Exit 0 | Exit 3 for every inconclusive row | Exit 1: two slow seconds on a busy machine would fail a release. They now cost a second run |
| `status` cannot reach the hosts, as without `credential.pem` | It advised `recover` and `host remove` | Only observed losses lead to that advice | A special case for the missing file: a wrong credential or a firewall looks the same |
| A node has forgotten a suspension | P3 failed | With a full list, the time before its oldest entry is unknown | A longer list only moves the limit |
| Releases disagreed, and no node reported a stall | P3 failed | Commands log each process's rejected blocks. One that split the roster makes the time up to the next accepted blocks unknown | Doubting every time with two releases: no rolling upgrade could then fail P3 |

A late transfer still fails P3 beside a list that is not full, a block that one node or all the others rejected, and after the disagreement has ended.
