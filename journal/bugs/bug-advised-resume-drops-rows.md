# The advised resume stopped at the first run's last row

Found by a model that tested rehearsals on real processes.

**Symptom.** A replay of 1 s was continued with `--duration 1h` and interrupted. The printed command then exited 0 with 1,605 of 3,000 rows paid, and wrote 300 results.

**Cause.** The manifest had only the first run's number of rows and flags.

**Fix.** A resume records a longer schedule and an added `--ordered` in the manifest before it sends.

**Cost.** Such a resume needs a writable manifest. A copy from before it lacks the extension.

**Test.** `TestResumeWithoutFlagsFinishesAnExtendedReplay`.
