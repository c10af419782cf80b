# State sync never completed behind a narrow link

Found by models that tested storage and recorded clients' histories.

## How it showed

At 3 Mbit/s, a node downloaded the same 6 MB of snapshot or blocks again and again, and stayed at height 0.

## Cause

Eight replies shared the link under a fixed limit of 10 s each, so all expired together.

## Fix

A large reply now fails when no byte arrives, or at the peer network's limit of a minute. Once every holder has timed out, or a reply has taken 30 s,
the node requests one at a time. A slow genesis download could also lose its 1 s lease between two chunks and start again; it now waits for the lease.

The timeout on silence alone would have failed under the emulation, whose outbound link held a whole frame before it wrote the first byte. That link
now writes a long response window by window, as a real one does.

## Cost

One reply of 1 MiB must still arrive within a minute, which needs about 0.15 Mbit/s. After a timeout at every holder, downloads are sequential for at
least a minute. At 3 Mbit/s the two cases took 17 and 20 s, against 16 and 17 s for the bytes alone.

## Test

`TestSnapshotDownloadCompletesBehindNarrowLink`, `TestSlowGenesisDownloadsSurviveLossOfLease` and `TestNarrowOutboundLinkDeliversStartOfLongResponse`.
