// Package snow decides between the children of one block.
//
// A Decision holds one validator's preference, vote and lock for one parent, and the evidence that
// a quorum backs a vote or a lock. The caller draws the samples, makes votes and locks durable before
// they are reported, and accepts in height order. Nothing here reads a clock or is safe for
// concurrent use. docs/consensus.md has the argument.
//
// # Invariants
//
// Safety rests on these rules, which this package and its caller share. Each has a script in engine/testdata/scripts.
//
//  1. The preference is computed again at the moment of voting. A restart restores the highest lock from the
//     validator's own.
//  2. A validator backs only blocks that it holds and has verified. It never adopts a lock of ballot 0 by hearing of
//     it.
//  3. Votes, locks and blocks stay on every branch until a decision passes or excludes them. A full tree refuses new
//     blocks instead.
//  4. A vote or a lock counts only at its own height.
//  5. A block's validity depends only on that block and its ancestors.
//  6. A process marks at most one child of a parent as owned, even if that child was lost. A restarted proposer owns
//     nothing.
//  7. After a rollback, a validator may hold a lock of ballot 0 on a block that it now finds invalid. It keeps and
//     serves that block, and ignores the lock only once a quorum reports the block invalid, or GetVetoSize members
//     report that, and a vote in a later ballot without any lock.
//
// # The pooled test
//
// Let q be the quorum, L the set of unsuspected validators, and p = (q-1)/|L|. A first round of n queries with c
// backers has the value below, in which an unanswered query counts against the claim:
//
//	T = u^(n-c) * (u + (1-u)/p)^c
//
// The validator itself, and each peer that a later round draws, contributes the factor w + (1-w)*T, or w if it has
// reported no tally. A round's product P enters as 0.05 + 0.95*P. The test passes when the product over all rounds
// reaches 3/epsilon, for one of three fixed pairs (u, w). The error bound needs these rules:
//
//  1. A validator has one draw for a parent and a height. After a timeout it asks the same peers again.
//  2. |L| is fixed at the draw, from that height's roster.
//  3. Tallies of different heights are never combined.
//  4. A tally is reported only with a durable lock, and not with one that was restored at a start.
//  5. Peers are pooled before their tallies are seen, each once, and never the validator itself.
//  6. Drawn peers count whether or not they answer.
//  7. A query carries no lock, block ID or set, so being sampled cannot change what a peer backs.
package snow
