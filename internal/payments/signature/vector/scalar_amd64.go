package vector

import (
	"encoding/binary"
	"math/big"
	"math/bits"
)

// All integers in this file are little-endian words.

// scalar is an integer below 2^254 that matters only modulo the group order L.
type scalar = [4]uint64

// groupOrder is L = 2^252 + 27742317777372353535851937790883648493.
var groupOrder = scalar{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// coefficient is a signed integer whose magnitude has 128 bits.
type coefficient struct {
	magnitude [2]uint64
	signMask  uint64 // all ones if negative, otherwise zero
}

// productSum adds up products of a coefficient and a challenge without reducing them. It starts at
// L*2^448, so 2^60 products below 2^640 neither overflow it nor make it negative.
type productSum [11]uint64

var emptyProductSum = productSum{7: groupOrder[0], groupOrder[1], groupOrder[2], groupOrder[3]}

// wordWeights[i] is 2^(64*(4+i)) modulo L, the weight of a productSum's word 4+i.
var wordWeights = func() (weights [len(productSum{}) - len(scalar{})]scalar) {
	order := new(big.Int).SetBits([]big.Word{big.Word(groupOrder[0]), big.Word(groupOrder[1]), 0, big.Word(groupOrder[3])})
	for index := range weights {
		weight := new(big.Int).Lsh(big.NewInt(1), uint(64*(len(scalar{})+index)))
		for position, word := range weight.Mod(weight, order).Bits() {
			weights[index][position] = uint64(word)
		}
	}
	return weights
}()

func decodeWords(data *[32]byte) [4]uint64 {
	return [4]uint64{
		binary.LittleEndian.Uint64(data[0:]), binary.LittleEndian.Uint64(data[8:]),
		binary.LittleEndian.Uint64(data[16:]), binary.LittleEndian.Uint64(data[24:]),
	}
}

// isCanonical reports whether s < L.
func isCanonical(s *scalar) bool {
	var borrow uint64
	for index := range s {
		_, borrow = bits.Sub64(s[index], groupOrder[index], borrow)
	}
	return borrow == 1
}

// addWordProduct adds x*y to the first len(x) words of sum and returns the carry word.
func addWordProduct(sum, x []uint64, y uint64) (carry uint64) {
	sum = sum[:len(x)]
	for index, word := range x {
		high, low := bits.Mul64(word, y)
		low, overflow := bits.Add64(low, sum[index], 0)
		high, _ = bits.Add64(high, 0, overflow)
		sum[index], overflow = bits.Add64(low, carry, 0)
		carry, _ = bits.Add64(high, 0, overflow)
	}
	return carry
}

// addProduct adds z*x, for an x of at most eight words.
func (s *productSum) addProduct(z coefficient, x []uint64) {
	var product productSum
	product[len(x)] = addWordProduct(product[:], x, z.magnitude[0])
	product[len(x)+1] = addWordProduct(product[1:], x, z.magnitude[1])
	carry := z.signMask & 1 // negation in two's complement
	for index := range s {
		s[index], carry = bits.Add64(s[index], product[index]^z.signMask, carry)
	}
}

// reduceToScalar returns a scalar that is congruent to s modulo L.
func (s *productSum) reduceToScalar() scalar {
	// Each weight is below 2^253, so seven products and the low words add up to less than 2^320.
	result, topWord := scalar(s[:]), uint64(0)
	for index := range wordWeights {
		topWord += addWordProduct(result[:], wordWeights[index][:], s[len(result)+index])
	}
	// With quotient = floor(sum / 2^252), the value sum - quotient*L + L is positive and below 2^254.
	quotient := [2]uint64{topWord<<4 | result[3]>>60, topWord >> 60}
	result[3] &= 1<<60 - 1
	var excess scalar
	excess[2] = addWordProduct(excess[:], groupOrder[:2], quotient[0])
	excess[3] = addWordProduct(excess[1:], groupOrder[:2], quotient[1])
	var carry, borrow uint64
	for index := range result {
		result[index], carry = bits.Add64(result[index], groupOrder[index], carry)
		result[index], borrow = bits.Sub64(result[index], excess[index], borrow)
	}
	return result
}
