package history

import (
	"fmt"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
)

// BlockObjectPrefix begins the key of each object with blocks: blocks/FIRST-LAST-BLOCKID-HASH. The object is an input
// of DecodeBlocks, highest block first, and BLOCKID is that block's. Backups and history stores share this layout.
const BlockObjectPrefix = "blocks/"

// BlockObject is what the key of an object with blocks states.
type BlockObject struct {
	Key     string
	Heights interval.Range
	BlockID chain.Hash
}

// splitContents is splitObject for data, which must have the heights of o.
func (o BlockObject) splitContents(data []byte) ([]objectBlock, error) {
	blocks, err := splitObject(data, o.BlockID)
	if err == nil && (blocks[0].Height != o.Heights.First || blocks[len(blocks)-1].Height != o.Heights.Last) {
		return nil, fmt.Errorf("it has heights %d to %d", blocks[0].Height, blocks[len(blocks)-1].Height)
	}
	return blocks, err
}

// FormatBlockObjectPrefix returns the key of an object without the hash of its contents.
func FormatBlockObjectPrefix(heights interval.Range, blockID chain.Hash) string {
	return fmt.Sprintf("%s%016d-%016d-%s-", BlockObjectPrefix, heights.First, heights.Last, blockID)
}

// ParseBlockObject reports whether key is that of an object with blocks.
func ParseBlockObject(key string) (object BlockObject, isValid bool) {
	var blockID, hash string
	_, err := fmt.Sscanf(key, BlockObjectPrefix+"%d-%d-%64s-%64s", &object.Heights.First, &object.Heights.Last, &blockID, &hash)
	object.Key, isValid = key, err == nil && object.BlockID.UnmarshalText([]byte(blockID)) == nil
	return object, isValid && key == FormatBlockObjectPrefix(object.Heights, object.BlockID)+hash &&
		object.Heights.First > 0 && object.Heights.Last-object.Heights.First < maxSegmentBlocks
}
