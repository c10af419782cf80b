package vector

import (
	"encoding/binary"
	"slices"
	"sync"
)

const (
	// A scalar has baseDigitCount signed digits of four bits, from -maxBaseDigit to maxBaseDigit.
	baseDigitCount, maxBaseDigit = 64, 8
	// baseBatchSize products share one inversion.
	baseBatchSize = 8 * laneCount
)

// getBaseTable returns a table whose element [index*maxBaseDigit+digit-1] is B * digit * 16^index in every lane, with Z = 1.
var getBaseTable = sync.OnceValue(func() []pointVector {
	basePoint := negatedBasePoint
	basePoint[31] ^= 0x80
	var weight [1]pointVector
	decompressPoints(weight[:], slices.Repeat([]pointEncoding{basePoint}, laneCount))
	table := make([]pointVector, baseDigitCount*maxBaseDigit)
	for row := range slices.Chunk(table, maxBaseDigit) {
		row[0] = weight[0]
		for index := 1; index < len(row); index++ {
			addPoints(&row[index], &row[index-1], &weight[0])
		}
		normalizePoints(row)
		doublePoints(&weight[0], 4)
	}
	return table
})

// MultiplyBasePoint replaces each little-endian scalar, which must be below 2^255, by the encoding of that multiple of B.
// No branch and no address depends on a scalar, so they may be secret.
func MultiplyBasePoint(scalars [][32]byte) {
	var buffer [baseBatchSize / laneCount]pointVector
	for batch := range slices.Chunk(scalars, baseBatchSize) {
		products := buffer[:(len(batch)+laneCount-1)/laneCount]
		sumBaseMultiples(products, batch)
		normalizePoints(products)
		for index := range products {
			products[index].encodeLanes(batch[index*laneCount : min((index+1)*laneCount, len(batch))])
		}
	}
}

// sumBaseMultiples sets consecutive lanes of products to the multiples of B. Each digit reads its whole row of the table.
func sumBaseMultiples(products []pointVector, scalars [][32]byte) {
	// Byte i of magnitudes has the lanes whose digit is i+1 or its negative.
	var digits [baseBatchSize / laneCount][baseDigitCount]struct {
		magnitudes    uint64
		negativeLanes laneMask
	}
	for scalarIndex := range scalars {
		lane, carry := uint(scalarIndex%laneCount), 0
		for index := range baseDigitCount {
			digit := int(scalars[scalarIndex][index/2]>>(index%2*4)&15) + carry
			carry = (digit + maxBaseDigit - 1) >> 4
			digit -= carry << 4
			sign, selected := digit>>63, &digits[scalarIndex/laneCount][index]
			selected.magnitudes |= 1 << (uint((digit^sign)-sign-1)*laneCount + lane) // The shift for a digit of 0 is over 63.
			selected.negativeLanes |= laneMask(sign&1) << lane
		}
	}
	for index := range products {
		products[index] = identityVector
	}
	table := getBaseTable()
	var negated fieldVector
	for index := range baseDigitCount {
		for productIndex := range products {
			addend, selected := identityVector, digits[productIndex][index]
			for column := range maxBaseDigit {
				multiple, lanes := &table[index*maxBaseDigit+column], laneMask(selected.magnitudes>>(column*laneCount))
				copyFieldLanes(&addend.x, &multiple.x, lanes)
				copyFieldLanes(&addend.y, &multiple.y, lanes)
				copyFieldLanes(&addend.t, &multiple.t, lanes)
			}
			for _, coordinate := range [...]*fieldVector{&addend.x, &addend.t} {
				subtractFields(&negated, &fieldZero, coordinate)
				copyFieldLanes(coordinate, &negated, selected.negativeLanes)
			}
			addPoints(&products[productIndex], &products[productIndex], &addend)
		}
	}
}

// normalizePoints gives points tight limbs and Z = 1, with one inversion.
func normalizePoints(points []pointVector) {
	var product, inverse fieldChains
	product[0] = fieldOne
	for index := range points { // T holds the product of the earlier Zs meanwhile.
		p := &points[index]
		addFields(&p.z, &p.z, &fieldZero)
		p.t = product[0]
		multiplyFields(&product[0], &product[0], &p.z)
	}
	inverse.setRootPower(&product, 1) // p-2 is 8*(p-5)/8 + 3.
	squareChains(&inverse, &inverse, 1, 3)
	for range 3 {
		multiplyFields(&inverse[0], &inverse[0], &product[0])
	}
	for index := range slices.Backward(points) {
		p := &points[index]
		multiplyFields(&p.t, &p.t, &inverse[0])
		multiplyFields(&inverse[0], &inverse[0], &p.z)
		for _, coordinate := range [...]*fieldVector{&p.x, &p.y} {
			addFields(coordinate, coordinate, &fieldZero)
			multiplyFields(coordinate, coordinate, &p.t)
		}
		p.z = fieldOne
		multiplyFields(&p.t, &p.x, &p.y)
	}
}

// encodeLanes compresses the first lanes of a result of normalizePoints.
func (p *pointVector) encodeLanes(encodings []pointEncoding) {
	_, oddLanes := classifyField(&p.x)
	for lane := range encodings {
		// A tight y is below 2p, and at least p exactly if y+19 has bit 255.
		carry := uint64(19)
		for limb := range limbCount {
			carry = (p.y[limb][lane] + carry) >> limbBits
		}
		var y [limbCount]uint64
		carry *= 19
		for limb := range y {
			sum := p.y[limb][lane] + carry
			y[limb], carry = sum&limbMask, sum>>limbBits
		}
		for index, word := range [...]uint64{y[0] | y[1]<<51, y[1]>>13 | y[2]<<38, y[2]>>26 | y[3]<<25, y[3]>>39 | y[4]<<12 | uint64(oddLanes>>lane)<<63} {
			binary.LittleEndian.PutUint64(encodings[lane][8*index:], word)
		}
	}
}
