# Thousands of busy connections delayed other accounts, and exceeded the memory cap

Found by a model that flooded each route, on real processes. [route-budgets](../route-budgets.md) has the measurements, the design and the costs.

**Symptom.** One client with 4,000 connections delayed other accounts' transfers by 3.3 s with single transfers, 5.8 s with `/v1/network` and 6.4 s with batches. Readers of full blocks took 431 MiB.

**Cause.** The connections' stacks took up to 96 MB, for which the memory limit allowed 16 MiB, so the collector ran without pause. Small reads and the reading of blocks had no CPU budget. The limits on blocks counted readers, and not their size.

**Fix.** Every request has a budget, large blocks share a limit by size, waiting requests hold less, and the memory limit counts the stacks.

**Still open.** Some of those floods exceed the memory cap, and one of batches delays other accounts by about 2 s. `TestLimitsTogetherFitTheMemoryCap` is an expected failure.

**Tests.** `route_budgets_test.go` in `internal/node/api`, and `TestMemoryLimitLeavesRoomBesideTheStacks`.
