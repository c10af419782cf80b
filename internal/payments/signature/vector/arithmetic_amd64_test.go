package vector

import (
	"crypto/sha512"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/payments/signature/signaturetest"
)

const (
	maxTightLimb = 1<<limbBits + 1<<16 - 1
	maxLooseLimb = 1<<59 - 1
)

var fieldOrder = signaturetest.GetFieldOrder()

// generateWord favors the values at which carries and bounds fail.
func generateWord(limit uint64) *rapid.Generator[uint64] {
	return rapid.OneOf(rapid.SampledFrom([]uint64{0, 1, limbMask - 18, limbMask, limit}), rapid.Uint64Max(limit))
}

// drawField draws limbs up to limit. The first lanes always hold the largest limbs, p, p-1 and p+1.
func drawField(t *rapid.T, limit uint64) (result fieldVector) {
	for limb := range result {
		result[limb] = wordVector(rapid.SliceOfN(generateWord(limit), laneCount, laneCount).Draw(t, "limb"))
		copy(result[limb][:], []uint64{limit, limbMask, limbMask, limbMask})
	}
	copy(result[0][1:], []uint64{limbMask - 18, limbMask - 19, limbMask - 17})
	return result
}

func combineWords(words []uint64, radixBits uint) *big.Int {
	value := new(big.Int)
	for _, word := range slices.Backward(words) {
		value.Lsh(value, radixBits).Add(value, new(big.Int).SetUint64(word))
	}
	return value
}

func getLaneValue(f *fieldVector, lane int) *big.Int {
	value := combineWords([]uint64{f[0][lane], f[1][lane], f[2][lane], f[3][lane], f[4][lane]}, limbBits)
	return value.Mod(value, fieldOrder)
}

func checkTightLane(t rapid.TB, actual *fieldVector, lane int, expected *big.Int) {
	if value := getLaneValue(actual, lane); value.Cmp(expected.Mod(expected, fieldOrder)) != 0 {
		t.Fatalf("lane %d is %x, expected %x", lane, value, expected)
	}
	for limb := range actual {
		if actual[limb][lane] > maxTightLimb {
			t.Fatalf("limb %d of lane %d is %x, which is not tight", limb, lane, actual[limb][lane])
		}
	}
}

func TestFieldOperationsMatchBigIntegers(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		for name, operation := range map[string]struct {
			kernel    func(out, a, b *fieldVector)
			reference func(out, a, b *big.Int) *big.Int
			maxLimb   uint64
		}{
			"add":      {addFields, (*big.Int).Add, maxLooseLimb},
			"subtract": {subtractFields, (*big.Int).Sub, maxLooseLimb},
			"multiply": {multiplyFields, (*big.Int).Mul, maxTightLimb},
		} {
			t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
				a, b := drawField(t, operation.maxLimb), drawField(t, operation.maxLimb)
				for _, operands := range [][2]*fieldVector{{&a, &b}, {&fieldZero, &b}} {
					var actual fieldVector
					operation.kernel(&actual, operands[0], operands[1])
					for lane := range laneCount {
						checkTightLane(t, &actual, lane, operation.reference(new(big.Int), getLaneValue(operands[0], lane), getLaneValue(operands[1], lane)))
					}
				}
			}))
		}
	})
}

// The AVX2 backend rounds each product of limbs to a multiple of 2^51 and keeps a signed rest. These
// limbs give ties, and the most negative rests together with the smallest rounded parts.
func TestProductsAtRoundingBoundaries(t *testing.T) {
	limbs := []uint64{0, 1, 3, 1 << 25, 1<<25 + 1, 3 << 25, 1<<50 - 1, 1 << 50, 1<<50 + 1, limbMask, 1 << limbBits, maxTightLimb}
	fillField := func(limb uint64) fieldVector {
		return fieldVector(slices.Repeat([]wordVector{broadcastWord(limb)}, limbCount))
	}
	runOnEachBackend(t, func(t *testing.T) {
		for _, first := range limbs {
			a := fieldChains{fillField(first)}
			var actual fieldChains
			squareChains(&actual, &a, 1, 1)
			checkTightLane(t, &actual[0], 0, new(big.Int).Mul(getLaneValue(&a[0], 0), getLaneValue(&a[0], 0)))
			for _, second := range limbs {
				b := fillField(second)
				multiplyFields(&actual[0], &a[0], &b)
				checkTightLane(t, &actual[0], 0, new(big.Int).Mul(getLaneValue(&a[0], 0), getLaneValue(&b, 0)))
			}
		}
	})
}

func TestRootPowerMatchesBigIntegers(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		exponent := new(big.Int).Rsh(fieldOrder, 3)
		rapid.Check(t, func(t *rapid.T) {
			var base, power fieldChains
			chainCount := rapid.IntRange(1, maxChainCount).Draw(t, "chainCount")
			for chain := range chainCount {
				base[chain] = drawField(t, maxTightLimb)
			}
			power.setRootPower(&base, chainCount)
			for index := range chainCount * laneCount {
				chain, lane := index/laneCount, index%laneCount
				checkTightLane(t, &power[chain], lane, new(big.Int).Exp(getLaneValue(&base[chain], lane), exponent, fieldOrder))
			}
		})
	})
}

func TestClassifyFieldReducesCanonically(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		rapid.Check(t, func(t *rapid.T) {
			a := drawField(t, maxLooseLimb)
			zeroLanes, oddLanes := classifyField(&a)
			for lane := range laneCount {
				if value := getLaneValue(&a, lane); zeroLanes.hasLane(lane) != (value.Sign() == 0) || oddLanes.hasLane(lane) != (value.Bit(0) == 1) {
					t.Fatalf("lane %d is %x, but the zero lanes are %08b and the odd lanes %08b", lane, value, zeroLanes, oddLanes)
				}
			}
		})
	})
}

// The addition formula is a polynomial, so its limb bounds can be tested with arbitrary coordinates:
// loose inputs must give loose outputs with the same values as tight inputs do.
func TestPointKernelsAcceptLooseLimbs(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		listCoordinates := func(p *pointVector) []*fieldVector { return []*fieldVector{&p.x, &p.y, &p.z, &p.t} }
		rapid.Check(t, func(t *rapid.T) {
			var loose, tight [2]pointVector
			for index := range loose {
				for position, coordinate := range listCoordinates(&loose[index]) {
					*coordinate = drawField(t, maxLooseLimb)
					addFields(listCoordinates(&tight[index])[position], coordinate, &fieldZero)
				}
			}
			for _, points := range []*[2]pointVector{&loose, &tight} {
				addPoints(&points[0], &points[0], &points[1])
				doublePoints(&points[1], 1)
			}
			for index := range loose {
				for position, actual := range listCoordinates(&loose[index]) {
					for lane := range laneCount {
						if getLaneValue(actual, lane).Cmp(getLaneValue(listCoordinates(&tight[index])[position], lane)) != 0 || slices.Max(actual[lane%limbCount][:]) > maxLooseLimb {
							t.Fatalf("coordinate %d of result %d is wrong or not loose: %x", position, index, *actual)
						}
					}
				}
			}
		})
	})
}

func checkDecompression(t *testing.T, encodings []pointEncoding) {
	var points [maxChainCount]pointVector
	validLanes := decompressPoints(points[:], encodings)
	for index, encoding := range encodings {
		chain, lane := index/laneCount, index%laneCount
		reference, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoding))
		if isValid := validLanes[chain].hasLane(lane); isValid != (err == nil) {
			t.Fatalf("encoding %x: valid is %t, but the library returns error %v", encoding, isValid, err)
		} else if !isValid {
			continue
		}
		x, y := getLaneValue(&points[chain].x, lane), getLaneValue(&points[chain].y, lane)
		actual := signaturetest.EncodeInteger(y.SetBit(y, 255, x.Bit(0)))
		if expected := *curve.NewCompressedEdwardsY().SetEdwardsPoint(reference); actual != expected {
			t.Fatalf("encoding %x decodes to %x, expected %x", encoding, actual, expected)
		}
	}
}

func FuzzDecompressPoints(f *testing.F) {
	for offset := int64(-2); offset < 19; offset++ { // every non-canonical y, and its canonical form
		y := new(big.Int).Add(fieldOrder, big.NewInt(offset))
		nonCanonical, canonical := signaturetest.EncodeInteger(y), signaturetest.EncodeInteger(y.Mod(y, fieldOrder))
		f.Add(slices.Concat(nonCanonical[:], canonical[:]))
	}
	random := make([]byte, 32*decompressionWidth)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	f.Add(random)
	f.Fuzz(func(t *testing.T, data []byte) {
		var encodings []pointEncoding
		for ; len(data) >= 32 && len(encodings) < decompressionWidth; data = data[32:] {
			negated := pointEncoding(data)
			negated[31] ^= 0x80
			encodings = append(encodings, pointEncoding(data), negated)
		}
		runOnEachBackend(t, func(t *testing.T) { checkDecompression(t, encodings) })
	})
}

func TestChallengesMatchSHA512(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		rapid.Check(t, func(t *rapid.T) {
			entries := rapid.SliceOfN(rapid.Make[Entry](), 1, laneCount).Draw(t, "entries")
			var challenges [laneCount]challenge
			computeChallenges(&challenges, entries)
			for lane, entry := range entries {
				digest := sha512.Sum512(slices.Concat(entry.Signature[:32], entry.PublicKey[:], entry.Message[:]))
				if actual, expected := combineWords(challenges[lane][:], 64), signaturetest.DecodeInteger(digest[:]); actual.Cmp(expected) != 0 {
					t.Fatalf("challenge %d is %x, expected %x", lane, actual, expected)
				}
			}
		})
	})
}

func getCoefficientValue(z coefficient) *big.Int {
	value := combineWords(z.magnitude[:], 64)
	if z.signMask != 0 {
		value.Neg(value)
	}
	return value
}

func TestProductSumMatchesBigIntegers(t *testing.T) {
	order := signaturetest.GetGroupOrder()
	rapid.Check(t, func(t *rapid.T) {
		sum, expected := emptyProductSum, new(big.Int)
		for range rapid.IntRange(0, 20).Draw(t, "productCount") {
			words := rapid.SliceOfN(generateWord(math.MaxUint64), 10, 10).Draw(t, "words")
			z := coefficient{magnitude: [2]uint64(words), signMask: -rapid.Uint64Max(1).Draw(t, "sign")}
			sum.addProduct(z, words[2:])
			expected.Add(expected, new(big.Int).Mul(getCoefficientValue(z), combineWords(words[2:], 64)))
		}
		reduced := sum.reduceToScalar()
		if actual := combineWords(reduced[:], 64); actual.BitLen() > 254 || actual.Mod(actual, order).Cmp(expected.Mod(expected, order)) != 0 {
			t.Fatalf("the sum reduces to %x, expected %x modulo L and at most 254 bits", reduced, expected)
		}
	})
}

// A batch adds products to a multiple of L, but a single check reduces a bare challenge.
func TestAnyWordsReduceToAScalar(t *testing.T) {
	order := signaturetest.GetGroupOrder()
	rapid.Check(t, func(t *rapid.T) {
		words := rapid.SliceOfN(generateWord(math.MaxUint64), len(productSum{}), len(productSum{})).Draw(t, "words")
		for _, sum := range []productSum{productSum(words), productSum(slices.Repeat(words[:1], len(words)))} {
			reduced := sum.reduceToScalar()
			actual, expected := combineWords(reduced[:], 64), combineWords(sum[:], 64)
			if actual.BitLen() > 254 || actual.Mod(actual, order).Cmp(expected.Mod(expected, order)) != 0 {
				t.Fatalf("%x reduces to %x, expected %x modulo L and at most 254 bits", sum, reduced, expected)
			}
		}
	})
}

// combineDigits reads the signed digits of groupCount groups as accumulateBuckets does.
func combineDigits(plan *windowPlan, biased *biasedScalar, groupCount int) *big.Int {
	windows, value := signaturetest.DecodeInteger(biased[:]), new(big.Int)
	for window := range groupCount * laneCount {
		shift := uint(window * plan.windowBits)
		digit := new(big.Int).Rsh(windows, shift)
		digit.And(digit, big.NewInt(1<<plan.windowBits-1)).Sub(digit, big.NewInt(int64(plan.getMaxDigit())))
		value.Add(value, digit.Lsh(digit, shift))
	}
	return value
}

func TestDigitsAddUpToTheirScalar(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := scalar(rapid.SliceOfN(generateWord(math.MaxUint64), 4, 4).Draw(t, "scalar"))
		s[3] >>= 2
		random := rand.NewChaCha8(rapid.Make[[32]byte]().Draw(t, "seed"))
		for _, plan := range windowPlans {
			var biased biasedScalar
			plan.biasScalar(&biased, s)
			if actual := combineDigits(plan, &biased, plan.scalarGroupCount); actual.Cmp(combineWords(s[:], 64)) != 0 {
				t.Fatalf("the %d-bit digits of %x add up to %x", plan.windowBits, s, actual)
			}
			z := getCoefficientValue(plan.drawCoefficient(&biased, random))
			if actual := combineDigits(plan, &biased, plan.coefficientGroupCount); actual.Cmp(z) != 0 || z.BitLen() < coefficientBits/2 {
				t.Fatalf("the %d-bit digits of coefficient %x add up to %x, or it is too short", plan.windowBits, z, actual)
			}
		}
	})
}

func BenchmarkKernels(b *testing.B) {
	runOnEachBackend(b, func(b *testing.B) {
		const termCount = 1000
		state := new(struct {
			buckets bucketTable
			points  [maxChainCount]pointVector
			chains  fieldChains
			addends [termCount]packedPoint
			scalars [termCount]biasedScalar
		})
		random, plan := rand.NewChaCha8([32]byte{}), windowPlans[len(windowPlans)-1]
		for index := range state.scalars {
			plan.drawCoefficient(&state.scalars[index], random)
		}
		var challenges [laneCount]challenge
		var entries [laneCount]Entry
		for _, kernel := range []struct {
			name        string
			vectorCount int
			run         func()
		}{
			{"square", 100 * maxChainCount, func() { squareChains(&state.chains, &state.chains, maxChainCount, 100) }},
			{"decompress", maxChainCount, func() { decompressPoints(state.points[:], nil) }},
			{"double", 100, func() { doublePoints(&state.points[0], 100) }},
			{"add", 1, func() { addPoints(&state.points[0], &state.points[0], &state.points[1]) }},
			{"accumulate", termCount, func() {
				accumulateBuckets(&state.buckets, &plan.layout, &state.addends[0], &state.scalars[0][0], termCount)
			}},
			{"hash", 1, func() { computeChallenges(&challenges, entries[:]) }},
		} {
			b.Run(kernel.name, func(b *testing.B) {
				for b.Loop() {
					kernel.run()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*kernel.vectorCount), "ns/vector")
			})
		}
	})
}
