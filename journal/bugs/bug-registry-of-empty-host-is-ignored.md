# The registry of a host without nodes was not read

A model that tested the operator's commands on real processes found it.

**Symptom.** A host was added while only a host without nodes answered. Another owner's `credential rotate` then exited with 0 and missed the new host.

**Cause.** A registry's digest comes with the statuses of nodes, so such a host gave none.

**Fix.** A command's first observation reads the registry of each host without nodes.

**Cost.** One more call to each of those hosts for each command.

**Test.** `TestDirectoryReadsTheRegistryOfAHostWithoutNodes`.
