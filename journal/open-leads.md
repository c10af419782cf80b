# Suspected bugs that nobody has reproduced

Models that tested the system saw these once, or found them by reading. None has a test. The [README](../README.md#known-issues) lists the confirmed bugs.

- By reading: 32 reads of old blocks that wait for a silent archive may give 429 to reads of recent blocks.
- Seen once: a transfer took 4.2 s when one of five nodes was killed just after another's emulated delay of 4 s was healed.
