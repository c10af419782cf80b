package chain

import (
	"encoding/binary"

	"rowena.example/snownet/internal/chain/wire"
)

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
	// AddArchive adds RosterChange.Archive to the archive set. It and the following kinds need Format1.
	AddArchive
	// RemoveArchive removes the instance of RosterChange.Archive, unless it is the last archive.
	RemoveArchive
	// Discard declares that the network no longer keeps the blocks at RosterChange.Heights.
	Discard
	// RecordSpans adds RosterChange.Spans to the ancestry.
	RecordSpans
	// DisableArchives declares that the network keeps only what its nodes' retention allows. It has no
	// effect while a node other than its requester is an archive.
	DisableArchives
)

// HasMembers reports whether a change of this kind is about the members of the roster.
func (k ChangeKind) HasMembers() bool { return Join <= k && k <= Survive }

// GetMinFormat returns the lowest format whose blocks can hold a change of this kind.
func (k ChangeKind) GetMinFormat() FormatVersion {
	if k >= AddArchive {
		return Format1
	}
	return Format0
}

const minRosterChangeSize = 1 + 8 + 8 + 2

// RosterChange asks for one change of the roster, the rule schedule, the archive set or the ancestry.
// Execution ignores one that is stale or over a limit.
type RosterChange struct {
	Kind ChangeKind
	// RequestHeight is the requester's accepted height. The change is stale if the state that it
	// depends on has changed since, such as the roster entry of Validator.Name.
	RequestHeight uint64
	// Validator is the subject of the change if Kind.HasMembers, and otherwise its requester.
	Validator Validator

	// Each of the remaining fields is set only for the kinds that name it.
	Rules   RuleVersion
	Archive Archive
	Heights HeightRange
	Spans   *SpanRecord
}

// AppendEncoded appends kind(1) requestHeight(8) and the validator, then the field of its kind:
// rules(1), the archive, first(8) last(8), or the span record.
func (c RosterChange) AppendEncoded(buffer []byte) []byte {
	buffer = c.Validator.AppendEncoded(binary.BigEndian.AppendUint64(append(buffer, byte(c.Kind)), c.RequestHeight))
	switch c.Kind {
	case Announce, Activate:
		return append(buffer, byte(c.Rules))
	case AddArchive, RemoveArchive:
		return c.Archive.AppendEncoded(buffer)
	case Discard:
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, c.Heights.First), c.Heights.Last)
	case RecordSpans:
		return c.Spans.appendEncoded(buffer)
	default:
		return buffer
	}
}

// ReadRosterChange reads what RosterChange.AppendEncoded wrote.
func ReadRosterChange(reader *wire.Reader) RosterChange {
	change := RosterChange{Kind: ChangeKind(reader.ReadUint8()), RequestHeight: reader.ReadUint64(), Validator: ReadValidator(reader)}
	switch change.Kind {
	case Join, Leave, Evict, Survive, DisableArchives:
	case Announce, Activate:
		change.Rules = RuleVersion(reader.ReadUint8())
	case AddArchive, RemoveArchive:
		change.Archive = ReadArchive(reader)
	case Discard:
		change.Heights = HeightRange{First: reader.ReadUint64(), Last: reader.ReadUint64()}
	case RecordSpans:
		change.Spans = readSpanRecord(reader)
	default:
		reader.Fail("unknown roster change kind %d", change.Kind)
	}
	if err := change.Validator.Validate(); err != nil {
		reader.Fail("roster change: %w", err)
	}
	return change
}
