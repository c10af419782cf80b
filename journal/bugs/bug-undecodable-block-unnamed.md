# A stall over an undecodable block named no cause

Noticed by a model while it fixed [stalls over signatures](bug-signature-stall-unnamed.md).

**Cause.** A block in another encoding was only counted as a malformed packet, so the status said "no block accepted".

**Fix.** A stalled node reports a disagreement if a live member has sent it such a block since its height last moved. It names that sender and the decoder's error. It costs nothing.

**Test.** `TestStallOverAnUndecodableBlockIsADisagreement` in `engine`.
