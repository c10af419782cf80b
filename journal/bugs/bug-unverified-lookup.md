# Nodes passed on a peer's look-up unchecked

Found by a model that followed other testers' leads.

**Symptom.** With one archive on a release that renamed a JSON field, correct nodes answered `rejected` for an accepted transfer, and named a winner that never existed.

**Cause.** The first reply with a use went to the client as it was.

**Fix.** The use must have the requested nonce, and be in the block that it names, whose header commits to its transfers and outcomes. A reply repeats the key that it searched,
and one without a `use` field is no evidence of absence. A reply that fails these checks sends the look-up to the next peer, and rules out `pruned`. A batch of remote blocks must link by hash.

**Limit.** The block is not linked to the node's own chain, which would take every header in between. A [later fix](bug-lookup-from-forked-peer.md) compares the two chains at a newer block.

**Cost.** A second round trip and one block's download, unless the block is among the cached 32,768 transfers.

**Tests.** `TestLookupPassesOnNoReplyThatItsBlockContradicts`, `TestLookupsInOneBlockShareItsDownload`.
