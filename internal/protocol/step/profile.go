package step

import (
	"encoding/binary"

	"rowena.example/snownet/internal/chain"
)

// MachineID is equal for the validators that share a machine. It is never 0.
type MachineID uint64

// ComputeMachineID returns the ID of the machine with the given name.
func ComputeMachineID(name string) MachineID {
	hash := chain.ComputeHash([]byte(name))
	return MachineID(binary.BigEndian.Uint64(hash[:]) | 1)
}

// Profile is what a validator's process publishes about itself, outside the chain. The zero value means unknown.
type Profile struct {
	Machine MachineID `json:"machine,omitzero"`
	// Build is equal for the processes that have the same binary and verifier backend, or 0 if it is unknown.
	Build uint64 `json:"build,omitzero"`
	// IsArchive says that the process indexes every block, which doubles its cost for each transfer. It is published beside the Profile.
	IsArchive bool `json:"-"`
}

// IsOfRelease4 reports whether the process runs release 4. Its builds are odd, and later ones are even.
func (p Profile) IsOfRelease4() bool { return p.Build&1 == 1 }

// Profiles is immutable. A peer's entry may be missing, or for a few seconds be that of its previous process.
type Profiles map[chain.ValidatorID]Profile
