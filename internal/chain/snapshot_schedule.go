package chain

import (
	"cmp"
	"math/bits"
)

// The defaults of ScheduleSnapshots. See journal/paged-state.md and journal/rolling-restarts.md.
const (
	// The bytes of blocks between snapshots bound what a new or restarted node replays. They are four times those of a
	// snapshot, at about 6 bytes an account, from minSnapshotBytes to largeSnapshotBytes, and then at least half of them.
	minSnapshotBytes, largeSnapshotBytes     = 24 << 20, 64 << 20
	blockBytesPerAccount, minBytesPerAccount = 24, 3
	minSnapshotStep                          = 128
	// The delay is 2*Depth blocks up to maxShortDelayAccounts. Above that it is at least twice as long, and 2*Depth for each
	// accountsPerDelay. A longer one spreads the hashing over more blocks, and makes a new or restarted node replay more.
	maxShortDelayAccounts, accountsPerDelay = 1 << 22, 1 << 24
	// accountsPerIntervalBlock is the number of accounts for each block between the snapshots of an idle chain.
	accountsPerIntervalBlock, maxDefaultSnapshotInterval = 2048, 16384
)

// ScheduleSnapshots returns p with the snapshot schedule of a new network of accountCount accounts.
// If isIntervalFixed, snapshots are exactly SnapshotInterval blocks apart.
func (p Parameters) ScheduleSnapshots(accountCount int, isIntervalFixed bool) Parameters {
	accounts := uint64(accountCount)
	delay := 2 * p.Depth * roundUpToPowerOfTwo((accounts+accountsPerDelay-1)/accountsPerDelay)
	if accounts > maxShortDelayAccounts {
		delay = max(delay, 4*p.Depth)
	}
	if isIntervalFixed {
		delay = min(delay, p.SnapshotInterval/2)
	} else {
		p.SnapshotStep = max(minSnapshotStep, roundUpToPowerOfTwo(2*delay))
		p.SnapshotBytes = max(minSnapshotBytes, min(blockBytesPerAccount*accounts, largeSnapshotBytes), minBytesPerAccount*accounts)
		p.SnapshotInterval = max(p.SnapshotInterval, p.SnapshotStep, min(roundUpToPowerOfTwo(accounts/accountsPerIntervalBlock), maxDefaultSnapshotInterval))
	}
	p.ExtraSnapshotDelay = delay - min(delay, 2*p.Depth)
	return p
}

func roundUpToPowerOfTwo(value uint64) uint64 { return 1 << bits.Len64(max(value, 1)-1) }

// GetSnapshotStep returns the least number of blocks between snapshots.
func (p Parameters) GetSnapshotStep() uint64 { return cmp.Or(p.SnapshotStep, p.SnapshotInterval) }

// IsSnapshotHeight reports whether a snapshot can be due after executing this height.
func (p Parameters) IsSnapshotHeight(height uint64) bool {
	return height > 0 && height%p.GetSnapshotStep() == 0
}

// IsSnapshotDue reports whether validators take a snapshot after executing height, if the blocks since the last one have blockBytes.
func (p Parameters) IsSnapshotDue(height, blockBytes uint64) bool {
	return p.IsSnapshotHeight(height) && (height%p.SnapshotInterval == 0 || blockBytes >= p.SnapshotBytes)
}

// SnapshotDelay is the number of blocks between a snapshot and the block that carries its hash.
func (p Parameters) SnapshotDelay() uint64 { return 2*p.Depth + p.ExtraSnapshotDelay }

// GetCommittedSnapshot returns the height of the snapshot whose hash the block at blockHeight carries,
// and false if no block at that height carries one. The hash is zero if that snapshot was not due.
func (p Parameters) GetCommittedSnapshot(blockHeight uint64) (snapshotHeight uint64, ok bool) {
	snapshotHeight = blockHeight - min(blockHeight, p.SnapshotDelay())
	return snapshotHeight, p.IsSnapshotHeight(snapshotHeight)
}
