# The audit passed a ledger that it could not check

Found by a model that reviewed the docs and the journal.

## How it showed

Under rule version 3, nodes whose balances exceeded the supply got the verdict `pass`, with a note. A test asserted that.

## Cause

Omitted checks did not count as missing evidence.

## Fix

They do now: P2 is `unchecked`, with the check `rule_version`.

## Cost

`audit` and `run` exit 3 on a correct release with new rules, until its audit model implements them.

## Test

`TestUnknownRuleVersion` in `internal/verify/audit`.
