// Package readiness owns the gates that a starting node passes: its disk is not an old copy, it holds
// enough blocks to vote, and it has accepted enough to serve reads.
//
// # The gates
//
//  1. Disk. Peers remember the highest vote sequence that they have heard from each member. The node waits for the
//     answers of 11 peers or of a majority, whichever is fewer. In a roster under ten it waits for a quorum, and
//     briefly for every unsuspected member. If too few of the peers have checked their own disks, as in a cold start,
//     it waits up to 1 s for every member. An unverified log needs every member, or enough members with checked disks
//     that each quorum contains one.
//  2. Voting. The node holds a chain as high as any that those peers have accepted.
//  3. Reads. Every answer states the greatest height at which its sender has locked or accepted a block. The node
//     serves once it has accepted a height T for which the answers given after its start are evidence that a quorum
//     stated at most T. A block acknowledged above T would have been locked by a quorum, so there is none.
//
// A node returns to the first gate after a pause of 1.5 s, because its machine may have been restored with its memory.
// It returns to the third when it falls 32 blocks behind.
//
// # Claims of single peers
//
// One peer may be the only witness of an old disk, or may run a faulty release. So its claim holds the node back until
// evidence retracts it:
//
//   - A claim of a greater height lasts until the recent answers of a quorum, or of most of a sample, are below that
//     height.
//   - A claim of a later epoch stops voting and reads. It counts only with the header and the ID of a block of that epoch.
//   - A claim of a vote that the log lacks stops voting. It counts only with its receipt, which is the start of the
//     packet with that vote. It lasts until the node has caught up and the others have accepted 32 more blocks, and
//     has no timeout.
//
// Each answer carries its proof, so none is lost or late. Those of release 4 carry none. Their claims count until the
// claimant denies the epoch over a stream, or replies with a receipt that shows no lost vote.
//
// If a quorum remembers lost votes, or 11 members that are most of those asked, the node takes a new key.
package readiness
