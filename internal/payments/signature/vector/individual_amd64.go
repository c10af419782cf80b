package vector

import "sync"

// keyWindowBits and baseWindowBits are the widths of the unsigned digits of k and of s. The multiples
// of a key are computed for each signature, but those of the base point only once.
const (
	keyWindowBits  = 4
	baseWindowBits = 8
)

// getBaseMultiples returns a table whose element [digit][lane] is -B * digit * 2^(lane*segmentBits).
var getBaseMultiples = sync.OnceValue(func() *[1 << baseWindowBits][laneCount]packedPoint {
	var base [1]pointVector
	decompressPoints(base[:], []pointEncoding{negatedBasePoint})
	var segmented pointVector
	var weights segmentWeights
	weights.computeWeights(&base[0])
	weights.loadColumn(&segmented, 0)
	table := new([1 << baseWindowBits][laneCount]packedPoint)
	computeMultiples(table[:], &segmented)
	return table
})

// computeMultiples sets rows[i] to i*p.
func computeMultiples(rows [][laneCount]packedPoint, p *pointVector) {
	multiple := identityVector
	multiple.storeLanes(&rows[0])
	for index := 1; index < len(rows); index++ {
		addPoints(&multiple, &multiple, p)
		multiple.storeLanes(&rows[index])
	}
}

// equations holds, in each lane, the operands of one signature's 8*(R + k*A - s*B) = identity.
type equations struct {
	r, keys pointVector
	k, s    [laneCount]scalar
}

// decodeEntries fills one lane for each entry. It returns the lanes in which R and the key are on the
// curve and s < L.
func (e *equations) decodeEntries(entries []Entry) (validLanes laneMask) {
	var challenges [laneCount]challenge
	computeChallenges(&challenges, entries)
	var encodings [2 * laneCount]pointEncoding
	for lane := range entries {
		encodings[lane], encodings[laneCount+lane] = *entries[lane].getR(), entries[lane].PublicKey
		var wide productSum
		copy(wide[:], challenges[lane][:])
		e.k[lane], e.s[lane] = wide.reduceToScalar(), entries[lane].getS()
		if isCanonical(&e.s[lane]) {
			validLanes |= 1 << lane
		}
	}
	var points [2]pointVector
	curveLanes := decompressPoints(points[:], encodings[:])
	e.r, e.keys = points[0], points[1]
	return validLanes & curveLanes[0] & curveLanes[1]
}

// checkInParallel returns the lanes whose equation holds.
func (e *equations) checkInParallel() laneMask {
	total := e.sumProducts(scalarBits, 0)
	addPoints(&total, &total, &e.r)
	return total.findSmallOrderLanes()
}

// sumProducts returns k*A - s*B*2^(lane*baseStride*segmentBits) in each lane, by Straus's algorithm.
// It reads the low bitCount bits of k and s. baseStride is 0 or 1.
func (e *equations) sumProducts(bitCount, baseStride int) pointVector {
	var keyMultiples [1 << keyWindowBits][laneCount]packedPoint
	computeMultiples(keyMultiples[:], &e.keys)
	baseMultiples, total := getBaseMultiples(), identityVector
	var sources [laneCount]*packedPoint
	for bit := bitCount - keyWindowBits; bit >= 0; bit -= keyWindowBits {
		for lane := range sources {
			sources[lane] = &keyMultiples[extractBits(&e.k[lane], bit, keyWindowBits)][lane]
		}
		total.addPacked(&sources)
		if bit%baseWindowBits == 0 {
			for lane := range sources {
				sources[lane] = &baseMultiples[extractBits(&e.s[lane], bit, baseWindowBits)][lane*baseStride]
			}
			total.addPacked(&sources)
		}
		if bit > 0 {
			doublePoints(&total, keyWindowBits)
		}
	}
	return total
}

// extractBits returns width bits of s from position on. They must lie within one word.
func extractBits(s *scalar, position, width int) uint64 {
	return s[position/64] >> (position % 64) & (1<<width - 1)
}
