# A member that was restarted under another name could not be drained

Found by a model that tried other projects' public bug reports.

**Symptom.** It voted under its old name, which `status` showed as `unreachable`.

**Cause.** The roster identifies a member by its key, and the tools find its address by its name.

**Fix.** A member whose name differs from the roster's exits, and says which name to use and how to rename it.

**Attempts and alternatives.** A changed site is still accepted, and the roster keeps the old one. It did no harm in the tester's runs, and a refusal would stop nodes that work today.

**Cost.** A node that already runs under another name needs its old `--name` at the upgrade.

**Tests.** `TestMemberRefusesAnotherName`.
