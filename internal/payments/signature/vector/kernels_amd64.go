package vector

import "golang.org/x/sys/cpu"

var (
	hasIFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512IFMA
	hasAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasFMA

	// usesIFMA selects the backend: each kernel reads it and runs its IFMA or its AVX2 body. Both
	// have the same contract and memory layout. Only tests change it.
	usesIFMA = hasIFMA
)

// IsSupported reports whether this processor and operating system can run the package.
func IsSupported() bool { return hasIFMA || hasAVX2 }

// GetBackend names the kernels that run.
func GetBackend() string {
	if usesIFMA {
		return "ifma"
	}
	return "avx2"
}

// In all kernels an output may be the same variable as an input, and every count must be positive.

// addFields sets out to the tight sum of loose elements.
//
//go:noescape
func addFields(out, a, b *fieldVector)

// subtractFields sets out to the tight difference of loose elements.
//
//go:noescape
func subtractFields(out, a, b *fieldVector)

// multiplyFields sets out to the tight product of tight elements.
//
//go:noescape
func multiplyFields(out, a, b *fieldVector)

// squareChains squares the first chainCount tight elements squaringCount times. The result is tight.
//
//go:noescape
func squareChains(out, in *fieldChains, chainCount, squaringCount int)

// classifyField reports the lanes in which a loose element, reduced modulo p, is zero and is odd.
//
//go:noescape
func classifyField(a *fieldVector) (zeroLanes, oddLanes laneMask)

// copyFieldLanes copies the given lanes of a to out.
//
//go:noescape
func copyFieldLanes(out, a *fieldVector, lanes laneMask)

// addPoints sets out to p+q, for any points of the curve.
//
//go:noescape
func addPoints(out, p, q *pointVector)

// doublePoints multiplies p by 2^count.
//
//go:noescape
func doublePoints(p *pointVector, count int)

// unpackPoints loads one point into each lane of out.
//
//go:noescape
func unpackPoints(out *pointVector, sources *[laneCount]*packedPoint)

// packPoints stores each lane of p.
//
//go:noescape
func packPoints(destinations *[laneCount]*packedPoint, p *pointVector)

// accumulateBuckets processes count consecutive addends. For each, it reads eight signed digits from
// the 8 bytes at digits, which then advances by the size of a biasedScalar. In each lane it adds the
// addend to the bucket of the digit's magnitude, or subtracts it if the digit is negative.
//
//go:noescape
func accumulateBuckets(buckets *bucketTable, layout *digitLayout, addends *packedPoint, digits *byte, count int)

// hashBlocks computes the SHA-512 digest of one padded block in each lane.
//
//go:noescape
func hashBlocks(digests *[8]wordVector, blocks *[16]wordVector)
