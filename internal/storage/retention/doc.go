// Package retention decides which blocks a node may delete, and which node becomes an archive.
//
// Its functions are pure. Their evidence is the chain's archive set and the replies that peers gave in the
// caller's current round. No earlier report counts, because it would outlive the disk that it describes.
//
// A node deletes an expired block only if one of these holds:
//
//   - A member of the archive set has synced it.
//   - Three members with free space hold it, and precede this node in a ranking that changes every 1,024 heights.
//   - This node has less than 128 MiB free, and two members with more space hold it.
//   - The network has no archive node, and another member's retention covers the block or the chain has discarded it.
//
// A draining peer counts as no copy, and a draining or diverged node deletes nothing. A draining archive node leaves
// once archive nodes that stay have each of its blocks. Another node leaves once each of its blocks is on an archive
// node or on three members that stay, or on one if no other member accepts a copy.
package retention
