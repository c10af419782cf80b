# Suspected bugs that nobody has reproduced

Models that tested the system saw these once, or found them by reading. None has a test. The [README](../README.md#known-issues) lists the confirmed bugs.

- By reading: 64 streams of old blocks that wait for a silent archive may delay a new block stream, or give it 429.
