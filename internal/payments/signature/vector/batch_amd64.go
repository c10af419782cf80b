package vector

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"sync"
)

// batch is the reusable memory of one batch equation. Its points are each entry's R, then each
// distinct key, then -B.
type batch struct {
	buckets    bucketTable // first, so that it is aligned to a cache line
	terms      terms
	encodings  []pointEncoding
	keyIndexes map[pointEncoding]int // position among the distinct keys
	entryKeys  []int                 // each entry's key index
	keySums    []productSum          // sum(z*k) for each key index
}

var batchPool = sync.Pool{New: func() any { return &batch{keyIndexes: map[pointEncoding]int{}} }}

// verifyBatch reports whether entries satisfy the batch equation.
func verifyBatch(entries []Entry) bool {
	b := batchPool.Get().(*batch)
	defer batchPool.Put(b)
	b.collectPoints(entries)
	return b.verifyEquation(entries, selectWindowPlan(len(entries), len(b.encodings)-len(entries)))
}

func (b *batch) verifyEquation(entries []Entry, plan *windowPlan) bool {
	if !b.computeScalars(entries, plan) || !b.computeAddends() {
		return false
	}
	total := b.buckets.sumTerms(plan, &b.terms)
	return total.findSmallOrderLanes().hasLane(0)
}

// collectPoints lists the encodings of all points, and merges equal keys.
func (b *batch) collectPoints(entries []Entry) {
	b.encodings, b.entryKeys, b.keySums = b.encodings[:0], b.entryKeys[:0], b.keySums[:0]
	clear(b.keyIndexes)
	for index := range entries {
		b.encodings = append(b.encodings, *entries[index].getR())
	}
	for index := range entries {
		key := &entries[index].PublicKey
		keyIndex, isKnown := b.keyIndexes[*key]
		if !isKnown {
			keyIndex = len(b.keySums)
			b.keyIndexes[*key] = keyIndex
			b.encodings, b.keySums = append(b.encodings, *key), append(b.keySums, emptyProductSum)
		}
		b.entryKeys = append(b.entryKeys, keyIndex)
	}
	b.encodings = append(b.encodings, negatedBasePoint)
}

// computeScalars draws the coefficients and sets every point's scalar. It fails if an s is too large.
func (b *batch) computeScalars(entries []Entry, plan *windowPlan) bool {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // crypto/rand.Read never returns an error.
	random := rand.NewChaCha8(seed)

	scalars := resizeSlice(b.terms.scalars, len(b.encodings))
	b.terms.scalars, b.terms.coefficientCount = scalars, len(entries)
	baseSum := emptyProductSum
	var challenges [laneCount]challenge
	for index := range entries {
		if index%laneCount == 0 {
			computeChallenges(&challenges, entries[index:min(index+laneCount, len(entries))])
		}
		s := entries[index].getS()
		if !isCanonical(&s) {
			return false
		}
		z := plan.drawCoefficient(&scalars[index], random)
		b.keySums[b.entryKeys[index]].addProduct(z, challenges[index%laneCount][:])
		baseSum.addProduct(z, s[:])
	}
	for keyIndex := range b.keySums {
		plan.biasScalar(&scalars[len(entries)+keyIndex], b.keySums[keyIndex].reduceToScalar())
	}
	plan.biasScalar(&scalars[len(scalars)-1], baseSum.reduceToScalar())
	return true
}

// computeAddends decompresses every point. It fails if one is not on the curve.
func (b *batch) computeAddends() bool {
	b.terms.addends = resizeSlice(b.terms.addends, len(b.encodings)+laneCount)
	remaining := b.terms.addends
	var points [maxChainCount]pointVector
	for encodings := range slices.Chunk(b.encodings, decompressionWidth) {
		chainCount := divideRoundingUp(len(encodings), laneCount)
		validLanes := decompressPoints(points[:chainCount], encodings)
		for chain := range chainCount {
			if validLanes[chain] != allLanes {
				return false
			}
			points[chain].storeAddends((*[laneCount]packedPoint)(remaining))
			remaining = remaining[laneCount:]
		}
	}
	return true
}

// resizeSlice returns a slice of the given length with arbitrary contents, reusing buffer if it can.
func resizeSlice[T any](buffer []T, length int) []T { return slices.Grow(buffer[:0], length)[:length] }
