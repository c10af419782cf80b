package message

import (
	"slices"
	"sync"

	"rowena.example/snownet/internal/chain"
)

// ChunkPrefixSize is the length of a BlockPrefix and of the descriptor of a chunk, from chain.Format1 on.
const ChunkPrefixSize = BlockPrefixSize + chain.MaxHeaderSize + chunkTrailerSize

// maxBufferedBlocks caps ChunkBuffers, which forgets the oldest.
const maxBufferedBlocks = 8

// ChunkBuffers lets a driver read the chunks of a block into their places in one buffer, so that DecodeBlock copies
// nothing. The zero value is ready for concurrent use.
type ChunkBuffers struct {
	mutex  sync.Mutex
	blocks []*blockBuffer
}

type blockBuffer struct {
	id   chain.Hash
	size int
	// data is nil once every chunk is claimed.
	data    []byte
	claimed ChunkSet
}

// ClaimBuffer returns the memory for the dataSize bytes that follow prefix in a message. It returns nil unless that is
// the first copy of a chunk, so no byte is written twice.
func (c *ChunkBuffers) ClaimBuffer(prefix []byte, dataSize int) []byte {
	if !IsChunk(prefix) {
		return nil
	}
	chunk, _, err := decodeDescriptor(prefix[BlockPrefixSize:], dataSize)
	if err != nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.blocks, func(block *blockBuffer) bool { return block.id == chunk.BlockID && block.size == chunk.BlockSize })
	if index < 0 {
		c.blocks = slices.Delete(c.blocks, 0, max(0, len(c.blocks)+1-maxBufferedBlocks))
		index, c.blocks = len(c.blocks), append(c.blocks, &blockBuffer{id: chunk.BlockID, size: chunk.BlockSize, data: make([]byte, chunk.BlockSize)})
	}
	block := c.blocks[index]
	if block.claimed.Contains(chunk.Index) {
		return nil
	}
	start, end := getChunkBounds(chunk.BlockSize, chunk.Index)
	buffer := block.data[start:end]
	if block.claimed |= 1 << chunk.Index; block.claimed.Count() == CountChunks(chunk.BlockSize) {
		block.data = nil
	}
	return buffer
}

// joinParts is bytes.Join, but returns their common buffer if the parts are adjacent in it.
func joinParts(parts [][]byte) []byte {
	joined := parts[0]
	for _, part := range parts[1:] {
		if cap(joined)-len(joined) < len(part) || &joined[:len(joined)+1][len(joined)] != &part[0] {
			return slices.Concat(parts...)
		}
		joined = joined[:len(joined)+len(part)]
	}
	return joined
}
