// Package descriptors divides a validator's limit on open files, so that connections never take the
// descriptors that its log, snapshots and history need.
//
// Clients get three eighths, peer streams a quarter and peer handshakes a sixteenth in each direction.
// That leaves a quarter, or 256 of the common limit of 1,024, to files.
package descriptors

import (
	"math"
	"syscall"
)

// Budget holds the caps on each kind of connection.
type Budget struct {
	ClientConnections, PeerStreams, PeerHandshakes int
}

// GetBudget returns the Budget for the process's RLIMIT_NOFILE.
func GetBudget() Budget {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return divideLimit(int(min(limit.Cur, math.MaxInt32)))
}

// divideLimit also applies the ceilings that bound the connections' memory under a generous limit.
func divideLimit(limit int) Budget {
	sixteenth := max(limit/16, 1)
	return Budget{ClientConnections: min(6*sixteenth, 4096), PeerStreams: min(4*sixteenth, 1024), PeerHandshakes: min(sixteenth, 256)}
}
