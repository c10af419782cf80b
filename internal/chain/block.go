package chain

import (
	"encoding/binary"
	"fmt"

	"rowena.example/snownet/internal/chain/wire"
)

const (
	blockVersion = 1

	// HeaderSize is the encoded size of a Header. A block's ID is the hash of these bytes.
	HeaderSize = 1 + 8 + 4 + 8 + 4 + 4*len(Hash{})
	// MaxBlockTransfers bounds a block at about 360 KB.
	MaxBlockTransfers = 4096
)

// Header is the fixed-size part of a block:
//
//	version(1) height(8) epoch(4) proposer(8) position(4) parent(32) digest(32) snapshot(32) body(32)
type Header struct {
	Height uint64
	// Epoch counts the operator's recoveries from the loss of a quorum's disks.
	Epoch    uint32
	Proposer ValidatorID
	// Position is the proposer's index in its term's rank order. Lower is better.
	Position uint32
	// Parent is the ID of the previous block, or the genesis hash at height 1.
	Parent Hash
	// Digest is the execution digest at Height-Parameters.Depth, or the genesis hash before that.
	Digest Hash
	// SnapshotHash is set only where Parameters.GetCommittedSnapshot names a snapshot.
	SnapshotHash Hash
	// BodyHash covers the roster changes and the transfers. NewBlock sets it.
	BodyHash Hash
}

// Block is a header, then a count and the roster changes, then a count and the transfers.
type Block struct {
	Header
	ID        Hash
	Changes   []RosterChange
	Transfers []Transfer
	encoded   []byte
}

// NewBlock encodes a block and computes its ID. It keeps changes and transfers.
func NewBlock(header Header, changes []RosterChange, transfers []Transfer) *Block {
	encoded := make([]byte, HeaderSize, HeaderSize+8+len(transfers)*TransferSize)
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(len(changes)))
	for _, change := range changes {
		encoded = change.AppendEncoded(encoded)
	}
	encoded = AppendTransfers(encoded, transfers)
	header.BodyHash = ComputeHash(encoded[HeaderSize:])
	id := ComputeHash(header.AppendEncoded(encoded[:0]))
	return &Block{Header: header, ID: id, Changes: changes, Transfers: transfers, encoded: encoded}
}

// Bytes returns the block's encoding, which the caller must not modify.
func (b *Block) Bytes() []byte { return b.encoded }

// AppendEncoded appends the HeaderSize bytes of h.
func (h *Header) AppendEncoded(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, blockVersion), h.Height)
	buffer = binary.BigEndian.AppendUint32(buffer, h.Epoch)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.Proposer))
	buffer = binary.BigEndian.AppendUint32(buffer, h.Position)
	for _, hash := range []Hash{h.Parent, h.Digest, h.SnapshotHash, h.BodyHash} {
		buffer = append(buffer, hash[:]...)
	}
	return buffer
}

// DecodeHeader decodes the first HeaderSize bytes of data and returns the block's ID.
func DecodeHeader(data []byte) (header Header, id Hash, err error) {
	data = data[:min(len(data), HeaderSize)]
	reader := wire.NewReader(data)
	if version := reader.ReadUint8(); version != blockVersion {
		reader.Fail("format version %d is not supported, expected %d", version, blockVersion)
	}
	header = Header{
		Height: reader.ReadUint64(), Epoch: reader.ReadUint32(),
		Proposer: ValidatorID(reader.ReadUint64()), Position: reader.ReadUint32(),
		Parent: reader.ReadHash(), Digest: reader.ReadHash(),
		SnapshotHash: reader.ReadHash(), BodyHash: reader.ReadHash(),
	}
	if err := reader.Finish(); err != nil {
		return Header{}, Hash{}, fmt.Errorf("block header: %w", err)
	}
	return header, ComputeHash(data), nil
}

// DecodeBlock decodes a block and checks its body against its header. The Block keeps data.
func DecodeBlock(data []byte) (*Block, error) {
	header, id, err := DecodeHeader(data)
	if err != nil {
		return nil, err
	}
	block := &Block{Header: header, ID: id, encoded: data}
	reader := wire.NewReader(data[HeaderSize:])
	if bodyHash := ComputeHash(data[HeaderSize:]); bodyHash != header.BodyHash {
		reader.Fail("body hash is %s, expected %s", bodyHash, header.BodyHash)
	}
	for range reader.ReadCount(minRosterChangeSize) {
		block.Changes = append(block.Changes, ReadRosterChange(&reader))
	}
	if block.Transfers = ReadTransfers(&reader); len(block.Transfers) > MaxBlockTransfers {
		reader.Fail("%d transfers exceed the limit of %d", len(block.Transfers), MaxBlockTransfers)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("block at height %d: %w", header.Height, err)
	}
	return block, nil
}

// DecodeBlocks calls DecodeBlock on each encoding.
func DecodeBlocks(encodings [][]byte) ([]*Block, error) {
	blocks := make([]*Block, len(encodings))
	for index, encoding := range encodings {
		var err error
		if blocks[index], err = DecodeBlock(encoding); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}
