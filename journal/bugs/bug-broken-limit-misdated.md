# A broken limit was dated at the start of its phase

Found by a model that tested the reports in a browser.

## How it showed

A phase of 4 s with `max: 1s` was followed by a pause of half of the nodes. In 2 of 5 runs, the report said that the limit
broke "at 0.0 s", although no second before 4 s was slow.

## Cause

The phase was measured up to its exact end, such as 4.0004 s, but reported and searched up to 4.000 s. It thus held a
slow transfer of the next second, no searched second exceeded the limit, and the search fell back to the phase's start.

## Fix

Phases are measured between the whole milliseconds that the report states. If no single second exceeds a limit on the
slowest transfers, the time is that of the slowest one in the whole phase.

## Cost

None.

## Test

`TestPhaseExcludesARowAtItsReportedEnd` and `TestLimitThatNoSecondExceedsHasTheTimeOfItsSlowestTransfer`.
