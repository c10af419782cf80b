package vector

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/payments/signature/signaturetest"
)

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// sharedVerifier serves all tests, so that they meet both cached and uncached keys.
var sharedVerifier Verifier

// signEntries returns count valid entries, each signed by the key that getAccount selects.
func signEntries(count int, getAccount func(index int) uint64) []Entry {
	entries, random := make([]Entry, count), rand.NewChaCha8([32]byte{})
	for index := range entries {
		entry := &entries[index]
		privateKey := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), getAccount(index)))
		_, _ = random.Read(entry.Message[:])
		entry.PublicKey, entry.Signature = [32]byte(privateKey[32:]), [64]byte(ed25519.Sign(privateKey, entry.Message[:]))
	}
	return entries
}

func getDistinctAccount(index int) uint64 { return uint64(index) }

func newZipfAccounts() func(int) uint64 {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 999_999)
	return func(int) uint64 { return zipf.Uint64() }
}

func findInvalidWithLibrary(entries []Entry) (invalid []int) {
	for index, entry := range entries {
		if !ed25519.VerifyWithOptions(entry.PublicKey[:], entry.Message[:], entry.Signature[:], zip215) {
			invalid = append(invalid, index)
		}
	}
	return invalid
}

// checkAllPaths runs the public functions, the individual equations, and the batch equation with
// every window width, whichever of them the batch's size would select.
func checkAllPaths(t rapid.TB, entries []Entry, expected []int) {
	t.Helper()
	for name, actual := range map[string][]int{"FindInvalid": sharedVerifier.FindInvalid(entries), "appendInvalid": sharedVerifier.appendInvalid(nil, entries, 0)} {
		if !slices.Equal(actual, expected) {
			t.Fatalf("%s returned %v for %d entries, expected %v", name, actual, len(entries), expected)
		}
	}
	if actual := sharedVerifier.VerifyAll(entries); actual != (len(expected) == 0) {
		t.Fatalf("VerifyAll returned %t for %d entries, of which %v are invalid", actual, len(entries), expected)
	}
	b := batchPool.Get().(*batch)
	defer batchPool.Put(b)
	for _, plan := range windowPlans {
		b.collectPoints(entries)
		if actual := b.verifyEquation(entries, plan); actual != (len(expected) == 0) {
			t.Fatalf("%d-bit windows gave %t for %d entries, of which %v are invalid", plan.windowBits, actual, len(entries), expected)
		}
	}
}

func listEdgeCases() (valid, invalid []Entry) {
	message := [MessageSize]byte{1, 2, 3}
	for _, edgeCase := range signaturetest.ListCases(message[:]) {
		if entry := (Entry{edgeCase.PublicKey, edgeCase.Signature, message}); edgeCase.IsValid {
			valid = append(valid, entry)
		} else {
			invalid = append(invalid, entry)
		}
	}
	return valid, invalid
}

func TestZIP215Cases(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		valid, invalid := listEdgeCases()
		if rejected := findInvalidWithLibrary(slices.Concat(valid, invalid)); len(valid) != 22*22 || len(rejected) != len(invalid) || rejected[0] != len(valid) {
			t.Fatalf("the library rejects cases %v, expected those from %d on", rejected, len(valid))
		}
		checkAllPaths(t, valid, nil)
		for _, entry := range valid {
			checkAllPaths(t, []Entry{entry}, nil)
		}
		for index, entry := range invalid {
			checkAllPaths(t, slices.Concat(valid[:index], []Entry{entry}, valid[index:index+3]), []int{index})
		}
	})
}

func TestEveryPositionOfEverySmallBatchIsChecked(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		entries := signEntries(decompressionWidth+2, newZipfAccounts())
		for count := range len(entries) + 1 {
			checkAllPaths(t, entries[:count], nil)
			for index := range count {
				entries[index].Message[0]++
				checkAllPaths(t, entries[:count], []int{index})
				entries[index].Message[0]--
			}
		}
	})
}

func TestEveryBitOfAnEntryIsChecked(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		entries := signEntries(1, getDistinctAccount)
		for _, field := range [][]byte{entries[0].PublicKey[:], entries[0].Signature[:], entries[0].Message[:]} {
			for bit := range 8 * len(field) {
				field[bit/8] ^= 1 << (bit % 8)
				checkAllPaths(t, entries, []int{0})
				field[bit/8] ^= 1 << (bit % 8)
			}
		}
	})
}

func TestInputsLongerThanOneBatch(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		entries := signEntries(2*maxBatchSize+1, newZipfAccounts())
		checkAllPaths(t, entries, nil)
		for _, index := range []int{0, maxKernelTerms, maxBatchSize - 1, maxBatchSize, 2 * maxBatchSize} {
			entries[index].Signature[40]++
			checkAllPaths(t, entries, []int{index})
			entries[index].Signature[40]--
		}
	})
}

// Two keys keep replacing each other in one cache slot, from several goroutines.
func TestKeysThatShareACacheSlot(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		var verifier Verifier
		var colliding []Entry
		entriesBySlot := map[*cacheSlot]Entry{}
		for _, entry := range signEntries(400, getDistinctAccount) {
			slot := verifier.keys.findSlot(&entry.PublicKey)
			if other, isOccupied := entriesBySlot[slot]; isOccupied {
				colliding = []Entry{other, entry}
			}
			entriesBySlot[slot] = entry
		}
		forged := slices.Clone(colliding)
		forged[1].Message[0]++
		var workers sync.WaitGroup
		for range 4 {
			workers.Go(func() {
				for range 50 {
					if invalid := verifier.FindInvalid(forged); !slices.Equal(invalid, []int{1}) || !verifier.VerifyAll(colliding) {
						t.Errorf("FindInvalid returned %v, expected [1], or VerifyAll rejected the valid entries", invalid)
					}
				}
			})
		}
		workers.Wait()
	})
}

// The cache stores whatever an off-curve key decodes to, so a hit must not imply that it is valid.
func TestCachedInvalidEntriesStayInvalid(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		_, invalid := listEdgeCases()
		for _, entry := range invalid {
			var verifier Verifier
			for _, lookup := range []string{"miss", "hit"} {
				if verifier.VerifyAll([]Entry{entry}) {
					t.Fatalf("key %x with signature %x was accepted on a cache %s", entry.PublicKey, entry.Signature, lookup)
				}
			}
		}
	})
}

// One key's sum takes the most products that it can, and every addend is the same point.
func TestFullBatchOfOneEntry(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		entries := slices.Repeat(signEntries(1, getDistinctAccount), maxBatchSize)
		checkAllPaths(t, entries, nil)
		entries[maxBatchSize/2].Message[0]++
		checkAllPaths(t, entries, []int{maxBatchSize / 2})
	})
}

// With equal coefficients, adding 1 to one s and subtracting 1 from another would go unnoticed.
func TestErrorsDoNotCancel(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		entries := signEntries(40, func(int) uint64 { return 7 })
		for index, delta := range []int64{1, -1} {
			s := signaturetest.DecodeInteger(entries[index].Signature[32:])
			*(*[32]byte)(entries[index].Signature[32:]) = signaturetest.EncodeInteger(s.Add(s, big.NewInt(delta)))
		}
		checkAllPaths(t, entries, []int{0, 1})
	})
}

// newLibraryComparison returns a property over batches of ordinary signatures and edge cases, with
// repeated entries and overwritten bytes.
func newLibraryComparison() func(*rapid.T) {
	valid, invalid := listEdgeCases()
	ordinary := signEntries(200, newZipfAccounts())
	generateValid := rapid.OneOf(rapid.SampledFrom(ordinary), rapid.SampledFrom(valid))
	return func(t *rapid.T) {
		count := rapid.IntRange(1, 100).Draw(t, "count")
		entries := rapid.SliceOfN(generateValid, count, count).Draw(t, "entries")
		for range rapid.IntRange(0, 3).Draw(t, "changeCount") {
			entry := &entries[rapid.IntRange(0, len(entries)-1).Draw(t, "index")]
			if rapid.Bool().Draw(t, "isEdgeCase") {
				*entry = rapid.SampledFrom(invalid).Draw(t, "edgeCase")
				continue
			}
			fields := [][]byte{entry.PublicKey[:], entry.Signature[:32], entry.Signature[32:], entry.Message[:]}
			copy(fields[rapid.IntRange(0, 3).Draw(t, "field")], rapid.SliceOfN(rapid.Byte(), 1, 32).Draw(t, "bytes"))
		}
		checkAllPaths(t, entries, findInvalidWithLibrary(entries))
	}
}

func TestAgreesWithLibrary(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		rapid.Check(t, newLibraryComparison())
	})
}

func FuzzAgreesWithLibrary(f *testing.F) {
	seed := make([]byte, 4096)
	_, _ = rand.NewChaCha8([32]byte{}).Read(seed)
	f.Add(seed)
	compare := rapid.MakeFuzz(newLibraryComparison())
	f.Fuzz(func(t *testing.T, data []byte) {
		runOnEachBackend(t, func(t *testing.T) { compare(t, data) })
	})
}

// BenchmarkWindowBits checks selectWindowPlan's cost model against every other choice.
func BenchmarkWindowBits(b *testing.B) {
	runOnEachBackend(b, func(b *testing.B) {
		for _, count := range []int{16, 50, 200, 500, 1000, 1500, 4096} {
			entries, reused := signEntries(count, newZipfAccounts()), batchPool.Get().(*batch)
			reused.collectPoints(entries)
			selected := selectWindowPlan(count, len(reused.encodings)-count)
			for _, plan := range windowPlans {
				b.Run(fmt.Sprintf("count=%d/bits=%d/selected=%t", count, plan.windowBits, plan == selected), func(b *testing.B) {
					for b.Loop() {
						reused.collectPoints(entries)
						if !reused.verifyEquation(entries, plan) {
							b.Fatal("a valid batch was rejected")
						}
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/signature")
				})
			}
		}
	})
}
