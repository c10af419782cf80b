package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
)

// A stub is a sealed, ascending segment whose blocks are in an object of the history stores. Its frames hold only the
// headers, so ancestry is proven without a store, and each header verifies what a store returns. It has no nonce index,
// and in place of its seed a checksum of all frames, which were linked when they were written.
// Its table ends with keyLength(4) key objectSize(4), and the object's offset at which each block ends and the last begins.

// stubObject is the part of a segment that only a stub has.
type stubObject struct {
	BlockObject
	size int64
	// bounds descends, like the object. The block with ordinal i lies from bounds[i+1] up to bounds[i].
	bounds []uint32
	// isLost says that every store lacks an intact copy. The stub's heights then count as missing.
	isLost atomic.Bool
	// provenAt is when a store with its marker last listed the object. It is nil or zero while none does.
	provenAt atomic.Pointer[time.Time]
}

func (s *segment) isStub() bool { return s.object != nil }

// getServedRange is getProvenRange, and empty for a stub whose object is lost.
func (s *segment) getServedRange() interval.Range {
	if s.isStub() && s.object.isLost.Load() {
		return interval.Range{First: 1}
	}
	return s.getProvenRange()
}

// readStubObject reads the end of a stub's table.
func readStubObject(reader *wire.Reader, offsetCount int) *stubObject {
	parsed, isValid := ParseBlockObject(string(reader.ReadBytes(reader.ReadCount(1))))
	object := &stubObject{BlockObject: parsed, size: int64(reader.ReadUint32()), bounds: make([]uint32, offsetCount)}
	for index := range object.bounds {
		object.bounds[index] = reader.ReadUint32()
	}
	if !isValid || !slices.IsSortedFunc(object.bounds, func(a, b uint32) int { return cmp.Compare(b, a) }) {
		reader.Fail("the table does not describe an object")
	}
	return object
}

// writeStub durably writes the stub of headers, which ascend and have bounds in object. It does not list the result.
func (h *History) writeStub(object BlockObject, size int64, headers []chain.Header, bounds []uint32) (*segment, error) {
	stub := &segment{directory: h.directory, startHeight: headers[0].Height, direction: ascending, offsets: []uint32{0}}
	stub.suffix.Store(stubSuffix)
	var data, buffer []byte
	for index, header := range headers {
		buffer = header.AppendEncoded(binary.BigEndian.AppendUint32(frame.Begin(buffer), bounds[index]-bounds[index+1]))
		data = append(data, stub.finishBlockFrame(buffer, int64(len(data)))...)
		stub.offsets = append(stub.offsets, uint32(len(data)))
	}
	stub.index.seed = uint64(crc32.Checksum(data, frame.CastagnoliTable))
	table := append(binary.BigEndian.AppendUint32(stub.beginTable(), uint32(len(object.Key))), object.Key...)
	table = binary.BigEndian.AppendUint32(table, uint32(size))
	for _, bound := range bounds {
		table = binary.BigEndian.AppendUint32(table, bound)
	}
	frame.Finish(table, frame.Table, frame.Position{FileNumber: stub.startHeight, Offset: int64(len(data))}, 0)
	if err := vfs.WriteAtomically(h.files, stub.getPath(), data, table, binary.BigEndian.AppendUint64(nil, uint64(len(data)))); err != nil {
		return nil, err
	}
	stub.file = &segmentHandle{files: h.files, getPath: stub.getPath}
	err := stub.loadSealed(int64(len(data) + len(table) + trailerSize))
	stub.hasUnverifiedLinks.Store(false)
	return stub, err
}

// addStub writes and lists a stub for headers that were proven in generation. It does nothing in a later one, or
// if another stub has any of their heights.
func (h *History) addStub(generation uint32, object BlockObject, size int64, headers []chain.Header, bounds []uint32) error {
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	heights := []interval.Range{{First: headers[0].Height, Last: headers[len(headers)-1].Height}}
	if h.GetGeneration() != generation || len(interval.Intersect(heights, mergeRanges(*h.stubs.Load(), (*segment).getRange))) > 0 {
		return nil
	}
	stub, err := h.writeStub(object, size, headers, bounds)
	if err == nil {
		h.writeMutex.Lock()
		defer h.writeMutex.Unlock()
		h.addSegment(stub)
	}
	return err
}

// readStubHeaders returns all headers of a stub.
func (s *segment) readStubHeaders() ([]chain.Header, error) {
	headers := make([]chain.Header, len(s.offsets)-1)
	for ordinal := range headers {
		payload, err := s.appendPayload(nil, ordinal)
		if err == nil {
			headers[ordinal], _, err = decodePayloadHeader(payload)
		}
		if err != nil {
			return nil, err
		}
	}
	return headers, s.verifyStubFrames()
}

// verifyStubFrames is verifyLinks for a stub, with one read.
func (s *segment) verifyStubFrames() error {
	_, length := s.getExtent()
	data, err := storage.ReadRange(s.file, s.getPath(), 0, length)
	if err == nil && uint64(crc32.Checksum(data, frame.CastagnoliTable)) != s.index.seed {
		err = &storage.DamageError{Path: s.getPath(), Reason: "the headers are not those that the table describes"}
	}
	s.hasUnverifiedLinks.Store(err != nil)
	return err
}

// truncateStub replaces stub by one that ends at lastHeight. Its object may be the only copy of those blocks.
func (h *History) truncateStub(stub *segment, lastHeight uint64) error {
	headers := make([]chain.Header, stub.getOrdinal(lastHeight)+1)
	for ordinal := range headers {
		var err error
		if headers[ordinal], _, err = h.readSegmentHeader(stub, stub.getHeight(ordinal)); err != nil {
			return err
		}
	}
	truncated, err := h.writeStub(stub.object.BlockObject, stub.object.size, headers, stub.object.bounds[:len(headers)+1])
	if err != nil {
		return err
	}
	if withheldFrom := stub.withheldFrom.Load(); withheldFrom <= lastHeight {
		truncated.withheldFrom.Store(withheldFrom)
	}
	return h.replaceSegment(stub, truncated)
}

// quarantineStub unlists a damaged stub. UpdateStores then writes it again from its object, or BackfillFromQuarantine from the file.
func (h *History) quarantineStub(stub *segment) error {
	if err := h.quarantine.MoveFiles(stub.damage.Load(), stub.getPath()); err != nil {
		return err
	}
	return h.replaceSegment(stub)
}

// objectBlock is a block within a part of an object.
type objectBlock struct {
	chain.Header
	id             chain.Hash
	payload        []byte
	hasReceiverKey bool
}

// splitObject returns the blocks in data, in ascending order. It checks that they are the block topID and its
// ancestors, and that each header commits to its transfers and its outcomes.
func splitObject(data []byte, topID chain.Hash) (blocks []objectBlock, err error) {
	for expectedID := topID; len(data) > 0; {
		reader := wire.NewReader(data)
		block := readExecuted(&reader)
		rest := reader.ReadRest()
		if err := reader.Finish(); err != nil {
			return nil, err
		} else if block.ID != expectedID {
			return nil, fmt.Errorf("block %d has ID %s, expected %s", block.Height, block.ID, expectedID)
		} else if !block.HasResult() {
			return nil, fmt.Errorf("the header of block %d does not commit to its outcomes", block.Height)
		}
		blocks = append(blocks, objectBlock{block.Header, block.ID, data[:len(data)-len(rest)], block.HasReceiverKey()})
		data, expectedID = rest, block.Parent
	}
	if slices.Reverse(blocks); len(blocks) == 0 {
		return nil, errors.New("it holds no block")
	}
	return blocks, nil
}

// readID returns the ID of the block with this ordinal.
func (s *segment) readID(ordinal int) (chain.Hash, error) {
	payload, err := s.appendPayload(nil, ordinal)
	if err != nil {
		return chain.Hash{}, err
	}
	_, id, err := decodePayloadHeader(payload)
	return id, err
}

// readAheadBytes is the most that one read of a store takes for a sequential reader.
const readAheadBytes = 4 << 20

// appendBlockPayload appends the verified encoding of a block, which for a stub comes from the cache or a store.
// Such a read also caches the following blocks in the direction step, which is -1, 0 or 1.
func (h *History) appendBlockPayload(buffer []byte, holder *segment, ordinal, step int) ([]byte, error) {
	if !holder.isStub() {
		return holder.appendPayload(buffer, ordinal)
	}
	id, err := holder.readID(ordinal)
	if err != nil {
		return nil, err
	}
	if extended, isCached := h.storeCache.appendPayload(buffer, id); isCached {
		return extended, nil
	}
	bounds, end := holder.object.bounds, ordinal
	for next := end + step; step != 0 && next >= 0 && next < len(bounds)-1 &&
		int64(bounds[min(ordinal, next)]-bounds[max(ordinal, next)+1]) <= min(readAheadBytes, h.storeCache.capacityBytes/8); next += step {
		end = next
	}
	blocks, err := h.stores.readBlocks(holder, min(ordinal, end), max(ordinal, end))
	if err != nil {
		return nil, err
	}
	for _, block := range blocks {
		h.storeCache.addPayload(block.id, block.payload)
	}
	return append(buffer, blocks[ordinal-min(ordinal, end)].payload...), nil
}

// readWholeBlock decodes a block of any segment. A reader that has just had its parent from a store is sequential.
func (h *History) readWholeBlock(holder *segment, ordinal int) (chain.ExecutedBlock, error) {
	step := 0
	if holder.isStub() {
		if header, _ := holder.readUncheckedHeader(ordinal); h.storeCache.contains(header.Parent) {
			step = 1
		}
	}
	payload, err := h.appendBlockPayload(nil, holder, ordinal, step)
	if err != nil {
		return chain.ExecutedBlock{}, err
	}
	at, _ := holder.locateFrame(ordinal)
	return holder.decodeBlock(payload, ordinal, at.Offset)
}

// IsOnlyInStores reports whether a read of the block at height may have to wait for a history store.
func (h *History) IsOnlyInStores(height uint64) bool {
	holder := h.findSegment(height)
	return holder != nil && holder.isStub()
}

// ListStubRanges returns the heights that are read from the history stores, in ascending order.
func (h *History) ListStubRanges() []interval.Range {
	return interval.Subtract(mergeRanges(*h.stubs.Load(), (*segment).getServedRange), h.listLocalRanges())
}

// listUnprovenStubRanges returns the part of ListStubRanges that no store is known to hold.
func (h *History) listUnprovenStubRanges() []interval.Range {
	minProvenAt := time.Now().Add(-proofLifetime)
	unproven := slices.DeleteFunc(slices.Clone(*h.stubs.Load()), func(stub *segment) bool {
		provenAt := stub.object.provenAt.Load()
		return provenAt != nil && provenAt.After(minProvenAt)
	})
	if len(unproven) == 0 {
		return nil
	}
	return interval.Subtract(mergeRanges(unproven, (*segment).getServedRange), h.listLocalRanges())
}

// ListUnprovenRanges returns the heights that are on no disk of this node, and that a history store may hold but is
// not proven to, in ascending order. They count neither as a copy nor as lost.
func (h *History) ListUnprovenRanges() []interval.Range {
	var gaps []interval.Range
	if offered := h.tiering.offered.Load(); offered != nil && h.IsArchive() {
		gaps = interval.Subtract(interval.Intersect(*offered, []interval.Range{{First: 1, Last: h.GetNewestRange().Last}}), h.ListRanges())
	}
	return interval.Merge(gaps, h.listUnprovenStubRanges())
}

// listLocalRanges returns the part of ListRanges that needs no store.
func (h *History) listLocalRanges() []interval.Range {
	return mergeRanges(*h.localSegments.Load(), (*segment).getProvenRange)
}
