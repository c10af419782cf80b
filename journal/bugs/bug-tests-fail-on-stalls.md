# Tests that failed when the machine stalled

Found by a model that read [the earlier search](../flaky-tests.md), which had left them.

**How it showed.** We stopped each test of the peer network for 2.2 s after every 50 ms. Twelve failed: a queued message expired, or a dial or probe timed out.
The unchanged rolling upgrade exits 1 when all its processes stop for 2.2 s. The slowdown test compared runs that met different load.

**Cause.** Each charged the machine's time to the code.

**Fix.**

| Test | Now |
| --- | --- |
| Peer network | Messages still expire after 2 s, but on a clock that counts a ticker's ticks and so stands still with the process. A loopback dial has 15 s. The version test repeats its datagram only after that clock has lost a second. `TestUndeliverableMessageExpiresByDefault` covers the real clock |
| `UnchangedReleasePassesTheUpgrade` | `clocktest.StallMonitor` times a sleep and a synced write in the test's own process. A failed run may have only late answers, each beside a measured stall, and within 2 s once that is subtracted |
| `CompareFlagsASlowdownOnly` | The three rehearsals run at once. A latency limit may fail in one run alone only if, without the stalls that it met, every transfer took at most 1 s and every conflict 1.5 s. No regression of a metric is excused |

With stops of 2.2 s, the upgrade passed its one run, the comparison three of three, and the peer network's suite one run with a stop every 5 s. Validators that themselves slept
for 2.3 s still failed the upgrade test.

**Rejected.** Repeating a disturbed run would hide rare failures. Our first change turned the expiry off in the tests; a second model pointed out that a slow redial would then pass.

**Left.** Three tests of the peer network fail when it is stopped for 98% of the time, since a handshake has 5 s and a wait 15 s. A stall can still time out the scenario's step of 3 s.
Sustained starvation without any gap of 200 ms is not excused.

**Cost.** Three unexported fields in `p2p.Config`.

**Later.** Other models judged the excuses for measured stalls weaker than the original tests. The monitor, those excuses and the repeated datagram are [gone](../weakened-tests.md#second-pass).
