package spec

import (
	"encoding/json"
	"errors"
)

// ErrNotUpgraded is the error for a network that only an earlier release has run.
var ErrNotUpgraded = errors.New("the network belongs to an earlier release: run 'snownet down', add this binary with " +
	"'snownet release add NAME BINARY', and run 'snownet up --to-release NAME' (see docs/upgrade.md)")

// stateVersion1 holds the fields that only version 1 of the state has. They stay until the
// migration, since the release that wrote them can still run the network.
type stateVersion1 struct {
	ReservedEpoch  uint32 `json:"reserved_epoch,omitempty"`
	ReservedRoster struct {
		Epoch   uint32          `json:"epoch"`
		Members json.RawMessage `json:"members"`
	} `json:"reserved_roster,omitzero"`
	LostArchives json.RawMessage `json:"lost_archives,omitempty"`
}

// CheckUpgraded returns ErrNotUpgraded if that applies. It ignores a missing or unreadable network.
func (d *Directory) CheckUpgraded() error {
	if current, err := d.ReadState(); err == nil && current.Version != StateVersion {
		return ErrNotUpgraded
	}
	return nil
}

// Migrate converts version 1, after which earlier releases refuse the directory.
func (s *State) Migrate() error {
	if s.ReservedEpoch > s.ReservedRoster.Epoch { // Release 2 records neither a roster nor whether the epoch began.
		s.Settings.MergeRecovery(RecoveryRecord{Epoch: s.ReservedEpoch})
	}
	s.Version, s.stateVersion1 = StateVersion, stateVersion1{}
	return nil
}
