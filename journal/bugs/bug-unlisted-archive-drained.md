# `drain` gave up the only history of an unlisted archive node

Found by a model that tested the fixes of the operator's tools.

**Symptom.** The only archive node was evicted, on a host that another directory had added. `drain NAME` exited 0, and look-ups said `pruned` although its disk was intact.

**Cause.** The check for missing heights applied only if one of the directory's own hosts was silent.

**Fix.** It also applies to the unlisted archive node, unless this directory has already given that one up.

**Cost.** Giving up such a node's only copy takes `host remove --force` or `retired_archives`. The refusal names both.

**Test.** `TestDrainHandsOverTheRoleOfAnUnlistedArchive`, which used to expect the unsafe drain.
