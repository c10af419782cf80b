package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

const (
	limbCount   = 5
	limbBits    = 51
	limbMask    = 1<<limbBits - 1
	elementSize = limbCount * vectorSize

	// subtractionShift scales the multiple of p that a subtraction adds, so that each of its limbs
	// exceeds any loose limb (below 2^59) and no limb of the difference is negative.
	subtractionShift = 9
	// maxChainCount must equal the constant of that name in package vector.
	maxChainCount = 4
)

// element is one field element in each lane. ../field_amd64.go defines tight and loose limbs.
type element [limbCount]value

// field emits the field arithmetic of one kernel.
type field struct {
	mask value
	multiplier
}

var subtractionBias operand.Mem

// getPrimeLimb returns a limb of p.
func getPrimeLimb(index int) uint64 {
	if index == 0 {
		return limbMask - 18
	}
	return limbMask
}

func newField() field { return field{target.broadcastConstant(limbMask), target.newMultiplier()} }

func loadElement(source operand.Mem) (result element) {
	for i := range result {
		result[i] = target.readVector(source.Offset(i * vectorSize))
	}
	return result
}

func storeElement(destination operand.Mem, a element) {
	for i := range a {
		storeVector(a[i], destination.Offset(i*vectorSize))
	}
}

// retainElement keeps a for use after a multiplication, which needs all registers of AVX2.
func retainElement(a element) element { return element(target.retainVectors(a[:])) }

func addElements(a, b element) (sum element) {
	for i := range sum {
		sum[i] = compute(asm.VPADDQ, a[i], loadVector(b[i]))
	}
	return sum
}

// subtractElements returns a-b, for a loose b. Its limbs exceed those of a by less than 2^60.
func subtractElements(a, b element) (difference element) {
	for i := range difference {
		biased := target.addWord(subtractionBias.Offset(min(i, 1)*wordSize), a[i])
		difference[i] = compute(asm.VPSUBQ, b[i], biased)
	}
	return difference
}

// carryLimbs makes limbs below 2^62 tight. No carry depends on another, for low latency.
func (f field) carryLimbs(a element) (tight element) {
	var carry value
	for i := range a {
		limb := loadVector(a[i])
		tight[i] = target.computeAnd(f.mask, limb)
		if i > 0 {
			asm.VPADDQ(carry, tight[i], tight[i])
		}
		carry = compute(asm.VPSRLQ, operand.U8(limbBits), limb)
	}
	f.addOverflow(carry, tight[0])
	return tight
}

// reduceCanonically returns the representative below p of a loose element.
func (f field) reduceCanonically(loose element) element {
	a := f.carryLimbs(loose)
	overflow := target.broadcastConstant(19) // becomes 1 if a+19 >= 2^255, which is a >= p
	for i := range a {
		overflow = compute(asm.VPSRLQ, operand.U8(limbBits), compute(asm.VPADDQ, overflow, a[i]))
	}
	f.addOverflow(overflow, a[0])
	for i := range a {
		if i+1 < limbCount {
			asm.VPADDQ(compute(asm.VPSRLQ, operand.U8(limbBits), a[i]), a[i+1], a[i+1])
		}
		a[i] = target.computeAnd(f.mask, a[i])
	}
	return a
}

func defineFieldKernels() {
	subtractionBias = defineTable("subtractionBias", getPrimeLimb(0)<<subtractionShift, getPrimeLimb(1)<<subtractionShift)
	defineBinaryKernel("addFields", func(_ field, a, b element) element { return addElements(a, b) })
	defineBinaryKernel("subtractFields", func(_ field, a, b element) element { return subtractElements(a, b) })
	defineBinaryKernel("multiplyFields", field.multiplyElements)
	defineKernel("squareChains", "func(out, in *byte, chainCount, squaringCount int)", emitSquareChains)
	defineKernel("classifyField", "func(a *byte) (zeroLanes, oddLanes uint8)", emitClassifyField)
	defineKernel("copyFieldLanes", "func(out, a *byte, lanes uint8)", func() {
		out, lanes := loadLanes("out"), target.loadMask("lanes")
		for i, limb := range loadElement(loadLanes("a")) {
			target.storeMasked(limb, lanes, out.Offset(i*vectorSize))
		}
	})
}

func defineBinaryKernel(name string, emitOperation func(f field, a, b element) element) {
	defineKernel(name, "func(out, a, b *byte)", func() {
		f := newField()
		result := emitOperation(f, loadElement(loadLanes("a")), loadElement(loadLanes("b")))
		storeElement(loadLanes("out"), f.carryLimbs(result))
	})
}

// emitSquareChains interleaves independent chains, because one squaring's latency is more than
// twice the time that it occupies the multipliers.
func emitSquareChains() {
	f, chains := newField(), allocateScratch(maxChainCount*elementSize)
	emitChainLoop := func(label string, destination, source operand.Mem, transform func(element) element) {
		offset := asm.GP64()
		asm.XORQ(offset, offset)
		emitLoop(label, loadInteger("chainCount"), func() {
			storeElement(destination.Idx(offset, 1), transform(loadElement(source.Idx(offset, 1))))
			asm.ADDQ(operand.U32(elementSize), offset)
		})
	}
	keepElement := func(a element) element { return a }
	emitChainLoop("copyIn", chains, loadLanes("in"), keepElement)
	emitLoop("nextSquaring", loadInteger("squaringCount"), func() {
		emitChainLoop("nextChain", chains, chains, func(a element) element { return f.carryLimbs(f.squareElement(a)) })
	})
	emitChainLoop("copyOut", loadLanes("out"), chains, keepElement)
}

func emitClassifyField() {
	a := newField().reduceCanonically(loadElement(loadLanes("a")))
	union := a[0]
	for _, limb := range a[1:] {
		union = target.computeOr(union, limb)
	}
	target.returnMask(target.findZeroLanes(union), 0)
	target.returnMask(target.findOddLanes(a[0]), 1)
}
