# A mix of IPv4 and IPv6 hosts was reported only as a stall

Found by a model that tested the deployment guide.

## How it showed

With one agent of each kind and four nodes, `up` timed out with `stalled` and no cause. The first attempt to repeat it used two nodes, and got the
right message.

## Cause

Only a node that hears from no peer looked for a cause, and two nodes on one host hear each other.

## Fix

A node that does not serve also names a bootstrap address of the other IP version.

## Cost

None.

## Test

`TestBootstrapAddressOfOtherIPVersionIsNamedDespiteOtherPeers`.
`TestStatusNamesMixedIPVersionsAlthoughAPeerAnswers` was [added later](../regression-tests.md).
