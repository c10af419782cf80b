package vector

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"unsafe"
)

const (
	minWindowBits = 4
	maxWindowBits = 8 // eight windows must fit in one word

	coefficientBits = 128
	scalarBits      = 256
)

// biasedScalar is a scalar plus a windowPlan's bias, as little-endian bytes. Each window then holds
// its signed digit plus 2^(windowBits-1), so that no digit depends on a carry from another.
type biasedScalar [40]byte

// digitLayout tells accumulateBuckets how to turn a word of eight windows into bucket addresses.
type digitLayout struct {
	shifts, mask, bias        wordVector // digit = word>>shift&mask - bias
	bucketStride, laneOffsets wordVector // offset = |digit|*bucketStride + laneOffset
}

// windowPlan splits scalars into signed digits of windowBits bits. A group is eight consecutive
// windows, one for each lane, and so takes windowBits bytes.
type windowPlan struct {
	layout     digitLayout
	bias       [len(biasedScalar{}) / 8]uint64 // the top bit of every window
	windowBits int

	coefficientGroupCount, scalarGroupCount int
}

var windowPlans = func() (plans []*windowPlan) {
	for windowBits := minWindowBits; windowBits <= maxWindowBits; windowBits++ {
		plans = append(plans, newWindowPlan(windowBits))
	}
	return plans
}()

func newWindowPlan(windowBits int) *windowPlan {
	const packedSize = uint64(unsafe.Sizeof(packedPoint{}))
	plan := &windowPlan{
		layout: digitLayout{
			mask: broadcastWord(1<<windowBits - 1), bias: broadcastWord(1 << (windowBits - 1)),
			bucketStride: broadcastWord(laneCount * packedSize),
		},
		windowBits:            windowBits,
		coefficientGroupCount: divideRoundingUp(coefficientBits, laneCount*windowBits),
		scalarGroupCount:      divideRoundingUp(scalarBits, laneCount*windowBits),
	}
	for lane := range uint64(laneCount) {
		plan.layout.shifts[lane], plan.layout.laneOffsets[lane] = lane*uint64(windowBits), lane*packedSize
	}
	for bit := windowBits - 1; bit < 64*len(plan.bias); bit += windowBits {
		plan.bias[bit/64] |= 1 << (bit % 64)
	}
	return plan
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

func (p *windowPlan) getMaxDigit() int { return 1 << (p.windowBits - 1) }

// selectWindowPlan returns the cheapest plan for so many terms with a coefficient and with a scalar.
func selectWindowPlan(coefficientCount, scalarCount int) *windowPlan {
	// Summing a bucket takes two general additions, which cost about as much as three of a term.
	const additionsPerBucket = 3
	countAdditions := func(p *windowPlan) int {
		return p.coefficientGroupCount*coefficientCount + p.scalarGroupCount*(scalarCount+additionsPerBucket*p.getMaxDigit())
	}
	best := windowPlans[0]
	for _, plan := range windowPlans[1:] {
		if countAdditions(plan) < countAdditions(best) {
			best = plan
		}
	}
	return best
}

// biasScalar sets out to s plus the bias.
func (p *windowPlan) biasScalar(out *biasedScalar, s scalar) {
	var word, carry uint64
	for index := range s {
		word, carry = bits.Add64(s[index], p.bias[index], carry)
		binary.LittleEndian.PutUint64(out[8*index:], word)
	}
	binary.LittleEndian.PutUint64(out[8*len(s):], p.bias[len(s)]+carry)
}

// drawCoefficient returns one of 2^128 consecutive integers, uniformly, and sets out to its biased
// form. Drawing the biased form, and not the integer, avoids a window for the last carry.
func (p *windowPlan) drawCoefficient(out *biasedScalar, random *rand.ChaCha8) coefficient {
	low, high := random.Uint64(), random.Uint64()
	for index, word := range [...]uint64{low, high, p.bias[2]} {
		binary.LittleEndian.PutUint64(out[8*index:], word)
	}
	low, borrow := bits.Sub64(low, p.bias[0], 0)
	high, borrow = bits.Sub64(high, p.bias[1], borrow)
	signMask := -borrow
	low, carry := bits.Add64(low^signMask, 0, borrow)
	return coefficient{magnitude: [2]uint64{low, high ^ signMask + carry}, signMask: signMask}
}
