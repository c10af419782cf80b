# A promoted archive node lost its role, and the network pruned

Found by a model that tested the operator's tools.

**Symptom.** A drain had handed the only archive role to n1. Its host was then restored from an earlier backup, or returned empty and was refilled from a second directory. `status` still listed an archive, but later transfers became `pruned`.

**Cause.** The node's files lacked the role, and a node without the role retired its own name.

**Fix.** Only an explicit `"archive": false` does that. Otherwise a node that finds its name registered takes the role again. Repeating the promotion in `up` would have missed a host that boots by itself.

**Cost.** A node that is started under the name of an unretired archive becomes one. Nodes of release 2 still lose the role.

**Test.** `TestArchiveWhoseFilesLackTheRoleResumesIt`.
