package ledger

import (
	"runtime/debug"
	"unsafe"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/memory"
)

// AccountMemoryBytes is the memory of one account in a Ledger, without its gaps.
const AccountMemoryBytes = int(unsafe.Sizeof(account{}))

const (
	hugePageBytes = 2 << 20
	// minCollectedBytes is the size from which two arrays of accounts would exceed a validator's memory.
	minCollectedBytes = 32 << 20
)

// allocateAccounts returns count empty accounts. They hold no pointer, so the garbage collector does not scan them.
func allocateAccounts(count int) []account {
	size := count * AccountMemoryBytes
	if size >= minCollectedBytes {
		debug.FreeOSMemory() // A ledger that the new one replaces may not have been collected yet.
	}
	spareCount := 0
	if size >= minCollectedBytes {
		spareCount = chain.MaxOpenedAccounts // Openings then never move the array. Untouched pages cost no memory.
	}
	accounts := make([]account, count, count+spareCount)
	if size >= 2*hugePageBytes {
		// With small pages, most reads of an account also miss the TLB. The runtime aligns a large allocation to 8 KiB.
		memory.AdviseHugePages(unsafe.Slice((*byte)(unsafe.Pointer(&accounts[0])), size))
	}
	return accounts
}
