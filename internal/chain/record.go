package chain

import (
	"encoding/binary"
	"fmt"

	"rowena.example/snownet/internal/chain/wire"
)

// RecordKind says what a Record holds. Its values are stored on disk.
type RecordKind uint8

// A BlockRecord precedes every other record that names its block, and follows that of its parent.
const (
	BlockRecord RecordKind = iota + 1
	VoteRecord
	LockRecord
	AcceptRecord
	// BackingRecord and RejectionRecord say that the build in Ballot has backed the block, or has reported one of its
	// signatures invalid. That build never does the other.
	BackingRecord
	RejectionRecord
)

// RejectedSignatureBallot marks the AcceptRecord of a block that the network accepted, although this
// validator found one of its signatures invalid. A replay checks no other block's signatures.
const RejectedSignatureBallot = 1

// Record is one entry of a validator's log.
type Record struct {
	Kind   RecordKind
	Height uint64
	// Sequence is the number of votes and locks that the validator has made up to this record.
	Sequence uint64
	// Ballot is set in a VoteRecord and a LockRecord. In an AcceptRecord it is 0 or RejectedSignatureBallot.
	Ballot  uint32
	BlockID Hash
	// Block is set in a BlockRecord.
	Block *Block
}

// AppendEncoded appends kind(1) height(8) sequence(8) ballot(4) blockID(32), then the block if any.
func (r Record) AppendEncoded(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(r.Kind)), r.Height)
	buffer = binary.BigEndian.AppendUint64(buffer, r.Sequence)
	buffer = append(binary.BigEndian.AppendUint32(buffer, r.Ballot), r.BlockID[:]...)
	if r.Kind == BlockRecord {
		buffer = append(buffer, r.Block.Bytes()...)
	}
	return buffer
}

// DecodeRecord reverses Record.AppendEncoded. A BlockRecord keeps data.
func DecodeRecord(data []byte) (Record, error) { return decodeRecord(data, DecodeBlock) }

// DecodeRecordHeader is DecodeRecord, except that a Block has only its Header and ID. It neither
// checks the block's body nor keeps data.
func DecodeRecordHeader(data []byte) (Record, error) {
	return decodeRecord(data, func(encoded []byte) (*Block, error) {
		header, id, err := DecodeHeader(encoded)
		return &Block{Header: header, ID: id}, err
	})
}

func decodeRecord(data []byte, decodeBlock func([]byte) (*Block, error)) (Record, error) {
	reader := wire.NewReader(data)
	record := Record{
		Kind: RecordKind(reader.ReadUint8()), Height: reader.ReadUint64(), Sequence: reader.ReadUint64(),
		Ballot: reader.ReadUint32(), BlockID: reader.ReadHash(),
	}
	switch record.Kind {
	case VoteRecord, LockRecord, AcceptRecord, BackingRecord, RejectionRecord:
	case BlockRecord:
		var err error
		if record.Block, err = decodeBlock(reader.ReadRest()); err != nil {
			reader.Fail("%w", err)
		}
	default:
		reader.Fail("unknown kind %d", record.Kind)
	}
	if err := reader.Finish(); err != nil {
		return Record{}, fmt.Errorf("log record: %w", err)
	}
	return record, nil
}
