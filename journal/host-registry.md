# One list of hosts for all operators

**Problem.** Each operator's directory had its own list of hosts and nodes, and every command took that list for the network.
Model testers showed five failures on real processes with two directories: `down --delete` left a quorum serving, a repeated `down` exited 0,
a rotation missed hosts, a stale `up` created removed nodes, and two `add` commands shared a name.

**Invariant** (`observe.QueryWholeNetwork`). Each host and validator that the roster or any host names has shown the command's effect, or
was given up, or the command names it and fails. An irreversible step checks first.

| Option | Result |
| --- | --- |
| Check the roster before each step | A stopped network has no roster, and a roster has no agent addresses. The command could only refuse. Kept as the second source, for hosts that release 4 added |
| Put the list in the settings that hosts already store | Every description carries the settings. By calculation, 500 hosts with 40 KB each make 20 MB for each of a command's several passes. Writers also replace the settings without a lock, and release 4 drops unknown fields |
| Put it on the chain | `down` and a rotation must work without a quorum |
| A registry file that each agent merges under its lock, with a 16-character digest in each status | Chosen. An observation makes no further call unless a digest is new, and then one for each digest |

**Rules.**

- An entry is keyed by the host's ID and has a version. A directory changes it only when it changes its own record, so publishing an outdated copy undoes nothing.
- Drained and deleted names only grow. They change a directory's entry only if the node's host answers and shows no sign of the change.
- `up` and `host remove` publish to all hosts. A drain, a deletion and a name claim reach seven, since a churn makes several each second.
- `host remove` publishes before its own directory forgets the host, so that it can be repeated. `attach` drops the directory's copy: the first version kept it, which brought back the hosts from before a restore.
- Names are claimed as a set of ranges. With a counter, two claims that the first host had ordered could refute each other on the second.

**Limits.** Two `add` commands can still share a name if their first seven answering hosts are disjoint. A directory whose hosts were all removed learns nothing, so its `down` fails.
Agents of release 4 keep no registry, so there the commands only name the unreached validators of the last roster, and names are not claimed.
A directory adopts the address that another one uses for a host, which may not work from its own machine.

**Cost.** `add` makes two more rounds of calls, with a sync on up to seven hosts. A drain and `host remove` make one more. `up --hosts`, `host list`,
`release push` and the credential commands make one more observation, which a dead host delays by up to 5 s. This was not timed on a large network.

**Tests.** `TestCommandsAccountForTheWholeNetwork` runs seeded changes of two directories that never attach again. `TestEveryDirectoryListsTheHostsOfTheLastChanges` checks the merge.

## Signed entries

| Who is believed | Result |
| --- | --- |
| Any host | One stolen host decided which hosts the owner controlled |
| Two hosts that agree | Two stolen hosts did. A true entry with one copy could be neither followed nor ignored, so commands failed on it |
| An operator's certificate | Not built. Each rotation voids the signatures, and each entry would carry about 600 bytes |
| An HMAC under a key from the account seed, the genesis hash and the restore's epoch | Chosen. Every operator of release 4 has the seed and no host does. Tags are deterministic, so equal registries keep equal digests |
