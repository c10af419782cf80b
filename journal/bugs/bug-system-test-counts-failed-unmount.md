# The system test took the remains of a failed unmount for a node's data

Found by the [system test](../system-test.md), in seed 740928: "`down --delete` has left" a path.

One action deleted a data directory, and another then tried to unmount its `log/`. That failed, and left the empty parents of its destination, which the last check took for a data directory.

The product was not involved. A failed unmount now removes those parents.
