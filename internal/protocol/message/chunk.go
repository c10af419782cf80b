package message

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/relay"
)

const (
	// A block is split once for each minSplitSize bytes, up to half as many chunks as there are trees, since each further message costs
	// a machine as much as 35 KB. Above minFullSplitSize every tree has as many, of up to maxChunkSize bytes, so that the hops overlap.
	minSplitSize, minFullSplitSize, maxChunkSize = 64 << 10, 512 << 10, 128 << 10
	// MaxChunkCount is the number of bits in a ChunkSet.
	MaxChunkCount = 32
	// chunkTrailerSize is the part of a descriptor after the header.
	chunkTrailerSize = 4 + 1 + 4
)

// ErrDamagedChunk means that a chunk does not match its checksum.
var ErrDamagedChunk = errors.New("the chunk is damaged")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ChunkSet has the bit of each chunk's index.
type ChunkSet uint32

// Contains reports whether s has the chunk at index.
func (s ChunkSet) Contains(index int) bool { return s&(1<<index) != 0 }

// Count returns the number of chunks in s.
func (s ChunkSet) Count() int { return bits.OnesCount32(uint32(s)) }

// CountChunks returns the number of chunks of a block with blockSize bytes. It is 1 for a block that travels whole.
func CountChunks(blockSize int) int {
	divideUp := func(divisor int) int { return (blockSize + divisor - 1) / divisor }
	if blockSize <= minFullSplitSize {
		return min(divideUp(minSplitSize), relay.TreeCount/2)
	}
	return min(relay.TreeCount*divideUp(relay.TreeCount*maxChunkSize), MaxChunkCount)
}

func getChunkBounds(blockSize, index int) (start, end int) {
	count := CountChunks(blockSize)
	return blockSize * index / count, blockSize * (index + 1) / count
}

// Chunk is a part of a block's encoding. It is immutable.
type Chunk struct {
	Header           chain.Header
	BlockID          chain.Hash
	BlockSize, Index int
	// Descriptor is header blockSize(4) index(1) checksum(4). The checksum is the CRC-32C of all else, and of Data.
	Descriptor, Data []byte
}

// NewChunk returns the chunk of block at index. It shares the block's bytes.
func NewChunk(block *chain.Block, index int) *Chunk {
	size := len(block.Bytes())
	start, end := getChunkBounds(size, index)
	data := block.Bytes()[start:end]
	descriptor := append(binary.BigEndian.AppendUint32(bytes.Clone(block.Bytes()[:block.Size()]), uint32(size)), byte(index))
	return &Chunk{block.Header, block.ID, size, index, binary.BigEndian.AppendUint32(descriptor, computeChecksum(descriptor, data)), data}
}

func computeChecksum(fields, data []byte) uint32 {
	return crc32.Update(crc32.Checksum(fields, checksumTable), checksumTable, data)
}

// SplitChunkMessage divides a stream message of KindChunk after its descriptor.
func SplitChunkMessage(payload []byte) (prefix, data []byte) {
	header, _, _ := chain.DecodeHeader(payload[min(len(payload), BlockPrefixSize):]) // DecodeChunk reports the error.
	end := min(len(payload), BlockPrefixSize+header.Size()+chunkTrailerSize)
	return payload[:end], payload[end:]
}

// DecodeChunk checks a chunk against its descriptor, and keeps both slices.
func DecodeChunk(descriptor, data []byte) (*Chunk, error) {
	chunk, checksum, err := decodeDescriptor(descriptor, len(data))
	if err != nil {
		return nil, err
	}
	if computed := computeChecksum(descriptor[:len(descriptor)-4], data); computed != checksum {
		return nil, fmt.Errorf("%w: its checksum is %08x, expected %08x", ErrDamagedChunk, computed, checksum)
	}
	chunk.Data = data
	return chunk, nil
}

// decodeDescriptor returns a Chunk without its Data, which must have dataSize bytes.
func decodeDescriptor(descriptor []byte, dataSize int) (chunk *Chunk, checksum uint32, err error) {
	header, id, err := chain.DecodeHeader(descriptor)
	if err != nil {
		return nil, 0, err
	}
	reader := wire.NewReader(descriptor[header.Size():])
	chunk = &Chunk{Header: header, BlockID: id, BlockSize: int(reader.ReadUint32()), Index: int(reader.ReadUint8()), Descriptor: descriptor}
	checksum = reader.ReadUint32()
	if count := CountChunks(chunk.BlockSize); chunk.Index >= count || chunk.BlockSize > MaxChunkCount*maxChunkSize {
		reader.Fail("a block of %d bytes has no chunk at index %d", chunk.BlockSize, chunk.Index)
	} else if start, end := getChunkBounds(chunk.BlockSize, chunk.Index); dataSize != end-start {
		reader.Fail("chunk %d has %d bytes, expected %d", chunk.Index, dataSize, end-start)
	}
	return chunk, checksum, reader.Finish()
}

// Assembly is the data of all chunks of one block, in order.
type Assembly struct {
	BlockID chain.Hash
	Parts   [][]byte
}

// DecodeBlock joins the parts, and checks them against the block's ID.
func (a Assembly) DecodeBlock() (*chain.Block, error) {
	block, err := chain.DecodeBlock(joinParts(a.Parts))
	if err == nil && block.ID != a.BlockID {
		return nil, fmt.Errorf("the chunks form block %s, expected %s", block.ID, a.BlockID)
	}
	return block, err
}

// FetchRequest asks for a block, or for its other chunks if HeldChunks is not empty.
type FetchRequest struct {
	BlockID    chain.Hash
	HeldChunks ChunkSet
}

// AppendEncoded appends the packet's body.
func (r FetchRequest) AppendEncoded(buffer []byte, _ int) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, r.BlockID[:]...), uint32(r.HeldChunks))
}

// ReadFetchRequest reads what FetchRequest.AppendEncoded wrote.
func ReadFetchRequest(reader *wire.Reader) FetchRequest {
	return FetchRequest{reader.ReadHash(), ChunkSet(reader.ReadUint32())}
}
