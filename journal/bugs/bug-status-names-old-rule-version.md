# The rehearsal of a correct fee failed

**Symptom.** The scenario in docs/rules.md, run as written, ended with "a transfer of 0 from an empty account is rejected/insufficient_funds, expected accepted", at the moment of the activation.

**Cause.** A conformance check that spans an activation is repeated: after a violation it reads the node's status, and compares the rule version with the one before. The status took that version from the
supervisor's periodic sample. So a node could answer a transfer under version 3, and then still report version 2. The test of the example required only P2 and the step, and never saw it.

**Fix.** The engine's step stores the version before it queues the answers. `TestFeeExampleRollsOutUnderLoad` polls the status through an activation, and failed before the fix.
