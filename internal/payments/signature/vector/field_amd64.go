package vector

const (
	laneCount = 8
	allLanes  = laneMask(1<<laneCount - 1)

	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1

	// maxChainCount is the number of independent exponentiations that keeps the multipliers busy.
	maxChainCount = 4
)

// laneMask is a set of lanes: bit i stands for lane i.
type laneMask uint8

func (m laneMask) hasLane(lane int) bool { return m>>lane&1 != 0 }

// wordVector is the content of one AVX-512 register.
type wordVector [laneCount]uint64

// fieldVector is eight integers modulo p = 2^255-19, each as five limbs in radix 2^51. An element is
// tight if its limbs are below 2^51+2^16, and loose if they are below 2^59. Both backends read only
// 52 bits of a factor, so only tight elements can be multiplied.
type fieldVector [limbCount]wordVector

// fieldChains is independent operands of one exponentiation.
type fieldChains [maxChainCount]fieldVector

var (
	fieldZero fieldVector
	fieldOne  = broadcastField([4]uint64{1})
	// curveD is -121665/121666. The assembly reads twiceCurveD.
	curveD      = broadcastField([4]uint64{0x75eb4dca135978a3, 0x00700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73})
	twiceCurveD = broadcastField([4]uint64{0xebd69b9426b2f159, 0x00e0149a8283b156, 0x198e80f2eef3d130, 0x2406d9dc56dffce7})
	// imaginaryUnit is a square root of -1.
	imaginaryUnit = broadcastField([4]uint64{0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b})
)

func broadcastWord(word uint64) (result wordVector) {
	for lane := range result {
		result[lane] = word
	}
	return result
}

func broadcastField(words [4]uint64) (result fieldVector) {
	for lane := range laneCount {
		result.setLane(lane, &words)
	}
	return result
}

// setLane sets one lane to the low 255 bits of little-endian words, which may be p or more.
func (f *fieldVector) setLane(lane int, words *[4]uint64) {
	f[0][lane] = words[0] & limbMask
	f[1][lane] = (words[0]>>51 | words[1]<<13) & limbMask
	f[2][lane] = (words[1]>>38 | words[2]<<26) & limbMask
	f[3][lane] = (words[2]>>25 | words[3]<<39) & limbMask
	f[4][lane] = words[3] >> 12 & limbMask
}

func findZeroLanes(a *fieldVector) laneMask {
	zeroLanes, _ := classifyField(a)
	return zeroLanes
}

// setRootPower sets the first chainCount elements of c to x^((p-5)/8), which is x^(2^252-3).
// c must not be x.
func (c *fieldChains) setRootPower(x *fieldChains, chainCount int) {
	// setShiftedProduct sets out, which must not be factor, to base^(2^squaringCount) * factor.
	setShiftedProduct := func(out, base *fieldChains, squaringCount int, factor *fieldChains) {
		squareChains(out, base, chainCount, squaringCount)
		for chain := range chainCount {
			multiplyFields(&out[chain], &out[chain], &factor[chain])
		}
	}
	// onesN is x^(2^N-1), whose exponent is N one bits. The comments count the others' one bits.
	var ones10, ones50, scratch fieldChains
	setShiftedProduct(c, x, 1, x)        // 2
	setShiftedProduct(&scratch, c, 2, c) // 4
	setShiftedProduct(c, &scratch, 1, x) // 5
	setShiftedProduct(&ones10, c, 5, c)
	setShiftedProduct(c, &ones10, 10, &ones10) // 20
	setShiftedProduct(&scratch, c, 20, c)      // 40
	setShiftedProduct(&ones50, &scratch, 10, &ones10)
	setShiftedProduct(c, &ones50, 50, &ones50)  // 100
	setShiftedProduct(&scratch, c, 100, c)      // 200
	setShiftedProduct(c, &scratch, 50, &ones50) // 250
	setShiftedProduct(c, c, 2, x)
}
