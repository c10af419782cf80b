# `status` gave the wrong advice after a failed `add`

- **Found by** a model that tested the operator's tools on a full disk.
- **Symptom.** `status` said that `up` creates the node again. `up` exited 0 without it.
- **Cause.** Only `add` takes over a node that a failed `add` left in the state `creating`, but that node got the reason of one that has lost its files.
- **Fix.** `status` says to repeat the `add`.
- **Test.** `TestStatusNamesTheCommandThatFinishesAFailedAdd`.
