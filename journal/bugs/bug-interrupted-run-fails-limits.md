# An interrupted rehearsal was reported as a bad release

Found by a model that tested the reports in a browser.

## How it showed

A run with a rising load and `min_throughput` passes. Interrupted after 8 s, its report had a red FAIL for the
throughput. It also listed a phase after the canceled step, and said that a healthy node had "stopped serving".

## Cause

Limits were judged on phases that had not run to their end. The load's duration includes the second of rows that it
plans ahead, which became the extra phase. A canceled conformance check took its own canceled request for the node's
failure.

## Fix

In a canceled step or an interrupted load, only a peak that already exceeds its limit (`max`, `memory`, `disk`) has a
verdict. The run ends at the interrupt, and a canceled check says that it was canceled.

## Cost

None.

## Test

`TestInterruptedPhaseIsJudgedOnlyByAnExceededPeak`, `TestInterruptedRunHasNoPhaseAfterTheInterrupt` and
`TestCanceledCheckDoesNotBlameItsNode`.
