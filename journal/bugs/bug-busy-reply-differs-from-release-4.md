# This release and release 4 took each other's busy replies for failures

A model that tested the core found it by reading. It was reproduced only in a unit test.

**Symptom.** In a mixed network, a download of blocks, a snapshot or the genesis gave up on a busy holder of the other release, where it should wait and ask again.

**Cause.** Release 4 recognizes a busy reply by its exact text. This release added a status byte for it, changed both texts, and no longer compared them.

**Fix.** The two replies have their old texts beside the new status, and `callBytes` marks a failure with one of them as busy. That is the only comparison of a message's text, and can go with the support of release 4. It costs nothing.

**Test.** `TestBusyRepliesHaveTheTextsOfRelease4`.
