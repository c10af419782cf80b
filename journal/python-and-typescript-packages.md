# Python and TypeScript packages

**Problem.** A payments team needed 26 lines to sign and fail over, and a database of its own to pay exactly once. Neither `pip` nor `npm` found a project in the repository.

**Where the manifests are.** `pyproject.toml` and `package.json` are at the root, so that a plain git URL installs. pip could name a subdirectory, but a user would have to know that.

**One request for each transaction.** The Go Pool's streams, budgets and suspensions take 2,500 lines, and pay off at thousands of transfers a second. These clients try the endpoints in turn, and stay with the last that answered.
They keep the Pool's two rules of safety: only a confirmed answer counts, and only a majority's refusal. They do not discover nodes, since behind a proxy the discovered addresses are unreachable.

**The store of nonces.** Options:

| Option | Why not |
| --- | --- |
| Only an interface | Every user writes the hard part |
| SQLite | Node.js 20 has none without a native package |
| One file for each payout, created exclusively | Two links, reference to nonce and nonce to reference, are not atomic together |
| **An append-only file** | Chosen. `O_APPEND` orders the records, so a nonce is a position and no lock is needed. A reader syncs before it uses another process's record |

A payout is checked before it takes a nonce, since a nonce that no transfer can use is a gap for good.

**What the tests found.** The first Python `follow_statement` assigned the cursor and the next page in one statement. So when the node was killed, it resumed one page early and repeated three entries.
In TypeScript, ending a stream raised an uncaught error in `readline`.
