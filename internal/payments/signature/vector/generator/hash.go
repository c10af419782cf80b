package main

import (
	"math/big"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// SHA-512, as FIPS 180-4 defines it.
const (
	stateWordCount = 8
	blockWordCount = 16
	roundCount     = 80
)

// computeRootFractions returns the first 64 fractional bits of the degree-th roots of the first
// count primes, which are SHA-512's constants.
func computeRootFractions(degree, count int) (fractions []uint64) {
	const rootBits = 64 + 4
	for prime := big.NewInt(2); len(fractions) < count; prime.Add(prime, big.NewInt(1)) {
		if !prime.ProbablyPrime(0) {
			continue
		}
		radicand, root := new(big.Int).Lsh(prime, uint(64*degree)), new(big.Int)
		for bit := rootBits - 1; bit >= 0; bit-- {
			root.SetBit(root, bit, 1)
			if new(big.Int).Exp(root, big.NewInt(int64(degree)), nil).Cmp(radicand) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		fractions = append(fractions, root.Mod(root, new(big.Int).Lsh(big.NewInt(1), 64)).Uint64())
	}
	return fractions
}

// computeStateSigma returns the XOR of three right rotations of x.
func computeStateSigma(x vector, first, second, third operand.U8) vector {
	return target.computeParity(target.rotateRight(first, x), target.rotateRight(second, x), target.rotateRight(third, x))
}

// computeScheduleSigma returns the XOR of two right rotations and a right shift of word.
func computeScheduleSigma(word value, first, second, shift operand.U8) vector {
	x := loadVector(word)
	return target.computeParity(target.rotateRight(first, x), target.rotateRight(second, x), compute(asm.VPSRLQ, shift, x))
}

// emitRound renames the state's registers instead of moving them; eight rounds restore the names.
func emitRound(state *[stateWordCount]vector, word value, roundConstant operand.Mem) {
	a, b, c, d, e, f, g, h := state[0], state[1], state[2], state[3], state[4], state[5], state[6], state[7]
	addToVector(h, target.addWord(roundConstant, word), target.computeChoice(e, f, g), computeStateSigma(e, 14, 18, 41))
	addToVector(d, h)
	addToVector(h, target.computeMajority(a, b, c), computeStateSigma(a, 28, 34, 39))
	*state = [...]vector{h, a, b, c, d, e, f, g}
}

// advanceSchedule replaces the word of round index with the word of round index+16.
func advanceSchedule(words *[blockWordCount]value, index int) {
	getWord := func(distance int) value { return words[(index+distance)%blockWordCount] }
	sum := loadVector(getWord(0))
	addToVector(sum, computeScheduleSigma(getWord(1), 1, 8, 7), getWord(9), computeScheduleSigma(getWord(14), 19, 61, 6))
	storeVector(sum, getWord(0))
}

func defineHashKernel() {
	initialState := defineTable("initialHashState", computeRootFractions(2, stateWordCount)...)
	roundConstants := defineTable("hashRoundConstants", computeRootFractions(3, roundCount)...)
	defineKernel("hashBlocks", "func(digests, blocks *byte)", func() {
		var state [stateWordCount]vector
		for index := range state {
			state[index] = compute(asm.VPBROADCASTQ, initialState.Offset(index*wordSize))
		}
		var words [blockWordCount]value
		blocks := loadLanes("blocks")
		for index := range words {
			words[index] = blocks.Offset(index * vectorSize)
		}
		words = [blockWordCount]value(target.retainVectors(words[:]))
		constants, counter := operand.Mem{Base: asm.GP64()}, asm.GP64()
		asm.LEAQ(roundConstants, constants.Base)
		asm.MOVQ(operand.U32(roundCount/blockWordCount), counter)
		emitLoop("nextRounds", counter, func() {
			for index, word := range words {
				emitRound(&state, word, constants.Offset(index*wordSize))
				advanceSchedule(&words, index)
			}
			asm.ADDQ(operand.U32(blockWordCount*wordSize), constants.Base)
		})
		digests := loadLanes("digests")
		for index, word := range state {
			storeVector(target.addWord(initialState.Offset(index*wordSize), word), digests.Offset(index*vectorSize))
		}
	})
}
