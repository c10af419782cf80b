# Only one directory knew that a node had missed its drain

Found by the [system test](../system-test.md), in seed 43934.

**Symptom.** One directory drained a node whose host was cut off. The node ran again after the heal, and the other directory took it for active, while the first refused a rolling restart.

**Cause.** A directory applied the registry's drained names only to a node whose host had no record of it.

**Fix.** It applies them whenever the host answers without knowing of the drain. Every directory then shows the node as draining, and can finish the drain.

**Cost.** None.

**Test.** `TestEveryDirectorySeesAMissedDrain`.
