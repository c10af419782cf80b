# Suspected bugs that nobody has reproduced

There are none at present. The [README](../README.md#known-issues) lists the confirmed bugs.
