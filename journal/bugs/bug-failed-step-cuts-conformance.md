# A failed step left a release unchecked on a slow machine

Found by a model that ran three copies of the tests on the same cores.

## How it showed

Two tests of a rehearsal with a failing step also reported that the release was unchecked, in 3 of 3 copies.

## Cause

Only a finished timeline waited for the first complete result of the conformance checks.

## Fix

A failed one waits too. An interrupt still ends the wait.

## Cost

A failed rehearsal can take up to 45 s longer for each release.

## Test

`TestFailedStepWaitsForTheFirstConformanceResult` blocks the first check until the load has ended.
