package chain

import (
	"encoding/binary"
	"fmt"

	"rowena.example/snownet/internal/chain/wire"
)

const (
	// MaxBlockTransfers is the greatest Parameters.BlockTransfers. They have 2.2 to 4.0 MB.
	MaxBlockTransfers = 24576
	// MaxBlockSize bounds the blocks that a proposer builds, so that one fits in a peer message, also as a delta.
	MaxBlockSize = 4<<20 - 64<<10
)

// Block is a header, then a count and the roster changes, then a count and the transactions. From Format1
// on, its parts follow if it has any.
type Block struct {
	Header
	ID        Hash
	Changes   []RosterChange
	Transfers []Transfer
	// Parts cover the first of Transfers, in order. The others have no verdicts.
	Parts   []Part
	encoded []byte
}

// HasReceiverKey reports whether a transfer names the opening key of its receiver.
func (b *Block) HasReceiverKey() bool {
	for index := range b.Transfers {
		if b.Transfers[index].HasReceiverKey() {
			return true
		}
	}
	return false
}

// HasReceiverKey reports whether p is a transfer that names the opening key of its receiver.
func (p Payment) HasReceiverKey() bool { return !p.PublicKey.IsZero() && !p.IsAccountChange() }

// NewBlock encodes a block and computes its ID. It keeps changes, transfers and parts.
func NewBlock(header Header, changes []RosterChange, transfers []Transfer, parts ...Part) *Block {
	if header.Rules == 0 {
		panic("chain: the header of a new block has no rule version")
	}
	if header.Format < Format1 {
		parts, header.AvoidedRanks, header.NextAvoidedRanks = nil, 0, 0
	}
	size := header.Size() + 8 + getMaxPartsSize(parts)
	for i := range transfers {
		size += transfers[i].GetEncodedSize()
	}
	encoded := make([]byte, header.Size(), size)
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(len(changes)))
	for _, change := range changes {
		encoded = change.AppendEncoded(encoded)
	}
	if encoded = appendTransfers(encoded, header.Format, transfers); len(parts) > 0 {
		encoded = AppendParts(encoded, parts)
	}
	header.BodyHash = ComputeHash(encoded[header.Size():])
	id := ComputeHash(header.AppendEncoded(encoded[:0]))
	return &Block{Header: header, ID: id, Changes: changes, Transfers: transfers, Parts: parts, encoded: encoded}
}

// Bytes returns the block's encoding, which the caller must not modify.
func (b *Block) Bytes() []byte { return b.encoded }

// DecodeBlock decodes a block and checks its body against its header. The Block keeps data.
func DecodeBlock(data []byte) (*Block, error) {
	header, id, err := DecodeHeader(data)
	if err != nil {
		return nil, err
	}
	block := &Block{Header: header, ID: id, encoded: data}
	reader := wire.NewReader(data[header.Size():])
	if bodyHash := ComputeHash(data[header.Size():]); bodyHash != header.BodyHash {
		reader.Fail("body hash is %s, expected %s", bodyHash, header.BodyHash)
	}
	for range reader.ReadCount(minRosterChangeSize) {
		change := ReadRosterChange(&reader)
		if header.Format < change.Kind.GetMinFormat() {
			reader.Fail("format %d has no change of kind %d", header.Format, change.Kind)
		}
		block.Changes = append(block.Changes, change)
	}
	if block.Transfers = readTransfers(&reader, header.Format); len(block.Transfers) > MaxBlockTransfers {
		reader.Fail("%d transfers exceed the limit of %d", len(block.Transfers), MaxBlockTransfers)
	}
	if header.Format >= Format1 && reader.Len() > 0 {
		if block.Parts = ReadParts(&reader, len(block.Transfers)); len(block.Parts) == 0 {
			reader.Fail("the list of parts is empty, expected it to be omitted")
		}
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
