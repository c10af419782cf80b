package main

import (
	"math"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// AVX2 has no wide integer multiplication, but two fused multiply-adds of float64 split a product of
// tight limbs exactly into a*b = high*2^51 + low, with 0 <= high < 2^52 and |low| <= 2^50:
//
//	rounded = a*b + highOffset                             = highOffset + high*2^51
//	rest    = a*b - (rounded - (highOffset + lowOffset))   = lowOffset + low
//
// Only the first line rounds, to nearest as Go's ABI guarantees. Each result has the exponent of its
// offset, so its bits, read as an integer, are the offset's bits plus high or plus low. Columns add up
// those integers modulo 2^64, and the offsets' bits are subtracted once at the end.
const (
	highOffset = 0x1p103 // float64 values from here to 2^104 are 2^51 apart
	lowOffset  = 0x3p51  // the middle of the range in which they are 1 apart
	limbOffset = 0x1p52  // the start of that range

	// productShift scales the multiple of p that keeps a product's limbs positive. Without it, the
	// first and widest lies between -77*2^50 and 268*2^50, so with it between 0 and 2^59.
	productShift = 6
)

type fmaMultiplier struct{}

func (avx2) newMultiplier() multiplier { return fmaMultiplier{} }

func (fmaMultiplier) addOverflow(overflow, sum value) {
	asm.VPADDQ(compute(asm.VPMULUDQ, target.broadcastConstant(19), overflow), sum, sum)
}

func broadcastFloat(constant float64) value {
	return target.broadcastConstant(math.Float64bits(constant))
}

// convertToFloats returns tight limbs as float64 values in registers.
func convertToFloats(a element) (floats element) {
	offset := loadVector(broadcastFloat(limbOffset))
	for i := range a {
		floats[i] = compute(asm.VSUBPD, offset, target.computeOr(a[i], offset))
	}
	return floats
}

// biasedSum is an integer that exceeds a column by bias, modulo 2^64. Its zero value is zero.
type biasedSum struct {
	sum  vector
	bias uint64
}

func (s *biasedSum) addTerm(term biasedSum) {
	if s.sum == nil {
		*s = term
	} else if term.sum != nil {
		*s = biasedSum{compute(asm.VPADDQ, term.sum, s.sum), s.bias + term.bias}
	}
}

// biasedColumns holds the ten radix-2^51 columns of a product.
type biasedColumns [2 * limbCount]biasedSum

// splitter holds the constants that split products.
type splitter struct{ highOffset, bothOffsets value }

func locateSplitter() splitter {
	return splitter{broadcastFloat(highOffset), broadcastFloat(highOffset + lowOffset)}
}

// loadConstants saves two loads for each product, at the cost of two registers.
func (s splitter) loadConstants() splitter {
	return splitter{loadVector(s.highOffset), loadVector(s.bothOffsets)}
}

// addProduct adds the low part of a*b to a column, and the high part to the next. a is a register.
func (s splitter) addProduct(columns *biasedColumns, column int, a, b value) {
	rounded := copyVector(b)
	asm.VFMADD213PD(s.highOffset, a, rounded)
	rest := compute(asm.VSUBPD, s.bothOffsets, rounded)
	asm.VFMSUB231PD(b, a, rest)
	columns[column].addTerm(biasedSum{rest, math.Float64bits(lowOffset)})
	columns[column+1].addTerm(biasedSum{rounded, math.Float64bits(highOffset)})
}

// foldBiasedColumns returns the loose element with the given columns. It calls computeColumn in rising
// order and folds each upper column at once, so that few are in registers.
func foldBiasedColumns(computeColumn func(column int) biasedSum) (loose element) {
	var lower [limbCount]biasedSum
	for i := range lower {
		lower[i] = computeColumn(i)
	}
	for i, limb := range lower {
		upper := computeColumn(i + limbCount)
		addToVector(limb.sum, target.broadcastConstant(getPrimeLimb(i)<<productShift-limb.bias-19*upper.bias), upper.sum)
		addToVector(limb.sum, compute(asm.VPADDQ, upper.sum, upper.sum), compute(asm.VPSLLQ, operand.U8(4), upper.sum)) // 19 = 1+2+16
		loose[i] = limb.sum
	}
	return loose
}

func (fmaMultiplier) multiplyElements(a, b element) element {
	b = retainElement(convertToFloats(b))
	a = convertToFloats(a)
	var product biasedColumns
	s := locateSplitter().loadConstants()
	return foldBiasedColumns(func(column int) biasedSum {
		for i := range a {
			if j := column - i; 0 <= j && j < limbCount {
				s.addProduct(&product, column, a[i], b[j])
			}
		}
		return product[column]
	})
}

// squareElement computes each product of two different limbs once, and adds their sum twice.
func (fmaMultiplier) squareElement(a element) element {
	a = convertToFloats(a)
	var square, mixed biasedColumns
	s := locateSplitter()
	return foldBiasedColumns(func(column int) biasedSum {
		for i := range a {
			if j := column - i; j == i {
				s.addProduct(&square, column, a[i], a[i])
			} else if 0 <= j && j < i {
				s.addProduct(&mixed, column, a[i], a[j])
			}
		}
		square[column].addTerm(mixed[column])
		square[column].addTerm(mixed[column])
		return square[column]
	})
}
