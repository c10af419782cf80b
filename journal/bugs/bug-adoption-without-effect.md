# adopt-history exited 0 without effect

Found by a model that tested release 4 after an upgrade from release 3.

**Symptom.** An archive found an old damaged block while it ran. `adopt-history` for the blocks below it exited 0, but other nodes answered 17 of 38 look-ups with 503, and every backup failed.

**Cause.** The node had proven those blocks before it lost their link, so it withheld none. Both the node and the command looked only at withheld heights.

**Fix.** The node adopts every requested height that it stores and whose span has no hash. It reports those heights as `unrecorded_ranges`, and the command waits until none is left.

**Cost.** One more field in the status.

**Tests.** `TestBlocksThatWereProvenBeforeAGapCanBeAdopted`.
