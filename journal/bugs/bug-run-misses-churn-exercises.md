# `run` missed the exercises of nodes that churn deleted

Found by a model that tested the verdicts on real processes.

**Symptom.** Churn drained four nodes, and `require: {default: [leave_roster]}` failed.

**Cause.** Exercises are read from the logs at the end of the run. Churn deletes a drained node's files, and the run kept only those logs that showed a failure.

**Fix.** Of every other deleted log, it keeps the lines that show an exercise. The checks for extra starts and lost heights read those too.

**Cost.** Memory for a few lines for each start of a deleted node.

**Test.** `TestExercisesOfANodeThatChurnDeletedCount`.
