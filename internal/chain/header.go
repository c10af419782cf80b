package chain

import (
	"encoding/binary"
	"fmt"

	"rowena.example/snownet/internal/chain/wire"
)

// RuleVersion numbers the rules of consensus and of the ledger. A block's version is never
// below its parent's.
type RuleVersion uint8

const (
	// Rules1 is the version of the genesis.
	Rules1 RuleVersion = iota + 1
	// Rules2 puts each block's result in its own header, and never expires a nonce. Any block may
	// move the chain from Rules1 to Rules2. Later versions keep its header layout, so a release
	// can decode a block whose rules it cannot run.
	Rules2
)

const (
	rules1HeaderSize  = 1 + 8 + 4 + 8 + 4 + 4*len(Hash{})
	format0HeaderSize = rules1HeaderSize + len(Hash{}) + 8 + 1 + 3*8 + 2 + 4
	formatPrefixSize  = 2
	// MaxHeaderSize is the encoded size of a Header from Format1 on.
	MaxHeaderSize = formatPrefixSize + format0HeaderSize + 2*4
)

// Header is the fixed-size part of a block, whose ID is the hash of these bytes. Format0 lacks
// the first line and the last, and Rules1 also the one before that.
//
//	FormatMarker(1) format(1)
//	rules(1) height(8) epoch(4) proposer(8) position(4) parent(32) digest(32) snapshot(32) body(32)
//	outcomes(32) time(8) flags(1) process(8) successor(8) successorProcess(8) interval(2) undecidedTransfers(4)
//	avoidedRanks(4) nextAvoidedRanks(4)
type Header struct {
	Format FormatVersion
	// Rules is the version under which the block is valid and is executed.
	Rules  RuleVersion
	Height uint64
	// Epoch rises with each recovery from the loss of a quorum's disks. Its values are not consecutive.
	Epoch    uint32
	Proposer ValidatorID
	// Position is the proposer's index in its term's rank order. Lower is better.
	Position uint32
	// Parent is the ID of the previous block, or the genesis hash at height 1.
	Parent Hash
	// Digest is the execution digest after this block. Under Rules1 it is the digest at
	// Height-Parameters.Depth instead, or the genesis hash before that.
	Digest Hash
	// SnapshotHash is set only where Parameters.GetCommittedSnapshot names a snapshot. It commits
	// to the logical state at that height; under Rules1, to its encoding.
	SnapshotHash Hash
	// BodyHash covers the roster changes, the transfers and the parts. NewBlock sets it.
	BodyHash Hash

	// OutcomesHash is HashOutcomes of the block's outcomes. It and the following fields are zero
	// under Rules1.
	OutcomesHash Hash
	// TimeMs is the proposer's wall clock, in milliseconds since the Unix epoch. No rule reads it.
	TimeMs int64

	// The remaining fields belong to consensus. Execution ignores them.
	Flags BlockFlags
	// Process is the random nonce of the proposer's process.
	Process uint64
	// Successor and SuccessorProcess name the only process that may mark a child as FlagOwned.
	Successor        ValidatorID
	SuccessorProcess uint64
	// IntervalMs is the least time until the child.
	IntervalMs uint16
	// UndecidedTransfers counts those of this block and of its ancestors that its proposer had not decided.
	UndecidedTransfers uint32
	// AvoidedRanks has the bit of each of the first ranks that the child's roles pass over for its load or its
	// demotion, and NextAvoidedRanks those of the term after the child's. Both are zero in Format0.
	AvoidedRanks, NextAvoidedRanks uint32
}

// BlockFlags is a set of the following bits.
type BlockFlags uint8

const (
	// FlagOwned marks the one child of its parent that can be locked in ballot 0.
	FlagOwned BlockFlags = 1 << iota
	// FlagNotice marks a header that only demotes the proposer that its Successor names. It is never a candidate.
	FlagNotice
	// FlagSilent, FlagOmitting and FlagUnresponsive give the reason for a notice.
	FlagSilent
	FlagOmitting
	FlagUnresponsive
	// FlagFull says that recent transfers did not fit, and FlagBacklog that overdue ones did not.
	FlagFull
	FlagBacklog
)

// Has reports whether f contains any of flags.
func (f BlockFlags) Has(flags BlockFlags) bool { return f&flags != 0 }

// HasResult reports whether Digest and OutcomesHash describe this block's own execution.
func (h *Header) HasResult() bool { return h.Rules >= Rules2 }

// Size returns the length of h's encoding.
func (h *Header) Size() int {
	switch {
	case h.Format >= Format1:
		return MaxHeaderSize
	case h.HasResult():
		return format0HeaderSize
	default:
		return rules1HeaderSize
	}
}

// AppendEncoded appends the Size bytes of h.
func (h *Header) AppendEncoded(buffer []byte) []byte {
	if h.Format >= Format1 {
		buffer = append(buffer, FormatMarker, byte(h.Format))
	}
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(h.Rules)), h.Height)
	buffer = binary.BigEndian.AppendUint32(buffer, h.Epoch)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.Proposer))
	buffer = binary.BigEndian.AppendUint32(buffer, h.Position)
	for _, hash := range []Hash{h.Parent, h.Digest, h.SnapshotHash, h.BodyHash} {
		buffer = append(buffer, hash[:]...)
	}
	if !h.HasResult() {
		return buffer
	}
	buffer = binary.BigEndian.AppendUint64(append(buffer, h.OutcomesHash[:]...), uint64(h.TimeMs))
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(h.Flags)), h.Process)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.Successor))
	buffer = binary.BigEndian.AppendUint64(buffer, h.SuccessorProcess)
	buffer = binary.BigEndian.AppendUint16(buffer, h.IntervalMs)
	if buffer = binary.BigEndian.AppendUint32(buffer, h.UndecidedTransfers); h.Format == Format0 {
		return buffer
	}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, h.AvoidedRanks), h.NextAvoidedRanks)
}

// DecodeHeader decodes the header at the start of data, and returns the block's ID.
func DecodeHeader(data []byte) (header Header, id Hash, err error) {
	reader := wire.NewReader(data)
	if header.Rules = RuleVersion(reader.ReadUint8()); header.Rules == FormatMarker {
		header.Format, header.Rules = FormatVersion(reader.ReadUint8()), RuleVersion(reader.ReadUint8())
		if header.Format != Format1 {
			reader.Fail("format version %d is not supported, expected %d", header.Format, Format1)
		} else if !header.HasResult() {
			reader.Fail("format version %d cannot hold rule version %d", header.Format, header.Rules)
		}
	}
	header.Height, header.Epoch = reader.ReadUint64(), reader.ReadUint32()
	header.Proposer, header.Position = ValidatorID(reader.ReadUint64()), reader.ReadUint32()
	header.Parent, header.Digest = reader.ReadHash(), reader.ReadHash()
	header.SnapshotHash, header.BodyHash = reader.ReadHash(), reader.ReadHash()
	if header.HasResult() {
		header.OutcomesHash, header.TimeMs = reader.ReadHash(), int64(reader.ReadUint64())
		header.Flags, header.Process = BlockFlags(reader.ReadUint8()), reader.ReadUint64()
		header.Successor, header.SuccessorProcess = ValidatorID(reader.ReadUint64()), reader.ReadUint64()
		header.IntervalMs, header.UndecidedTransfers = reader.ReadUint16(), reader.ReadUint32()
	}
	if header.Format >= Format1 {
		header.AvoidedRanks, header.NextAvoidedRanks = reader.ReadUint32(), reader.ReadUint32()
	}
	reader.ReadRest()
	if err := reader.Finish(); err != nil {
		return Header{}, Hash{}, fmt.Errorf("block header: %w", err)
	}
	return header, ComputeHash(data[:header.Size()]), nil
}
