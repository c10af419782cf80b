# Suspected bugs that nobody has reproduced

Models that tested the system saw these once, or found them by reading. None has a test. The [README](../README.md#known-issues) lists the confirmed bugs.

- By reading: a `replay` outlasts a `down --delete` from another operator's directory, as it does a plain `down`, because its own directory keeps the genesis.
