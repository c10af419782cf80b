// Package store keeps a validator's data directory: its key, log, snapshots and history.
//
//	lock                                   held by the one open Store
//	origin                                 its own file ID, by which a copy of the directory is recognized
//	log/identity                           the ValidatorID; valid only beside log segments
//	log/NUMBER-BASEHEIGHT.log              one frame for each Commit, and an empty marker frame once it is closed
//	log/NUMBER.spare                       a pruned segment, which a later one overwrites
//	log/end                                the log's length and last page, as of SyncLogEnd
//	snapshots/HEIGHT.snapshot, .partial    a manifest frame, then the encoded state
//	history/HEIGHT.DIRECTION.open          one frame for each accepted block, from HEIGHT up or down
//	history/HEIGHT.DIRECTION.sealed        the same, then a table frame, the nonce index, length(8)
//	history/HEIGHT.DIRECTION.damaged       either of them, while its intact blocks are being copied
//	history/checked                        the heights of version 1 whose outcomes are proven
//	history/HEIGHT.ascending.stub          the headers of blocks that are in the history stores
//	history/stores, cache                  those stores' URLs, and the blocks last read from them
//	history/origin, kept-stores            the directory's identity, and the stores that stay during a removal
//	index/                                 an archive's index of accounts and nonces
//	quarantine/                            damaged files, which only an operator deletes
//
// Options.MarkDirectory holds the high-water mark of each key's log, which exposes an old disk, and the
// file receipts, with one frame for each member, which exposes the old disks of peers.
//
// Whatever Log.Commit, History.Sync or SaveSnapshot acknowledges survives a power loss, provided
// that the disk honors fsync and that a write leaves the other bytes of its sector intact.
// All methods but Close are safe for concurrent use.
//
// # Frames
//
// Every file consists of the frames of package frame. Integers are big-endian, and sizes are in bytes.
//
//	log segment     for each commit, a frame with entries of length(4) record
//	log/end         two slots of 8 KiB, written in turn: id(8) segment(8) length(8), then the log's last partial page
//	mark, origin    segment(8) length(8) segmentFileID(16) ownFileID(16) isFinal(1); a file ID is inode(8) creationTime(8)
//	snapshot        height(8) blockID(32) size(8) count(4), and the SHA-256 of each chunk of 1 MiB; then the state
//	open history    for each block, a frame with length(4) block count(4) outcomes
//	sealed history  the same, then seed(8) bucketCount(4) count(4) and the blocks' offsets, then the nonce index
//	nonce index     buckets of 64 bytes: 15 entries of fingerprint(2) blockOrdinal+1(2), then a checksum
//	stub            a sealed segment whose frames end after each block's header, with the object's key and bounds
//
// # Old disks
//
// A validator that has forgotten a vote must not vote under the same key. So it takes a new key at its start if:
//
//   - its history has a block that its log has not accepted;
//   - its log ends before its mark, or before log/end and cannot be repaired from that file;
//   - it has since served as a member under another key;
//   - it had not stopped cleanly, and its log is a copy while its mark is the original; or
//   - its data directory is a copy, and its mark is missing.
//
// It keeps its key, but its log is unverified, if the directory was copied together with its mark, if the mark or
// log/end is unreadable, or if the log ends in an invalid frame that may have been acknowledged. A copy is recognized
// by its inode and creation time, which needs Linux and a file system that stores creation times. The mark is synced
// only at a start and a stop, so it may be behind the log, but never ahead of it.
package store
