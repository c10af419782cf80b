# Every peer dial took a port of its own

Found by a model that tested large rosters.

## How it showed

540 validators on one machine did not resume after the fourth three-way partition, with over 90% of the CPU in the kernel. `up --nodes 2000` never
finished.

## Cause

`Dialer.DialTCP` turns a zero local address into a non-nil one, so Go calls `bind` before `connect`. A bound port belongs to one socket whatever its
destination, and once half of the 28,232 ephemeral ports are taken, each `bind` scans the range.

## Fix

Both dials of the peer network use `DialContext`, which leaves the choice to `connect`. The model that found the bug proposed this.

## Cost

None.

## Test

`TestDialsToDifferentPeersShareOneLocalPort` narrows one socket's port range to a port that another connection uses. It needs Linux 6.3.
