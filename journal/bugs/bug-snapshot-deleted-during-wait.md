# `snapshot save` and `backup` failed beside a silent host

Found by the [system test](../system-test.md), whose check had then been narrowed to networks with rare snapshots.

**Symptom.** Beside a paused agent, the command said that no node has the committed snapshot.

**Cause.** It chose the snapshot by the heights in its inventory, which had waited 10 s for that agent. The nodes had stored four newer ones meanwhile, and deleted it.

**Fix.** It asks its first source for the height again. The check covers every layout again.

**Cost.** One request.

**Test.** `TestSnapshotIsSavedBesideAPausedAgent`.
