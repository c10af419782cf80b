# A repaired machine displaced its spare

Found by a model that tested the operator's tools.

**Symptom.** A spare had taken a dead host's address and nodes. When the repaired machine was added, `up --hosts` recorded a move to it. Every `up`
then failed, and `down` exited 0 with the spare's validators running.

**Cause.** The names of a machine's nodes overrode its ID, even while the recorded host answered. A plain `up` did not record the spare's ID either.

**Fix.** Names identify only a machine with an unknown ID, and the machine at the recorded address wins a tie. `up` records new IDs. `up` and `down`
stop the superseded copies, `attach` lists each name once, and `host remove` deletes a copy whose blocks other nodes keep.

**Cost.** None. If the spare is silent when the repaired machine is added, the repaired one at first still took the nodes back.
`network.json` now keeps the IDs of replaced machines (`TestRepairedMachineLeavesItsNodesToASilentSpare`).

The tie rule caused two more bugs: [bug-spare-displaced.md](bug-spare-displaced.md) and [bug-attach-superseded-copies.md](bug-attach-superseded-copies.md).

**Tests.** `TestRepairedMachineLeavesItsNodesToTheSpare` in `internal/operator/cluster`.
