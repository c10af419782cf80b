# `run` failed for a crash in the network that it had copied

Found by a model that tested the verdicts and clients.

**Symptom.** A node of `network.from` had crashed before `down`, and the rehearsal exited 1.

**Cause.** A crash is dated by the modification time of `output.log`, which was the time of the copy.

**Fix.** The copy keeps that file's modification time. It has no cost.

**Test.** `TestCopyKeepsTheTimeOfAnEarlierCrash`.
