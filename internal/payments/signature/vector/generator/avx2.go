package main

import (
	"fmt"
	"slices"
	"sync"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const halfVectorSize = vectorSize / 2

// avx2 is the backend for AVX2 with FMA, which has 16 registers of four lanes. It leaves operands in
// memory until they are used. A laneMask is a vector in which the top bit of each lane counts.
//
// avo does not know that limit, and would assign a 17th register, which only AVX-512 has.
// TestAVX2KernelsUseNoAVX512 in package vector detects that.
type avx2 struct{}

// computeFixed is compute for an instruction that avo declares with exactly two inputs.
func computeFixed(instruction func(a, b, result operand.Op), a, b value) vector {
	second, result := loadVector(b), asm.YMM()
	instruction(a, second, result)
	return result
}

func (avx2) getLaneCount() int                    { return laneCount / 2 }
func (avx2) newVector() vector                    { return asm.YMM() }
func (avx2) moveVector(source, destination value) { asm.VMOVDQU(source, destination) }
func (avx2) readVector(source operand.Mem) value  { return source }

func (avx2) retainVectors(vectors []value) (retained []value) {
	scratch := allocateScratch(len(vectors) * halfVectorSize)
	for index, v := range vectors {
		retained = append(retained, scratch.Offset(index*halfVectorSize))
		storeVector(v, retained[index])
	}
	return retained
}

var constantTables = map[uint64]operand.Mem{}

func (b avx2) broadcastConstant(word uint64) value {
	if _, isDefined := constantTables[word]; !isDefined {
		constantTables[word] = defineTable(fmt.Sprintf("constant_%x", word), slices.Repeat([]uint64{word}, b.getLaneCount())...)
	}
	return constantTables[word]
}

func (avx2) broadcastInteger(word reg.Register) vector {
	firstLane := asm.XMM()
	asm.VMOVQ(word, firstLane)
	return compute(asm.VPBROADCASTQ, firstLane)
}

func (avx2) addWord(word operand.Mem, v value) vector {
	return compute(asm.VPADDQ, v, compute(asm.VPBROADCASTQ, word))
}

func (avx2) computeAnd(a, b value) vector     { return computeFixed(asm.VPAND, a, b) }
func (avx2) computeOr(a, b value) vector      { return computeFixed(asm.VPOR, a, b) }
func (avx2) computeMagnitude(v vector) vector { return compute(asm.VPABSD, v) }

func (avx2) findNegativeLanes(v vector) laneMask { return v }
func (b avx2) findZeroLanes(v value) laneMask {
	return compute(asm.VPCMPEQQ, b.broadcastConstant(0), v)
}
func (avx2) findOddLanes(v value) laneMask { return compute(asm.VPSLLQ, operand.U8(63), v) }

// getMaskShifts returns, for each lane, the shift that moves its bit of a uint8 to the top of a word.
var getMaskShifts = sync.OnceValue(func() operand.Mem { return defineTable("maskShifts", 63, 62, 61, 60, 59, 58, 57, 56) })

func (b avx2) loadMask(parameter string) laneMask {
	shifts := operand.Mem{Base: asm.GP64()}
	asm.LEAQ(getMaskShifts(), shifts.Base)
	return compute(asm.VPSLLVQ, shifts.Idx(laneOffset, 1), b.broadcastInteger(loadInteger(parameter)))
}

// returnMask shifts four bits into the result from the top, so that both halves fill it in order.
func (b avx2) returnMask(lanes laneMask, resultIndex int) {
	bits, result := asm.GP32(), asm.Load(asm.ReturnIndex(resultIndex), asm.GP32())
	asm.VMOVMSKPD(lanes, bits)
	asm.SHLL(operand.U8(laneCount), bits)
	asm.ORL(result, bits)
	asm.SHRL(operand.U8(b.getLaneCount()), bits)
	asm.Store(bits.As8(), asm.ReturnIndex(resultIndex))
}

func (avx2) storeMasked(source value, lanes laneMask, destination operand.Mem) {
	result := loadVector(destination)
	asm.VBLENDVPD(lanes, source, result, result)
	storeVector(result, destination)
}

func (avx2) broadcastEither(lanes laneMask, ifSet, ifClear operand.Mem) vector {
	result := compute(asm.VPBROADCASTQ, ifClear)
	asm.VBLENDVPD(lanes, compute(asm.VPBROADCASTQ, ifSet), result, result)
	return result
}

func computeXor(a, b value) vector { return computeFixed(asm.VPXOR, a, b) }

func (b avx2) rotateRight(bitCount operand.U8, x vector) vector {
	return b.computeOr(compute(asm.VPSRLQ, bitCount, x), compute(asm.VPSLLQ, 64-bitCount, x))
}

func (avx2) computeParity(x, y, z vector) vector { return computeXor(computeXor(x, y), z) }
func (b avx2) computeChoice(x, y, z vector) vector {
	return computeXor(b.computeAnd(x, computeXor(y, z)), z)
}
func (b avx2) computeMajority(x, y, z vector) vector { return b.computeChoice(computeXor(x, y), z, y) }

// unpackLimb transposes X and Y, then Z and T. A row holds both coordinates of two lanes.
func (avx2) unpackLimb(coordinates [coordinateCount]operand.Mem, lanes []operand.Mem) {
	for first := 0; first < coordinateCount; first += 2 {
		rows := [...]vector{asm.YMM(), asm.YMM()}
		for index, row := range rows {
			asm.VBROADCASTI128(lanes[index].Offset(first*wordSize), row)
			asm.VINSERTI128(operand.U8(1), lanes[index+2].Offset(first*wordSize), row, row)
		}
		for parity, interleave := range interleaveInstructions {
			storeVector(compute(interleave, rows[1], rows[0]), coordinates[first+parity])
		}
	}
}

func (avx2) packLimb(lanes []operand.Mem, coordinates [coordinateCount]operand.Mem) {
	for first := 0; first < coordinateCount; first += 2 {
		even, odd := loadVector(coordinates[first]), loadVector(coordinates[first+1])
		for index, interleave := range interleaveInstructions {
			row := compute(interleave, odd, even)
			asm.VMOVDQU(row.AsX(), lanes[index].Offset(first*wordSize))
			asm.VEXTRACTI128(operand.U8(1), row, lanes[index+2].Offset(first*wordSize))
		}
	}
}
