package history

import (
	"cmp"
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
)

const (
	// maxScanBytes and maxRunBlocks bound one call of ScanStatement at about 10 ms.
	maxScanBytes = maxRunBytes
	// maxParallelReads blocks of a statement are read from a store at once. A page begins with fewer, since one may fill it.
	maxParallelReads = 16
)

var payloadBuffers = sync.Pool{New: func() any { return new([]byte) }}

// ExtendStatement adds to statement the following transfers that the index covers. It returns ErrNotStored unless
// the index and the blocks cover statement.Next. After any error, statement is valid as far as it reaches.
// runTurn calls the work that takes CPU time, or fails. A store is read within it only if the cache has just lost a block.
func (h *History) ExtendStatement(statement *chain.Statement, runTurn func(work func()) error) error {
	current, heights := h.getIndex(), interval.Range{First: statement.Next.Height}
	if current != nil {
		for _, covered := range current.ListRanges() {
			if covered.Contains(heights.First) {
				heights.Last = min(covered.Last, statement.LastHeight)
			}
		}
	}
	if heights.Last == 0 {
		return storage.ErrNotStored
	}
	// Each height but the first has a transfer to add, so the last one is never passed.
	maxCount := statement.Limit - len(statement.Entries) + 1
	found, err := current.ListAccountHeights(statement.Account, heights, maxCount)
	for batchSize := 2; err == nil && len(found) > 0 && !statement.IsFinished(); batchSize = min(2*batchSize, maxParallelReads) {
		count := min(batchSize, len(found))
		err, found = h.addBlocks(statement, found[:count], runTurn), found[count:]
	}
	if err == nil && !statement.IsFinished() {
		statement.SkipTo(heights.Last + 1)
	}
	return err
}

// addBlocks adds the transfers of the blocks at heights, between which there are none. It reads those of stubs concurrently.
func (h *History) addBlocks(statement *chain.Statement, heights []uint64, runTurn func(work func()) error) (err error) {
	payloads, errs := make([][]byte, len(heights)), make([]error, len(heights))
	var downloadedIndexes []int
	byteCount := 0
	for index, height := range heights {
		if holder := h.findSegment(height); holder != nil && holder.isStub() && !h.isCached(holder, height) {
			downloadedIndexes, byteCount = append(downloadedIndexes, index), byteCount+holder.getPayloadSize(holder.getOrdinal(height))
		}
	}
	release, err := h.downloadBudget.reserveBytes(byteCount)
	if err != nil {
		return err
	}
	defer release()
	var reads sync.WaitGroup
	for _, index := range downloadedIndexes {
		reads.Go(func() { payloads[index], errs[index] = h.appendCheckedPayload(nil, heights[index], 0) })
	}
	reads.Wait()
	turnErr := runTurn(func() {
		buffer := payloadBuffers.Get().(*[]byte) // A thousand statements may wait for a turn, so none holds a buffer meanwhile.
		defer payloadBuffers.Put(buffer)
		for index := 0; index < len(heights) && err == nil && !statement.IsFinished(); index++ {
			statement.SkipTo(heights[index])
			if payloads[index] == nil && errs[index] == nil {
				*buffer, errs[index] = h.appendCheckedPayload((*buffer)[:0], heights[index], 0)
				payloads[index] = *buffer
			}
			if err = errs[index]; err == nil {
				err = addPayload(statement, payloads[index])
			}
		}
	})
	return cmp.Or(turnErr, err)
}

func (h *History) isCached(stub *segment, height uint64) bool {
	_, id := stub.readUncheckedHeader(stub.getOrdinal(height))
	return h.storeCache.contains(id)
}

func addPayload(statement *chain.Statement, payload []byte) error {
	encodedBlock, outcomes, err := splitPayload(payload)
	if err != nil {
		return err
	}
	return statement.AddEncodedBlock(encodedBlock, outcomes)
}

// IsScanShort reports whether the disk has the blocks at heights, and one call of ScanStatement reads them all.
func (h *History) IsScanShort(heights interval.Range) bool {
	return heights.Last-heights.First < maxRunBlocks && containsRange(h.listLocalRanges(), heights) && h.sumPayloadSizes(heights) <= maxScanBytes
}

// ScanStatement is ExtendStatement without the index: it reads each block. It stops where the index or a stub begins.
func (h *History) ScanStatement(statement *chain.Statement) error {
	indexed := h.ListIndexedRanges()
	for blockCount, size := 0, 0; blockCount < maxRunBlocks && size <= maxScanBytes && !statement.IsFinished(); blockCount++ {
		if blockCount > 0 && (interval.Contains(indexed, statement.Next.Height) || h.IsOnlyInStores(statement.Next.Height)) {
			break
		}
		scannedSize, err := h.scanNextBlock(statement)
		if err != nil {
			return err
		}
		size += scannedSize
	}
	return nil
}
