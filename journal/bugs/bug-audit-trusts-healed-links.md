# `audit` still trusted some link faults that another operator had healed

Found by a model that tested the verdicts and clients.

**Symptom.** It failed P4 if the node was later drained or had a slow link, and it exempted late transfers for a slow link that had ended long before.

**Cause.** A host's report counted only if the node was present and had no link fault of either kind. A heal recorded only partitions.

**Fix.** Each kind is judged separately. Heals, drains and new slow links record `active_cuts` and `undegraded_nodes`, and the first event that lacks a fault bounds its end.

**Cost.** One optional field, and one status query before a drain or a slow link.

**Test.** `TestDrainShowsAnUnloggedHeal` and `TestSlowLinkWithAnUnloggedHealExemptsNoTransfer`.
