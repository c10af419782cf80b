# Switching between `--verify all` and `budgeted`

**Problem.** The mode was a parameter of the genesis, and the genesis files of releases 1 to 3 mean `all`. So an upgraded network could never use verdicts, and stayed at about a third of the new rate.

| Option | Verdict |
| --- | --- |
| Upgraded networks get `budgeted` | It changes their fault model without the operator's consent |
| A change on the chain, like a rule version | Atomic, and survives a backup. But it adds a field to the state, a kind of change and a request protocol, for a value that no rule of the chain reads. Not built |
| **A setting of each validator, with the genesis as its default** | Chosen. It uses the rolling restart and the hosts' copies of the settings, as `--retention` does |

Mixed modes are safe, since a verdict never makes a block valid for a validator that does not count it. Two things had to change:

- **Backing or reporting.** Only a `budgeted` process logged which it had done. A restart into `all` on the same binary could have found a forgery in a block that it had backed, and reported it. Both modes now log and obey those records.
- **A validator with `all` answers requests for verdicts.** Peers cannot see its mode, and would otherwise have spent their six requests for a batch on refusals. It gathers none itself, so a network that keeps `all` pays nothing.

The cost: during a switch the network carries only what `all` does, a host that was down keeps its old mode until the command is repeated, and a restored backup starts in the mode of its genesis.
