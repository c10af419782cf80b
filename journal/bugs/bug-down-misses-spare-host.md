# `down` did not cancel the first start on a spare host

Found by the [system test](../system-test.md), in seed 45405.

**Symptom.** `down` succeeded while another directory's `churn` started the first node of a host, and that node kept running.

**Cause.** A host recorded a stop only if it had the genesis, since the record was in its directory of nodes.

**Fix.** The record is in the host's root directory, and every host writes it.

**Cost.** `stopped-at` and `down-at` have moved. An agent that is upgraded forgets the last stop, which matters only to a command that runs meanwhile.

**Test.** `TestDownCancelsTheFirstStartOnASpareHost`.
