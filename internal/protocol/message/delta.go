package message

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

// A delta encodes a block by reference to a base block that the receiver holds:
//
//	deltaMarker(2) blockID(32) baseID(32) count(4) index(2)... parts remainder
//
// Each index selects a transfer of the base, or with remainderIndex the next one of the remainder.
// The remainder is the block without its parts, and without the transfers that the base has.
const (
	// No block begins with deltaMarker, since chain.Format0 never follows chain.FormatMarker.
	deltaMarker    = "\x00\x00"
	remainderIndex = math.MaxUint16
)

// IsDelta reports whether the body of a block message is a delta, rather than the block's own encoding.
func IsDelta(body []byte) bool { return bytes.HasPrefix(body, []byte(deltaMarker)) }

// EncodeDelta returns block as a delta from base.
func EncodeDelta(block, base *chain.Block) []byte {
	indexes := make(map[chain.Payment]uint16, len(base.Transfers))
	for index := range base.Transfers {
		indexes[base.Transfers[index].Payment] = uint16(index)
	}
	delta := append(append([]byte(deltaMarker), block.ID[:]...), base.ID[:]...)
	delta = binary.BigEndian.AppendUint32(delta, uint32(len(block.Transfers)))
	var remainder []chain.Transfer
	for _, transfer := range block.Transfers {
		index, found := indexes[transfer.Payment]
		if !found || base.Transfers[index] != transfer {
			index, remainder = remainderIndex, append(remainder, transfer)
		}
		delta = binary.BigEndian.AppendUint16(delta, index)
	}
	return append(chain.AppendParts(delta, block.Parts), chain.NewBlock(block.Header, block.Changes, remainder).Bytes()...)
}

// DecodeDelta reverses EncodeDelta, and checks the result against its ID. It returns nil and no error
// if findBlock has neither the block nor its base.
func DecodeDelta(delta []byte, findBlock func(chain.Hash) *chain.Block) (*chain.Block, error) {
	reader := wire.NewReader(delta)
	reader.ReadBytes(len(deltaMarker))
	id, baseID := chain.Hash(reader.ReadHash()), reader.ReadHash()
	indexes := reader.ReadBytes(2 * reader.ReadCount(2))
	parts, encodedRemainder := chain.ReadParts(&reader, len(indexes)/2), reader.ReadRest()
	if len(indexes) > 2*chain.MaxBlockTransfers {
		reader.Fail("%d transfers exceed the limit of %d", len(indexes)/2, chain.MaxBlockTransfers)
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	block, base := findBlock(id), findBlock(baseID)
	if block != nil || base == nil {
		return block, nil
	}
	remainder, err := chain.DecodeBlock(encodedRemainder)
	if err != nil {
		return nil, err
	}
	transfers, unused := make([]chain.Transfer, len(indexes)/2), remainder.Transfers
	for i := range transfers {
		switch index := int(binary.BigEndian.Uint16(indexes[2*i:])); {
		case index < len(base.Transfers):
			transfers[i] = base.Transfers[index]
		case index == remainderIndex && len(unused) > 0:
			transfers[i], unused = unused[0], unused[1:]
		default:
			return nil, fmt.Errorf("transfer %d of a delta has index %d, which is in neither its base nor its remainder", i, index)
		}
	}
	if block = chain.NewBlock(remainder.Header, remainder.Changes, transfers, parts...); block.ID != id {
		return nil, fmt.Errorf("a delta yields block %s, expected %s", block.ID, id)
	}
	return block, nil
}
