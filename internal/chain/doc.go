// Package chain defines the values that validators agree on and their encodings: the genesis,
// transfers, blocks, roster changes, log records and snapshot hashes.
//
// All integers are big-endian. Decoders accept any input and return an error for malformed data.
// A Block and a Genesis are immutable once built and may be shared between goroutines.
//
// # Formats
//
// The chain's format says how a block is encoded and what the state holds. It is independent of the rule version, which
// says what a transfer does. Every proposed block has format 1, and blocks and snapshots of format 0 stay readable with
// their IDs and hashes. Any block may move a chain from format 0 to format 1, and none may move it back.
//
// A header of format 0 begins with the rule version, and a transaction has 88 bytes. A header of format 1 begins with
// the bytes 0 and 1 and then the rule version, and a transaction begins with a tag:
//
//	tag  transaction                           bytes  signed as
//	1    transfer                              89     SNT1
//	2    transfer with a reference             97     SNT2
//	3    opening of an account                 129    SNA1
//	4    key replacement                       129    SNK1
//	4    transfer to an opened account         129    SNT3
//
// With 128 added to its tag, a transaction also carries the 32-byte key that verifies it. Otherwise its sender's
// genesis key verifies it. A block is invalid if that key is not in force, if no ancestor has opened a receiver, if a
// tag is unknown, or if it has more transactions than the genesis allows.
//
// A list of parts may follow the transactions, and the block's ID covers it. Each part names the next transactions as
// one collector's batch, with up to 16 verdicts of 24 bytes. It also holds the batch's transfers that the block skips,
// such as the loser of a double-spend, because the verdicts cover them. Those are never executed or shown.
//
// The state of format 0 is the ledger, the roster and the rule schedule. Format 1 adds the key table, the archive set,
// the ancestry, and the size of the blocks since the last snapshot. It hashes the ledger as a tree of pages.
package chain
