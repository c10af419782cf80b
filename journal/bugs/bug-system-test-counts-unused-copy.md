# The system test took an unused copy of a removed node for a node

Found by the [system test](../system-test.md), in 5 of 8 runs of seed 700224: "n5 does not run".

`add` had created n5 on one host, lost that host's reply, and created it on another. The first copy never ran. Later, `host remove` drained and deleted the real n5, and the registry recorded that.
The test knows a copy as superseded only while the drained original exists. It made up for the deletion in one action, and only for copies on the replaced host.

The product was right. `removeHost` now records, in every action, the other machines' copies of the drained nodes that it deletes. The seed then passed 8 of 8 runs.
