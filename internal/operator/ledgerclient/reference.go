package ledgerclient

import "math/rand/v2"

// The commands draw references from two ranges, so that the chain shows which transfers are renumbered rows of
// a trace. Both have 15 digits, which spreadsheets and JavaScript keep exactly.
const (
	referenceRangeSize       = 100_000_000_000_000
	firstDrawnReference      = 8 * referenceRangeSize
	firstRenumberedReference = 9 * referenceRangeSize
)

// DrawReference returns a reference that distinguishes a command's payments from other clients' equal ones.
func DrawReference() uint64 { return firstDrawnReference + rand.Uint64N(referenceRangeSize) }

// DrawRenumberedReference is DrawReference for a replay that replaces its trace's nonces.
func DrawRenumberedReference() uint64 {
	return firstRenumberedReference + rand.Uint64N(referenceRangeSize)
}

// IsRenumberedReference reports whether DrawRenumberedReference can return reference.
func IsRenumberedReference(reference uint64) bool {
	return reference >= firstRenumberedReference && reference < firstRenumberedReference+referenceRangeSize
}
