package message

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func buildLargeBlock(transferCount int) *chain.Block {
	transfers := make([]chain.Transfer, transferCount)
	for index := range transfers {
		transfers[index].Nonce = uint64(index)
	}
	return chain.NewBlock(chain.Header{Format: chain.Format1, Rules: chain.Rules2}, nil, transfers)
}

func TestChunksAreDecodedWithoutACopyUnlessOneWasReadElsewhere(t *testing.T) {
	for _, transferCount := range []int{800, 3000, chain.MaxBlockTransfers} {
		for _, isFirstCopyLost := range []bool{false, true} {
			block, buffers := buildLargeBlock(transferCount), &ChunkBuffers{}
			assembly := Assembly{block.ID, make([][]byte, CountChunks(len(block.Bytes())))}
			for index := len(assembly.Parts) - 1; index >= 0; index-- {
				chunk := NewChunk(block, index)
				prefix := BlockPrefix{}.EncodeWithChunk(chunk)
				require.Len(t, prefix, ChunkPrefixSize)
				if assembly.Parts[index] = buffers.ClaimBuffer(prefix, len(chunk.Data)); isFirstCopyLost && index == 1 {
					assembly.Parts[index] = make([]byte, len(chunk.Data))
				}
				copy(assembly.Parts[index], chunk.Data)
				require.Nil(t, buffers.ClaimBuffer(prefix, len(chunk.Data)))
			}
			decoded, err := assembly.DecodeBlock()
			require.NoError(t, err)
			require.True(t, bytes.Equal(block.Bytes(), decoded.Bytes()))
			require.Equal(t, isFirstCopyLost, &decoded.Bytes()[0] != &assembly.Parts[0][0])
		}
	}
}

func TestAnyChangeOfAChunkMessageAfterItsPrefixIsRefused(t *testing.T) {
	chunk := NewChunk(buildLargeBlock(800), 1)
	encoded := append(BlockPrefix{}.EncodeWithChunk(chunk), chunk.Data...)
	decode := func(payload []byte) error {
		prefix, data := SplitChunkMessage(payload)
		_, err := DecodeChunk(prefix[BlockPrefixSize:], data)
		return err
	}
	require.NoError(t, decode(encoded))
	for offset := BlockPrefixSize; offset < ChunkPrefixSize+10; offset++ {
		require.Error(t, decode(encoded[:offset]))
		encoded[offset] ^= 0x40
		require.Error(t, decode(encoded), "offset %d", offset)
		encoded[offset] ^= 0x40
	}
}
