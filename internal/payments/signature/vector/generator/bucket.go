package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	// biasedScalarSize must equal the size of biasedScalar in package vector.
	biasedScalarSize = 5 * wordSize

	// The coordinates of an affine addend, in the order of its packed form.
	sumIndex, differenceIndex, scaledTIndex, negatedScaledTIndex = 0, 1, 2, 3
)

// Offsets of the vectors in digitLayout of package vector.
const (
	layoutShifts = iota * vectorSize
	layoutMask
	layoutBias
	layoutBucketStride
	layoutLaneOffsets
)

// selectBuckets extracts one signed digit for each lane from the word at digits. It stores the
// address of each digit's bucket in pointers, and returns the lanes whose digit is negative.
func selectBuckets(pointers, digits, layout operand.Mem, buckets reg.Register) laneMask {
	windows := compute(asm.VPSRLVQ, layout.Offset(layoutShifts), compute(asm.VPBROADCASTQ, digits))
	digit := compute(asm.VPSUBQ, layout.Offset(layoutBias), target.computeAnd(layout.Offset(layoutMask), windows))
	address := compute(asm.VPMULUDQ, layout.Offset(layoutBucketStride), target.computeMagnitude(digit))
	addToVector(address, layout.Offset(layoutLaneOffsets), target.broadcastInteger(buckets))
	storeVector(address, pointers)
	return target.findNegativeLanes(digit)
}

// broadcastCoordinate loads one coordinate of a packed addend into all lanes: the one at index, or
// the one at negatedIndex in negativeLanes.
func broadcastCoordinate(packed operand.Mem, index, negatedIndex int, negativeLanes laneMask) (result element) {
	for limb := range result {
		words := packed.Offset(limb * packedLimbSize)
		result[limb] = target.broadcastEither(negativeLanes, words.Offset(negatedIndex*wordSize), words.Offset(index*wordSize))
	}
	return result
}

func defineBucketKernel() {
	defineKernel("accumulateBuckets", "func(buckets, layout, addends, digits *byte, count int)", func() {
		f, buckets, layout := newField(), loadInteger("buckets"), loadLanes("layout")
		addends, digits := loadPointer("addends"), loadPointer("digits")
		scratch := allocateScratch(2*pointSize + vectorSize)
		bucket, pointers := locatePoint(scratch), scratch.Offset(2*pointSize)
		emitLoop("nextAddend", loadInteger("count"), func() {
			negativeLanes := selectBuckets(pointers, digits, layout, buckets)
			addresses := loadLaneAddresses(pointers)
			unpackPoints(bucket, addresses)
			f.addPoint(bucket, bucket, addend{
				loadDifference: func() element { return broadcastCoordinate(addends, differenceIndex, sumIndex, negativeLanes) },
				loadSum:        func() element { return broadcastCoordinate(addends, sumIndex, differenceIndex, negativeLanes) },
				loadScaledT:    func() element { return broadcastCoordinate(addends, scaledTIndex, negatedScaledTIndex, negativeLanes) },
				multiplyZ:      func() element { return loadElement(bucket.z) },
			}, locateFactors(scratch.Offset(pointSize)))
			packPoints(addresses, bucket)
			asm.ADDQ(operand.U32(packedSize), addends.Base)
			asm.ADDQ(operand.U32(biasedScalarSize), digits.Base)
		})
	})
}
