package history

import (
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/frame"
)

// maxBatchBytes is the length at which AppendPrefix adds no further block to its write.
const maxBatchBytes = 1 << 20

// AppendPrefix is Append for the first count of blocks, which must not be empty. It takes as many as fit
// in one write, so that a disk with slow writes keeps up with the chain. An error concerns blocks[0], and count is then 1.
func (h *History) AppendPrefix(blocks []chain.ExecutedBlock) (count int, err error) {
	if len(blocks) > 1 && h.syncFailed.Load() == nil {
		if count = h.extendWritable(blocks); count > 0 {
			return count, nil
		}
	}
	return 1, h.Append(blocks[0])
}

// extendWritable writes the leading blocks that continue the writable segment and need none of storeBlock's reads.
func (h *History) extendWritable(blocks []chain.ExecutedBlock) (count int) {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	target := h.writable[ascending]
	if target == nil || !target.canAppend(blocks[0].Block) {
		return 0
	}
	parentID := h.lastID
	if h.lastHeight != blocks[0].Height-1 { // A backfill stored the last block.
		_, parentID, _ = h.ReadHeader(blocks[0].Height - 1) // After an error it is zero, which matches no block.
	}
	blockCount, length := target.getExtent()
	storedRanges := h.listStoredRanges()
	var batch []byte
	var frameSizes []int
	for index, block := range blocks {
		offset := length + int64(len(batch))
		if len(batch) >= maxBatchBytes || !target.hasRoom(block.Block, blockCount+index, offset) || block.Height != target.getHeight(blockCount+index) ||
			block.Parent != parentID || !block.HasResult() || validateOutcomes(block) != nil || interval.Contains(storedRanges, block.Height) ||
			h.flagReceiverKeys(block) != nil {
			break
		}
		h.buffer = target.finishBlockFrame(appendExecuted(frame.Begin(h.buffer), block), offset)
		batch, frameSizes, parentID = append(batch, h.buffer...), append(frameSizes, len(h.buffer)), block.ID
	}
	if len(batch) == 0 {
		return 0
	}
	if _, err := target.file.WriteAt(batch, length); err != nil {
		return 0 // Append reports the error, unless a single block fits.
	}
	for index, size := range frameSizes {
		length += int64(size)
		target.indexBlock(blocks[index], length)
		h.countStoredBlock(blocks[index], ascending, size)
	}
	return len(frameSizes)
}
