package vector

import (
	"encoding/binary"
	"sync/atomic"
)

// A few signatures would leave most lanes of checkInParallel idle for its 252 doublings. Instead,
// each one uses all lanes: lane i multiplies A*2^(32i) by the i-th 32-bit segment of k, which takes
// 28 doublings. The other 224 depend only on the key, and are cached.
const (
	segmentBits = scalarBits / laneCount

	// maxSegmentedEntries is the most entries for which that beats checkInParallel on Zipf keys.
	maxSegmentedEntries = 2
	// keyCacheSize bounds a keyCache at 5.5 MiB.
	keyCacheSize = 4096
)

// segmentedKey holds a key times 2^(i*segmentBits) in lane i.
type segmentedKey struct {
	points   pointVector
	encoding pointEncoding
}

type cacheSlot = atomic.Pointer[segmentedKey]

// keyCache is direct-mapped: a key replaces the one in its slot. Stored keys are immutable.
type keyCache [keyCacheSize]cacheSlot

func (c *keyCache) findSlot(key *pointEncoding) *cacheSlot {
	return &c[binary.LittleEndian.Uint32(key[:])%keyCacheSize]
}

// segmentWeights holds, at [i][lane], the point of that lane times 2^(i*segmentBits).
type segmentWeights [laneCount][laneCount]packedPoint

func (w *segmentWeights) computeWeights(points *pointVector) {
	multiple := *points
	multiple.storeLanes(&w[0])
	for segment := 1; segment < len(w); segment++ {
		doublePoints(&multiple, segmentBits)
		multiple.storeLanes(&w[segment])
	}
}

// loadColumn spreads the multiples of one lane's point over the lanes of out.
func (w *segmentWeights) loadColumn(out *pointVector, lane int) {
	var sources [laneCount]*packedPoint
	for segment := range sources {
		sources[segment] = &w[segment][lane]
	}
	unpackPoints(out, &sources)
}

// checkBySegments returns the lanes whose equation holds. entries must be those that e was decoded from.
func (e *equations) checkBySegments(entries []Entry, cache *keyCache) (validLanes laneMask) {
	var weights segmentWeights // of all entries' keys, computed at the first cache miss
	hasWeights := false
	var r [laneCount]packedPoint
	e.r.storeLanes(&r)
	for index := range entries {
		encoding := &entries[index].PublicKey
		slot := cache.findSlot(encoding)
		key := slot.Load()
		if key == nil || key.encoding != *encoding {
			if !hasWeights {
				weights.computeWeights(&e.keys)
				hasWeights = true
			}
			key = &segmentedKey{encoding: *encoding}
			weights.loadColumn(&key.points, index)
			slot.Store(key)
		}

		segments := equations{keys: key.points}
		for lane := range laneCount {
			segments.k[lane][0] = extractBits(&e.k[index], lane*segmentBits, segmentBits)
			segments.s[lane][0] = extractBits(&e.s[index], lane*segmentBits, segmentBits)
		}
		total := segments.sumProducts(segmentBits, 1)
		total.foldLanes(0)
		sources := locateLanes(&r)
		sources[0] = &r[index]
		total.addPacked(&sources)
		if total.findSmallOrderLanes().hasLane(0) {
			validLanes |= 1 << index
		}
	}
	return validLanes
}
