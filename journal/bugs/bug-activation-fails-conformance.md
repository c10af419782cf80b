# `check` failed a correct release while its fee was being activated

Found by a model that tested rehearsals.

## How it showed

Beside `rules activate`, `check` exited 1 with "does not conform" in 6 of 11 activations, although `audit --rules` passed.

## Cause

After a violation, the check asked the node's status whether the rule version had changed. The node refreshes that
field every 100 ms, so it could still name version 2 after the check had paid a fee of version 3.

## Fix

The check also reads the rule version of the newest block that it has seen. If either has grown, it repeats under that
version, which skips the checks that need a known ledger.

## Cost

One more request after a violation.

## Test

`TestViolationIsJudgedByTheRuleVersionOfItsBlock`. The same rejection in a block of version 2 still fails.
