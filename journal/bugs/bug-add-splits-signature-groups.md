# `add` ended the sharing of signature checks

**Found by** the reviewer of shared checks (a model), on real processes, before any release had the mode.

**How it showed.** After an `add`, each validator that restarted formed a group of its own. Its machine then had the cost
of `--verify all`, without a warning.

**Cause.** Members found each other through locks on `genesis.json`, which an agent replaces whenever it gets new settings.
Groups that had lost members also never merged.

**Fix.** The locks are on the genesis directory. A member of a group with room moves to an earlier one with room, which
costs it up to three system calls a second, and a search of the earlier groups while its own has room.

**Tests.** `TestValidatorsOfOneMachineShareChecksWithinASixthOfTheRoster` in `internal/verify/e2e`, and
`TestGroupsWithRoomMerge` in `internal/platform/memory`.
