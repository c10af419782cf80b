# A host that only one registry listed was ignored

Found by a model that tested the operator's commands on real processes.

**Symptom.** One of two hosts was down while another operator added a third. The first operator's `down --delete` and `credential rotate` exited with 0 and missed that host.

**Cause.** Since [an earlier fix](bug-one-registry-copy-controls-hosts.md), `MergeCopies` drops an entry with one witness, so an unknown host counted as absent.

**Fix.** An observation lists such addresses as `UnconfirmedHosts`. No command calls them. `down` and the credential commands act on all other hosts, name these, and fail; `down --delete` deletes nothing without `--force`. The owner keeps a retired authority for them, so `up --hosts` can still add them.

**Cost.** A forged registry makes those commands, and the shutdown in `recover`, fail until its host is revoked or removed. Revocations and rotations still take effect.

**Test.** `TestDirectoryFollowsAHostThatOnlyOneRegistryLists`. [Signed entries](bug-registry-is-unsigned.md) have since replaced this fix.
