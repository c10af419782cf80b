package vector

import (
	"fmt"
	"math/big"
	"slices"
	"testing"
)

// This file holds the alternative to verdicts, which no node runs: a block carries the x coordinate of each R and
// of each key, so that only its proposer takes square roots. It trusts no one, but saves under half of a check, and
// adds up to 64 bytes to a transfer. See journal/signature-verdicts.md.

// computeCoordinates returns x for each encoding, as a proposer would. That of a point off the curve is arbitrary.
func computeCoordinates(encodings []pointEncoding) (coordinates [][32]byte) {
	modulus := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	var points [1]pointVector
	for chunk := range slices.Chunk(encodings, laneCount) {
		decompressPoints(points[:], chunk)
		for lane := range chunk {
			var x big.Int
			for _, limb := range slices.Backward(points[0].x[:]) {
				x.Add(x.Lsh(&x, limbBits), new(big.Int).SetUint64(limb[lane]))
			}
			var encoded [32]byte
			slices.Reverse(x.Mod(&x, modulus).FillBytes(encoded[:]))
			coordinates = append(coordinates, encoded)
		}
	}
	return coordinates
}

// restorePoints is decompressPoints for up to laneCount encodings whose x is claimed. It reports whether every claim holds.
func restorePoints(point *pointVector, encodings []pointEncoding, coordinates [][32]byte) bool {
	point.x, point.y, point.z = fieldZero, fieldOne, fieldOne
	var oddLanes laneMask
	for lane := range encodings {
		x, y := decodeWords(&coordinates[lane]), decodeWords(&encodings[lane])
		point.x.setLane(lane, &x)
		point.y.setLane(lane, &y)
		oddLanes |= laneMask(y[3]>>63) << lane
	}
	var u, v fieldVector
	multiplyFields(&u, &point.y, &point.y)
	multiplyFields(&v, &u, &curveD)
	subtractFields(&u, &u, &fieldOne)
	addFields(&v, &v, &fieldOne)
	validLanes := correctRoot(&point.x, &u, &v, oddLanes)
	multiplyFields(&point.t, &point.x, &point.y)
	return validLanes == allLanes
}

// verifyWithCoordinates is verifyBatch, given x for the batch's last len(coordinates) points. A wrong claim costs only time.
func verifyWithCoordinates(entries []Entry, coordinates [][32]byte) bool {
	b := batchPool.Get().(*batch)
	defer batchPool.Put(b)
	b.collectPoints(entries)
	encodings, plan := b.encodings, selectWindowPlan(len(entries), len(b.encodings)-len(entries))
	if !b.computeScalars(entries, plan) {
		return false
	}
	first := len(encodings) - len(coordinates)
	b.terms.addends, b.encodings = resizeSlice(b.terms.addends, len(encodings)+laneCount), encodings[:first]
	if !b.computeAddends() {
		return false
	}
	b.terms.addends = b.terms.addends[:len(encodings)+laneCount]
	var point pointVector
	for offset := first; offset < len(encodings); offset += laneCount {
		if !restorePoints(&point, encodings[offset:min(offset+laneCount, len(encodings))], coordinates[offset-first:]) {
			return verifyBatch(entries)
		}
		point.storeAddends((*[laneCount]packedPoint)(b.terms.addends[offset:]))
	}
	total := b.buckets.sumTerms(plan, &b.terms)
	return total.findSmallOrderLanes().hasLane(0)
}

func computeBatchCoordinates(entries []Entry) [][32]byte {
	b := batchPool.Get().(*batch)
	defer batchPool.Put(b)
	b.collectPoints(entries)
	return computeCoordinates(b.encodings)
}

func TestCarriedCoordinatesChangeNoResult(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		valid, invalid := listEdgeCases()
		valid = append(valid, signEntries(21, newZipfAccounts())...)
		coordinates := computeBatchCoordinates(valid)
		var point pointVector
		if !restorePoints(&point, []pointEncoding{negatedBasePoint}, coordinates[len(coordinates)-1:]) {
			t.Fatal("the coordinate of the base point does not restore it")
		}
		for _, claimed := range [][][32]byte{coordinates, coordinates[len(valid):], make([][32]byte, len(coordinates))} {
			if !verifyWithCoordinates(valid, claimed) {
				t.Errorf("a valid batch fails with %d coordinates", len(claimed))
			}
		}
		for index, entry := range invalid {
			if entries := append(valid[:9:9], entry); verifyWithCoordinates(entries, computeBatchCoordinates(entries)) {
				t.Errorf("invalid case %d passes", index)
			}
		}
	})
}

// With the coordinates of the keys alone, it bounds what any cache of decompressed keys could gain.
func BenchmarkCarriedCoordinates(b *testing.B) {
	for _, senders := range []struct {
		name       string
		getAccount func(int) uint64
	}{{"distinct", getDistinctAccount}, {"zipf", newZipfAccounts()}} {
		for _, count := range []int{100, 3000} {
			entries := signEntries(count, senders.getAccount)
			all := computeBatchCoordinates(entries)
			for _, carried := range []struct {
				name        string
				coordinates [][32]byte
			}{{"none", nil}, {"keys", all[count:]}, {"all", all}} {
				b.Run(fmt.Sprintf("%s/size=%d/%s", senders.name, count, carried.name), func(b *testing.B) {
					for b.Loop() {
						if !verifyWithCoordinates(entries, carried.coordinates) {
							b.Fatal("a valid batch fails")
						}
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/signature")
					b.ReportMetric(float64(32*len(carried.coordinates))/float64(count), "bytes/signature")
				})
			}
		}
	}
}
