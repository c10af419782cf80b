// Package audit checks a network against its five promises, from the outside.
//
// It shares no logic with the validator. Its evidence is what clients sent and got back, the nodes'
// HTTP answers, the last block in the data directory of a node that does not serve, and the faults
// in events.jsonl. It reads one reference chain, replays that in its own model ledger, and compares
// everything else with it:
//
//	P1  durability.go  every final answer is in the chain, at its height, and does not change
//	P2  agreement.go   every node's chain is a prefix of the reference, and its outcomes are right
//	P3  latency.go     conflict-free transfers take at most 2 s while 80% are up and connected
//	P4  partition.go   a side without a quorum accepts nothing new, and resumes after healing
//	P5  freshness.go   a read covers everything acknowledged before its node started
//
// Where the time of a fault or the size of the roster is uncertain, a late transfer is neither a
// violation nor exempt, and the verdict is unchecked. Evidence that grows with time is kept in temporary files.
// docs/audit.md describes the command and its limits.
//
// # Checks
//
// Each finding names one of these checks:
//
//	P1  results_file      the results file is well-formed, of this network, and has a final answer
//	    answer_in_chain   the chain has each answer's status, reason, height and winner
//	    answer_readable   some node that answers stores each answer's block
//	    pruned_answer     no answer is pruned while its block is stored
//	    answered_height   the node that answered does not serve from a lower height
//	    repeated_lookup   a sample of 500 answers is the same when asked for again
//	    history           with an archive node, some node stores every accepted block
//	    dropped_blocks    no recovery dropped a block that was answered or that a survivor stored
//	P2  hash_link         each block names its parent
//	    chain_prefix      each node's last block is in the reference chain
//	    divergence        no node has diverged, or is stalled at a block that it finds invalid
//	    digest            all nodes have the same digest for a block
//	    forgery           no accepted block has a signature that a node has found invalid
//	    outcome           each outcome is possible in the model
//	    double_spend      each nonce has one winner
//	    balance           the balances equal the model's
//	    next_nonce        so do the next nonces
//	    account_table     so do the accounts and their changes
//	    supply            the balances add up to the genesis supply
//	    stored_block      the nodes report the same outcomes for a sample of blocks
//	    rule_version      the model specifies each block's rule version
//	P3  latency_limit     a conflict-free transfer takes at most 2 s
//	    conflict_latency  a conflicting transfer or a retry takes at most 30 s
//	    expired_nonce     no conflict-free transfer is rejected with nonce_expired
//	P4  stall             a side without a quorum accepts no transfer that was sent after the cut
//	    resumption        every node accepts a block within 30 s of the heal
//	P5  first_read        a node's first read has every height that was acknowledged before its start
//	    read_order        a node's reads do not go back in height
//
// Where blocks are omitted or pruned, the model keeps a lower and an upper bound for each balance. Each outcome narrows
// them, and the balances that are read at the end must lie within them.
package audit
