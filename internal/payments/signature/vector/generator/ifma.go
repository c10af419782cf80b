package main

import (
	"sync"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// ifma is the backend for AVX-512 IFMA, which has 32 registers of eight lanes.
type ifma struct{}

func (ifma) getLaneCount() int                    { return laneCount }
func (ifma) newVector() vector                    { return asm.ZMM() }
func (ifma) moveVector(source, destination value) { asm.VMOVDQU64(source, destination) }
func (ifma) readVector(source operand.Mem) value  { return copyVector(source) }

func (ifma) retainVectors(vectors []value) (retained []value) {
	for _, v := range vectors {
		retained = append(retained, loadVector(v))
	}
	return retained
}

func (b ifma) broadcastConstant(word uint64) value {
	register := asm.GP64()
	asm.MOVQ(operand.U64(word), register)
	return b.broadcastInteger(register)
}

func (ifma) broadcastInteger(word reg.Register) vector { return compute(asm.VPBROADCASTQ, word) }
func (ifma) addWord(word operand.Mem, v value) vector  { return compute(asm.VPADDQ_BCST, word, v) }
func (ifma) computeAnd(a, b value) vector              { return compute(asm.VPANDQ, a, b) }
func (ifma) computeOr(a, b value) vector               { return compute(asm.VPORQ, a, b) }
func (ifma) computeMagnitude(v vector) vector          { return compute(asm.VPABSQ, v) }

func (ifma) findNegativeLanes(v vector) laneMask {
	lanes := asm.K()
	asm.VPMOVQ2M(v, lanes)
	return lanes
}

func (ifma) findZeroLanes(v value) laneMask {
	lanes := asm.K()
	asm.VPTESTNMQ(v, v, lanes)
	return lanes
}

func (b ifma) findOddLanes(v value) laneMask {
	lanes := asm.K()
	asm.VPTESTMQ(b.broadcastConstant(1), v, lanes)
	return lanes
}

func (ifma) loadMask(parameter string) laneMask {
	lanes := asm.K()
	asm.KMOVB(asm.Load(asm.Param(parameter), asm.GP32()), lanes)
	return lanes
}

func (ifma) returnMask(lanes laneMask, resultIndex int) {
	bits := asm.GP32()
	asm.KMOVB(lanes, bits)
	asm.Store(bits.As8(), asm.ReturnIndex(resultIndex))
}

func (ifma) storeMasked(source value, lanes laneMask, destination operand.Mem) {
	asm.VMOVDQU64(source, lanes, destination)
}

func (ifma) broadcastEither(lanes laneMask, ifSet, ifClear operand.Mem) vector {
	result := compute(asm.VPBROADCASTQ, ifClear)
	asm.VPBROADCASTQ(ifSet, lanes, result)
	return result
}

// applyTruthTable replaces each bit of x with bit 4x+2y+z of table.
func applyTruthTable(table operand.U8, x, y, z vector) vector {
	asm.VPTERNLOGQ(table, z, y, x)
	return x
}

func (ifma) rotateRight(bitCount operand.U8, x vector) vector {
	return compute(asm.VPRORQ, bitCount, x)
}
func (ifma) computeParity(x, y, z vector) vector   { return applyTruthTable(0x96, x, y, z) }
func (ifma) computeChoice(x, y, z vector) vector   { return applyTruthTable(0xca, copyVector(x), y, z) }
func (ifma) computeMajority(x, y, z vector) vector { return applyTruthTable(0xe8, copyVector(x), y, z) }

// rowLanes names the two lanes whose packed limbs share a register during a transposition.
var rowLanes = [coordinateCount][2]int{{0, 2}, {1, 3}, {4, 6}, {5, 7}}

// getRowPermutations returns two index vectors that interleave the 128-bit blocks of two registers:
// the first takes their lower halves, and the second their upper halves.
var getRowPermutations = sync.OnceValue(func() operand.Mem {
	return defineTable("rowPermutations", 0, 1, 8, 9, 2, 3, 10, 11, 4, 5, 12, 13, 6, 7, 14, 15)
})

func (ifma) unpackLimb(coordinates [coordinateCount]operand.Mem, lanes []operand.Mem) {
	const evenBlocks, oddBlocks = operand.U8(0x88), operand.U8(0xdd)
	var rows [coordinateCount]vector
	for row, pair := range rowLanes {
		rows[row] = compute(asm.VBROADCASTI64X4, lanes[pair[0]])
		asm.VINSERTI64X4(operand.U8(1), lanes[pair[1]], rows[row], rows[row])
	}
	for parity, interleave := range interleaveInstructions {
		lower, upper := compute(interleave, rows[1], rows[0]), compute(interleave, rows[3], rows[2])
		for half, blocks := range []operand.U8{evenBlocks, oddBlocks} {
			storeVector(compute(asm.VSHUFI64X2, blocks, upper, lower), coordinates[2*half+parity])
		}
	}
}

func (ifma) packLimb(lanes []operand.Mem, coordinates [coordinateCount]operand.Mem) {
	x, y, z, t := loadVector(coordinates[0]), loadVector(coordinates[1]), loadVector(coordinates[2]), loadVector(coordinates[3])
	for parity, interleave := range interleaveInstructions {
		xy, zt := compute(interleave, y, x), compute(interleave, t, z)
		for half := range 2 {
			row, pair := loadVector(getRowPermutations().Offset(half*vectorSize)), rowLanes[2*half+parity]
			asm.VPERMI2Q(zt, xy, row)
			asm.VMOVDQU64(row.AsY(), lanes[pair[0]])
			asm.VEXTRACTI64X4(operand.U8(1), row, lanes[pair[1]])
		}
	}
}
