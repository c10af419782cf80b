# A graceful restart just after a pause dropped the waiting transfers

Found by a model that tested the core, on real processes. Release 4 has it too.

**Symptom.** A node held 2,000 transfers that awaited earlier nonces. After `fault pause --for 2s` and `restart`, none was paid once the missing nonce was used. Without the pause all were.

**Cause.** A node that served no reads exited at once, before its engine had delegated anything.

**Fix.** It gets the usual 3 s if its engine has pending transfers. All 2,000 are now paid after pauses of 2, 8 and 25 s.

**Cost.** Such a node takes up to 3 s to stop.

**What is left.** A node that is stopped while it replaces its engine, as when it loads a snapshot, still drops them and logs that.

**Test.** `TestNodeThatIsCatchingUpGetsTimeToDelegateItsTransfers`.
