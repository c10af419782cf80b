package chain

import (
	"encoding/binary"
	"fmt"

	"rowena.example/snownet/internal/chain/wire"
)

// MaxNameLength bounds a node's name and its site's name, in bytes.
const MaxNameLength = 64

// Validator identifies one member of the roster. Addresses are not part of the chain.
type Validator struct {
	ID   ValidatorID `json:"id"`
	Name string      `json:"name"`
	Site string      `json:"site"`
}

// Validate checks that v can be encoded and can be a member.
func (v Validator) Validate() error {
	switch {
	case v.ID == 0:
		return fmt.Errorf("validator %q has ID 0", v.Name)
	case v.Name == "" || len(v.Name) > MaxNameLength:
		return fmt.Errorf("node name %q must have 1 to %d bytes", v.Name, MaxNameLength)
	case v.Site == "" || len(v.Site) > MaxNameLength:
		return fmt.Errorf("site name %q must have 1 to %d bytes", v.Site, MaxNameLength)
	}
	return nil
}

// AppendEncoded appends id(8), the name and the site.
func (v Validator) AppendEncoded(buffer []byte) []byte {
	return wire.AppendString(wire.AppendString(binary.BigEndian.AppendUint64(buffer, uint64(v.ID)), v.Name), v.Site)
}

// ReadValidator reads what Validator.AppendEncoded wrote.
func ReadValidator(reader *wire.Reader) Validator {
	return Validator{ID: ValidatorID(reader.ReadUint64()), Name: reader.ReadString(), Site: reader.ReadString()}
}

// ChangeKind says what a RosterChange does. Its values are stored on disk.
type ChangeKind uint8

const (
	// Join adds the validator, and retires any other key of the same name.
	Join ChangeKind = iota + 1
	// Leave removes a validator at its own request. From Rules2 on, that of a non-member cancels its joins.
	Leave
	// Evict removes a validator that the proposer found silent.
	Evict
	// Survive appears only in the first block of an epoch, whose Survive changes are the whole roster.
	Survive
	// Announce says that the validator can run every rule version up to RosterChange.Rules.
	Announce
	// Activate passes on the operator's request for the version RosterChange.Rules. A request for
	// the version in force withdraws an earlier one.
	Activate
)

// HasRules reports whether a change of this kind is about rule versions, and leaves the members as they are.
func (k ChangeKind) HasRules() bool { return k == Announce || k == Activate }

const minRosterChangeSize = 1 + 8 + 8 + 2

// RosterChange asks for one change of the roster. Execution ignores one that is stale or over a limit.
type RosterChange struct {
	Kind ChangeKind
	// RequestHeight is the requester's accepted height. The change is stale if the roster entry of
	// Validator.Name has changed since.
	RequestHeight uint64
	Validator     Validator
	// Rules is set only if Kind.HasRules.
	Rules RuleVersion
}

// AppendEncoded appends kind(1) requestHeight(8) and the validator, then rules(1) if Kind.HasRules.
func (c RosterChange) AppendEncoded(buffer []byte) []byte {
	buffer = c.Validator.AppendEncoded(binary.BigEndian.AppendUint64(append(buffer, byte(c.Kind)), c.RequestHeight))
	if c.Kind.HasRules() {
		buffer = append(buffer, byte(c.Rules))
	}
	return buffer
}

// ReadRosterChange reads what RosterChange.AppendEncoded wrote.
func ReadRosterChange(reader *wire.Reader) RosterChange {
	change := RosterChange{Kind: ChangeKind(reader.ReadUint8()), RequestHeight: reader.ReadUint64(), Validator: ReadValidator(reader)}
	if change.Kind.HasRules() {
		change.Rules = RuleVersion(reader.ReadUint8())
	} else if change.Kind < Join || change.Kind > Survive {
		reader.Fail("unknown roster change kind %d", change.Kind)
	}
	if err := change.Validator.Validate(); err != nil {
		reader.Fail("roster change: %w", err)
	}
	return change
}
