# `account open` opened two accounts when another directory repeated it

Found by the model that wrote [the first fix](bug-repeated-open-makes-two-accounts.md).

**Symptom.** An opening timed out beside a load. Another directory repeated it after the load, while it was still pending, and both were accepted.

**Cause.** Only the first directory knew the pending nonce.

**Fix.** Before it sends an opening, the command stores its nonce with the agents that keep the leases, and it removes that record once the nonce is decided. A repetition closes each stored nonce with a transfer of amount 0, and then searches the chain for the opening.

| Other options | Verdict |
| --- | --- |
| A key opens only one account | Changes the execution, so release 4 would diverge |
| First raise the account's next nonce to the opening's | A later load skips that nonce, and so does the repetition after it |
| Wait until the load has ended | A load may run for days, and any client can still skip the nonce |

**Cost.** Two calls to those agents for each opening, and the file `genesis/pending-openings.json` there. As with leases, a command goes on without an agent that is down or runs release 4, so one of them must answer both commands. Otherwise the two directories share nothing, and a node that holds the first opening may be cut off. Only a refusal of every opening during that fault, and beside agents of release 4, would cover it. The case "without an agent" of the first test is its expected failure. The printed `--nonce` and `--reference` need no agent.

**Tests.** `TestOpeningThatIsRepeatedDuringOrAfterALoadOpensOneAccount` and `TestAgentStoresAnOpeningOnlyWhileItIsUndecided`.

## An attempt without agents

With nothing shared but the chain, the repetition cannot tell whether a cut-off node holds a first opening. So it must use up every nonce that the first command could have chosen, or refuse. Each way to do that breaks documented use.

| Way | Result |
| --- | --- |
| Every opening takes the lowest unused nonce from 2^32 on | Built, and undone. The case "without an agent" passed. But every funder's `next_nonce` became 2^32+1, which takes it out of generated load for good. After one opening from each of four accounts, `replay` failed with "a generated load needs at least 2 accounts". By reading, `--keep-nonces` for a funder must then read every block, and is refused once one is discarded |
| Close the first nonce of every gap, and the next one beside a load | Not built. Those nonces belong to a running load, to a replay that can be resumed, or to a client |
| Refuse unless most of the agents answer | Not built. `account open` would fail while one of a site's two agents is down, and from the upgrade of the command until that of the agents |

So the known issue stays. Both accounts have the requested key, so its holder can return the second amount.
