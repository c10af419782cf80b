# The launcher and the host agent

**Problem.** The same commands must run 5 validators on a laptop and 2,000 on 250 hosts, with no
controller that stays alive, and must survive being killed at any point. Public reports of other
launchers show the failures to avoid: leftover processes that hold ports, a "running" network after a
reboot, and ports that change on restart.

All figures are from one shared 32-core AMD EPYC virtual machine whose load average was between 18 and
370 because of other work. They are single runs. Options without figures were rejected by reasoning,
not built.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| One machine and many | One `Host` interface of batched calls, in process or over mutual TLS | A local agent process: a controller to leak. SSH: runs arbitrary commands. |
| Which process is ours | PID, start time and boot ID | A PID file: reuse. A lock that the child inherits: says "alive" but not which PID. |
| Killed between spawn and record | `/bin/sh` waits for a line on a pipe and then executes the node. The line is sent after the record is synced; a closed pipe ends the shell. | The node records itself: a `down` can run before it has. |
| Whether a drain finished | The node writes a `drained` file | The exit status: a later command is not the parent. |
| Ports | Random pair, probed, then claimed by a symbolic link to the node's directory | A probe alone: two launchers pass it together, and it cannot see stopped nodes. A loopback address for each network: macOS has only one by default. |
| The 40 MB accounts file | Two uploads; each host that has it serves two others at a time | 250 uploads: 10 GB from one machine. Downloads by the nodes from a few seeded hosts: the same 10 GB from those few. |
| A host fails during `up` | Its nodes move within their site. Creating never starts a node, so the abandoned copy of a genesis key never votes. | One create-and-start call: a lost reply would leave two voters with one key. |
| An interrupted `add` or `drain` | The record names the launcher's process; the next command takes over if that is gone | Taking over every unfinished node: concurrent adds would share one. |
| Combining partitions | Each has a random ID, and a node's side is the sum of its IDs | One side number: overlapping partitions overwrite each other, and `--for` cannot undo one alone. |

## Measurements

`BenchmarkLauncherAtReferenceSize`: 250 agents in one process, 2,000 mock validators, 1,000,000
accounts, loopback, load average 68 to 78.

| Create | Start | Status | Down | Delete |
| --- | --- | --- | --- | --- |
| 9.55 s | 3.72 s | 0.48 s | 1.49 s | 2.47 s |

That bounds the launcher's own work only. Network delay and 2,000 real start-ups are not in it.

With real validators:

| Case | Result |
| --- | --- |
| `up`, 6 nodes, 100,000 accounts | 1.2 s |
| `demo` under `go run`, pinned to 2 cores, warm build cache | 13.2 s |
| 6 agents, one stopped with SIGSTOP | `up` 5.9 s, `status` 1.8 s, both naming the host |
| An agent and its nodes killed, the agent restarted | All served again at the next check, 4 s later |
| A release that credits odd accounts one unit too much, 7 nodes, 300 transfers/s | The rollout stopped after its first node, in 2.1 s. Rollback with `--resync`: 7.8 s. Slowest transfer: 556 ms. |
| `churn --max-down 0.3`, 7 nodes, 15 s, no load | 0.93 actions/s, 1 skipped, none failed |

## From 250 hosts to 1,000

The timeouts were constants: 1.8 s for a status and 5 s to connect. On a network that sets up a path at the first packet, 1,000 first
packets can take seconds, and `up` would have placed no node on a host that was merely late. A dead host and a late one differ only in time.

| Option | Outcome |
| --- | --- |
| Longer constants | Rejected: one dead host among six would cost every `status` 15 s. |
| Wait while other hosts keep answering | Rejected: nothing bounds the silence before the first answer. |
| A flag | Rejected: every command needs it, and the launcher knows the host count. |
| **15 ms more for each host, granted once to a silent one** | Chosen. Without the second half, one dead host would slow each poll of `churn` and `up` to 17 s. |

Reading the code for that size found five more faults, none of which had shown at 250 hosts:

- A failed copy of the accounts was retried as an upload from the operator's machine, without a limit on how many ran at once. It now goes to the next idle source.
- `up` never started the nodes of a host that missed its first query, and then failed because they were stopped.
- `churn` began one action for each poll of all hosts, so a slow poll capped its rate. It now takes every turn that is due.
- A selector with `--host` or `--site` queried every host.
- `network.json` was decoded for each poll and each `ConnectHost`. It is now decoded when its bytes change.

One run with 1,000 agents in one process on loopback, 1,200 mock validators and 20,000 accounts, on 6 cores at `nice -n 19`. For the first 7 s of
each command, each new connection was held for a random part of what remained of them.

| `up` | `status`, then again on the same connections | `add --count 5` | `churn --rate 2`, 30 s | `down --delete` |
| --- | --- | --- | --- | --- |
| 16.3 s | 7.4 s, 0.42 s | 7.6 s | 1.87 actions/s, none failed | 9.4 s |

## Wrong guesses and failures

- **Port claims under `TMPDIR`.** Ten runs killed `up` with SIGKILL after 50 to 700 ms and ran it again.
  None leaked a process, but in one a node found its API port taken. Other launchers on the machine had
  another `TMPDIR`, so their claims were invisible. That is the likely cause; the port's holder was gone
  before it could be identified. With the claims in `/tmp`, 50 more runs with random kill times had no
  failure and no leak. Different users are still separated only by the probe and the random choice.
- **A fixed wait for digest checks.** A ledger bug shows 32 blocks after it acts, so an upgrade waits
  between batches. With a 5 s cap, upgrading 7 idle nodes took 42.5 s, mostly to check empty blocks,
  and the cap was too short below 7 blocks/s. Now the wait ends after 1.5 s on an idle chain and lasts
  up to 15 s otherwise: 18.6 s for 7 idle nodes.
- **Upgrading in name order.** n0 is an archive node, so a bad release reached the history first, and
  the rollback's `--resync` would have been refused. Archive nodes now go last.
- **Restart as one host call.** It could not say when the old process had gone and the new one had
  begun, which the audit needs for P5. It is now a stop and a start, which finish despite an interrupt.
- **One timeout for all host queries.** With one silent host, a 1 s pause on another took 6.0 s, because
  resolving the selector waited 5 s. That query now waits 1.8 s.

## The rules in detail, at `f21ef4da`

### Starting and stopping

`up` creates the network, or starts and resumes the nodes of the existing one. It returns when all
nodes serve, or 3 s after 98% of them do. If a node could not start, has exited or has diverged, `up` names
it with the cause and exits with status 1. `--min-ready F` accepts any failure of the nodes beyond that share.
`up` waits 20 s for a silent host whose nodes it needs, or until `--timeout` if that is given. It restarts a running node that hears no peer
for 5 s without a fault, which gives it the present addresses.

`up --to-release NAME` starts every node of an existing network on another release, all at once.
Use it for a release that cannot run beside the previous one. No command, even with `--force`, starts a node that has data on a release with a
lower peer protocol version, which could not read that data.

| Flag | Default | Meaning |
| --- | --- | --- |
| `--nodes`, `--accounts` | 6, 100,000 | Genesis validators (at most 20,000) and accounts (at most 200,000,000, if they fit in memory) |
| `--balance`, `--balances FILE` | 1000000000 | Opening balances. Accounts beyond the file get 0. |
| `--sites` | 1 | Or as many as `--site-rtt` or the agents imply |
| `--site-rtt` | none | Emulated round trips for sites 0-1, 1-2 and 0-2, or one value for all pairs. One machine only, so any `--hosts` must have loopback addresses. |
| `--archive` | one a site | Nodes that keep all history |
| `--retention` | 512MiB | History that each other node keeps, or more while no archive node has it; at least 4MiB. `restart --retention SIZE` changes it, with `--all` for later nodes too. |
| `--release` | this binary | See Releases |
| `--receive-interval` | 5ms | How often a node reads datagrams, at most 20ms. A longer interval saves CPU and adds latency. |
| `--consensus`, `--evidence`, `--proposers`, `--sample-size`, `--theta`, `--epsilon`, `--query-rate`, `--max-block-transfers`, `--verify`, `--signature-budget`, `--depth`, `--snapshot-interval`, `--eviction-timeout` | see `snownet params` | Protocol parameters, fixed at genesis |

A flag that contradicts an existing network is an error. A one-machine network listens on 127.0.0.1
only, on ports from 20000 to 31999. A node keeps its ports for life.

`down` cancels the other commands, stops all nodes (SIGTERM, and SIGKILL after 10 s) and ends all partitions. `down --delete`
also deletes the network's files, and leaves any others in the directory and in its subdirectories, except those of the nodes. It names an unreachable host whose nodes have all drained, and leaves that host's files.
`up` refuses to create a network over a file of yours that has one of its names, such as `settings.json`.

`down` and `up` cover every node that the agents hold, whoever added it. `down` exits with status 3 if nodes that it does not know may
still run: on a silent host without listed nodes, or on a host that the directory lacks. Validators that were started by hand keep running.

### Addresses

Validators advertise the name or address in the hosts file, unless the agent has `--advertise`. Hosts may use IPv4 or IPv6, but all
of a network use the same. If a host maps its own name to a loopback address, as Debian does, its validators advertise the address at
which the operator reached it. The commands ignore `HTTP_PROXY`.

A node that hears from no peer finds out why, and `up` and `status` print the cause.

Keep `--dir` on a local file system: NFS cannot lock a directory. Set `net.core.rmem_max` to at least 1 MiB, or the kernel
caps a validator's receive buffer, and drops datagrams when the core is busy.

### Sizing

At 30,000 transfers/s, four validators keep one Zen 5 core half busy. For higher rates, put fewer on a core. Plan a quarter of a core, 256 MiB of memory and 1 GiB of disk for each validator.
Many accounts need more memory. The nodes of a host share one copy of the accounts file (40 bytes an account). The operator's
machine uploads it twice, and the agents copy it from each other. A command keeps one to four
connections to each host, so the operator's hard limit on open files (`ulimit -Hn`) should be ten times the host count.

An archive node also needs disk for the whole chain. Replacing one copies that chain, so keep at least two.

`status --json` of 2,000 simulated validators on 500 agents takes 1.4 s while 25 of the agents are dead, of which 1.3 s is the wait for those.
The agents run in the same process, on one core of an AMD EPYC virtual machine, so the figure includes no network delay:

```sh
taskset -c 0 go test ./internal/operator/cluster -run '^$' -bench StatusWithDeadHosts -benchtime 5x
```

### Generate a long chain

```
snownet generate --transfers 50000000 --accounts 1000000 --nodes 12 --sites 3
snownet up
```

`generate` takes the flags of `up`, and `--transfers`, `--block-transfers` (500) and `--seed`. It signs and executes every transfer, with Zipf(1.1) senders and receivers and no double-spends. Empty blocks then extend the chain until it has committed to a snapshot. Archive nodes get all history and its index. The others start from the snapshot. With `--history-store`, it uploads and drops the old blocks as it goes, and fails if a store does.

It works for networks that have never run. If it is interrupted, run it again before `up`. Each archive node of that machine gets its own copy, so the disk needs room for all of them.

With `--hosts`:

- The first host in the file that can take a node gets `n0`, which is the first archive node. The operator's machine signs the transfers and sends them to that host, whose agent executes and stores the chain. No host receives an account key.
- The hosts copy the snapshot from each other. If hosts fail meanwhile, up to 10% of the nodes are skipped, and catch up from their peers after `up`. With more, the command fails and keeps the chain: run it again.
- Archive nodes on other hosts backfill the history after `up`. The other genesis validators backfill none of it (`min_backfill_height`), and ask archive nodes about generated transfers.
