# Suspected bugs that nobody has reproduced

Models that tested the system saw these once, or found them by reading. None has a test. The [README](../README.md#known-issues) lists the confirmed bugs.

- By reading: 64 streams of old blocks that wait for a silent archive may delay a new block stream, or give it 429.
- By reading: without `--follow`, `audit` may fail P3 for the outage of nodes that crashed, were restarted by their agents, and were then stopped by a command.
