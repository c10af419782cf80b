# One slow peer stalled the downloads of healthy nodes

Found by a model that tested slow and distant links. The fix for [narrow links](bug-narrow-link-sync.md) had removed the limit of 10 s on a reply.

**Symptom.** With one peer at 0.5 Mbit/s, a healthy node served 36 to 106 s after a heal, against 0.8 s if that peer was paused.
A new node that drew a peer at 2 Mbit/s needed 164 s for the genesis.

**Cause.** A large request ended only after 2 s of silence, or after a minute. A slow peer is never silent, so it kept its share of the requests,
and blocks are imported in order. Headers, snapshots, backfill and reads of pruned blocks had the same flaw.

**Fix.** After 1 s, the node also sends the request to the holder whose last reply was fastest. The first reply wins, and a peer that lost is asked last for 10 s.
Only a complete reply cancels the first request, which is repeated if that reply is invalid. So a node whose only correct source is slow still makes progress.

**Rejected.** A minimum rate cannot tell a slow peer from a narrow local link. A first version chose the second holder by its last failure,
and spent 5 s on each other slow peer.

**Cost.** One hedged request runs at a time, for up to 5 s. Those without a result get a tenth of the time after a burst of 10 s, which is what a node
with a narrow link loses at most. A slow peer still delays a long download by about 1 s in 10. A genesis download can hold a lease at a second peer.

**Tests.** `TestSlowHoldersDoNotStallADownload`, `TestGenesisDownloadLeavesASlowPeerOnlyForACorrectOne`. `TestSlowHolderCompletesBesideFastOneWithInvalidReplies` and
`TestHedgedRequestsTakeLittleOfANarrowLocalLink` guard against side effects.
