package history

import (
	"sync"
	"sync/atomic"
	"testing"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
)

// These names are for the tests, which open a History through package store and so cannot be in this package.
const (
	BlockLengthSize        = blockLengthSize
	MinSegmentsInRetention = minSegmentsInRetention
	MaxUnsealedSegments    = maxUnsealedSegments
	MaxOpenSegments        = maxOpenSegments
	MaxSegmentBlocks       = maxSegmentBlocks
	OpenSuffix             = openSuffix
	SealedSuffix           = sealedSuffix
	DamagedSuffix          = damagedSuffix
	Descending             = descending
)

var (
	AppendExecuted = appendExecuted
	NewNonceIndex  = newNonceIndex
)

func (c *blockCache) GetNextIndex() int { return c.nextIndex }

func (h *History) GetLookupCache() *blockCache                   { return &h.lookupCache }
func (h *History) GetLocalSegments() *atomic.Pointer[[]*segment] { return &h.localSegments }
func (h *History) GetMaintenanceMutex() *sync.Mutex              { return &h.maintenanceMutex }
func (h *History) SumSizesAbove(height uint64) int64             { return h.sumSizesAbove(height) }
func (h *History) ListSegments() []*segment                      { return h.listSegments() }
func (h *History) FindSegment(height uint64) *segment            { return h.findSegment(height) }
func (h *History) CountUnsealed() int                            { return h.countUnsealed() }
func (h *History) ReplaceSegment(removed *segment) error         { return h.replaceSegment(removed) }

func (h *History) StoreBlock(block chain.ExecutedBlock, order direction, unsealedLimit int) error {
	return h.storeBlock(block, order, unsealedLimit)
}

func (x *nonceIndex) GetBucket(bucket uint32) []byte { return x.getBucket(bucket) }

func (x *nonceIndex) InsertBlock(block chain.ExecutedBlock, ordinal int) {
	x.insertBlock(block, ordinal)
}

func (x *nonceIndex) FindOrdinals(key chain.NonceKey, readBucket func(uint32) ([]byte, error)) ([]int, error) {
	return x.findOrdinals(key, readBucket)
}

func (s *segment) LocateFrame(ordinal int) (frame.Position, int)   { return s.locateFrame(ordinal) }
func (s *segment) GetIsFinished() *atomic.Bool                     { return &s.isFinished }
func (s *segment) GetDamage() *atomic.Pointer[storage.DamageError] { return &s.damage }
func (s *segment) GetOffsets() []uint32                            { return s.offsets }
func (s *segment) GetIndexOffset() int64                           { return s.indexOffset }
func (s *segment) GetPath() string                                 { return s.getPath() }
func (s *segment) GetExtent() (int, int64)                         { return s.getExtent() }

func (h *History) ReserveDownloadBudget() (release func(), err error) {
	return h.downloadBudget.reserveBytes(maxHeldDownloadBytes)
}

func CountNewPayloadBuffers(t *testing.T) *atomic.Int64 {
	count, original := new(atomic.Int64), payloadBuffers.New
	payloadBuffers.New = func() any { count.Add(1); return original() }
	t.Cleanup(func() { payloadBuffers.New = original })
	return count
}
