# Suspected bugs that nobody has reproduced

Models that tested or fixed the system found these by reading. None has a test. The [README](../README.md#known-issues) lists the confirmed ones.

- A node that is restored with its memory does not pass the disk gate again, and ignores a witness that had confirmed its log before the snapshot.
