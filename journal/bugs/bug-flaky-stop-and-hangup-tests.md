# Four tests failed on a busy machine or under `nohup`

Found by a model that looped three suites on four cores.

| Test | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `TestDownCancelsTheCommandsOfAnotherDirectory` | About 1 run in 100 did not cancel the outer command | That command first asked the host after `down`. Only ages can then order the two, and they differed by less than a slow request takes. By design, such a command counts as the later one | The command observes the host first; 400 of 400 runs pass. `TestFirstReportCancelsOnlyACommandThatIsOlderThanTheStop` checks the ages without a clock |
| `TestHangupEndsTimedFault` | Always, under `nohup` | The command inherited the ignored SIGHUP, which it respects | The test handles SIGHUP, so its children start with the default |
| `TestKilledLauncherLeavesNoOrphans` | Twice, `up` had finished before the kill | Probably a slow `ps -A`, with which the test looked for the first validator | It looks for that validator's log. If a stall of the test still lets `up` succeed first, it deletes the network and starts another, at most five times |
| `TestNodeStopsOnceItsDataDirectoryIsDeleted` | Once, `directory not empty` | The running node created a file while the test deleted its log | The test repeats the deletion |

No assertion and no code of the product changed.
