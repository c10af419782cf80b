package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// vector is a register that holds one 64-bit word in each lane.
type vector = reg.VecVirtual

// value is a vector or its address.
type value = operand.Op

// laneMask is a set of lanes, in the kind of register that the backend uses for one.
type laneMask = reg.Register

// backend emits the operations that differ between instruction sets.
type backend interface {
	vectorOperations
	maskOperations
	hashOperations
	transposer
	newMultiplier() multiplier
}

// target is the backend of the code that is being emitted.
var target backend

type vectorOperations interface {
	// getLaneCount returns the number of lanes in one register.
	getLaneCount() int
	newVector() vector
	moveVector(source, destination value)
	// readVector returns the vector at source. Memory must not change before its last use.
	readVector(source operand.Mem) value
	// retainVectors returns vectors for a much later use, on the stack if registers are scarce.
	retainVectors(vectors []value) []value
	broadcastConstant(word uint64) value
	broadcastInteger(word reg.Register) vector
	// addWord adds the word at an address to each lane.
	addWord(word operand.Mem, v value) vector
	computeAnd(a, b value) vector
	computeOr(a, b value) vector
	// computeMagnitude is valid for 32-bit integers, and defines only the low 32 bits of each lane.
	computeMagnitude(v vector) vector
}

type maskOperations interface {
	findNegativeLanes(v vector) laneMask
	findZeroLanes(v value) laneMask
	findOddLanes(v value) laneMask
	// loadMask and returnMask convert from a uint8 parameter and to a uint8 result.
	loadMask(parameter string) laneMask
	returnMask(lanes laneMask, resultIndex int)
	storeMasked(source value, lanes laneMask, destination operand.Mem)
	// broadcastEither loads the word at ifSet into lanes, and the word at ifClear into the others.
	broadcastEither(lanes laneMask, ifSet, ifClear operand.Mem) vector
}

// hashOperations are the bitwise functions of SHA-512. They do not modify their operands, except
// that computeParity may overwrite x.
type hashOperations interface {
	rotateRight(bitCount operand.U8, x vector) vector
	computeParity(x, y, z vector) vector
	computeChoice(x, y, z vector) vector
	computeMajority(x, y, z vector) vector
}

// transposer converts between one limb of a packed point for each lane, and a vector for each coordinate.
type transposer interface {
	unpackLimb(coordinates [coordinateCount]operand.Mem, lanes []operand.Mem)
	packLimb(lanes []operand.Mem, coordinates [coordinateCount]operand.Mem)
}

// multiplier emits the multiplications of one kernel.
type multiplier interface {
	// multiplyElements and squareElement return the loose product of tight elements.
	multiplyElements(a, b element) element
	squareElement(a element) element
	// addOverflow adds 19 times overflow, which is below 2^32, to sum. 2^255 is 19 modulo p.
	addOverflow(overflow, sum value)
}

// compute emits instruction with a new destination register after operands, and returns it.
func compute(instruction func(...operand.Op), operands ...operand.Op) vector {
	result := target.newVector()
	instruction(append(operands, result)...)
	return result
}

func addToVector(sum vector, terms ...value) {
	for _, term := range terms {
		asm.VPADDQ(term, sum, sum)
	}
}

func copyVector(v value) vector {
	result := target.newVector()
	target.moveVector(v, result)
	return result
}

// loadVector returns v in a register, which is v itself if it is one.
func loadVector(v value) vector {
	if register, isRegister := v.(vector); isRegister {
		return register
	}
	return copyVector(v)
}

// storeVector copies v to destination, unless they are the same register.
func storeVector(v, destination value) {
	if v != destination {
		target.moveVector(loadVector(v), destination)
	}
}
