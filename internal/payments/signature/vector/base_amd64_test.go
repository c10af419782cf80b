package vector

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voiscalar "github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"
)

func TestBasePointMultiplesMatchTheLibrary(t *testing.T) {
	scalars := [][32]byte{{}, {1}, {8}, {9}}
	for value := range 256 {
		scalars = append(scalars, [32]byte(bytes.Repeat([]byte{byte(value)}, 32)))
	}
	random := rand.NewChaCha8([32]byte{1})
	for range 1000 {
		scalars = append(scalars, [32]byte{})
		_, _ = random.Read(scalars[len(scalars)-1][:]) // It never fails.
	}
	expected := make([][32]byte, len(scalars))
	for index := range scalars {
		scalars[index][31] &= 127
		factor, err := voiscalar.NewFromBytesModOrder(scalars[index][:])
		require.NoError(t, err)
		(*curve.CompressedEdwardsY)(&expected[index]).SetEdwardsPoint(curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, factor))
	}
	runOnEachBackend(t, func(t *testing.T) {
		for _, count := range []int{0, 1, laneCount + 1, baseBatchSize, len(scalars)} {
			actual := slices.Clone(scalars[:count])
			MultiplyBasePoint(actual)
			require.Equal(t, expected[:count], actual)
		}
	})
}

func TestEncodingReducesY(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T) {
		primePlusOne := pointVector{y: broadcastField([4]uint64{1<<64 - 18, 1<<64 - 1, 1<<64 - 1, 1<<63 - 1})}
		encodings := make([]pointEncoding, 1)
		primePlusOne.encodeLanes(encodings)
		require.Equal(t, pointEncoding{1}, encodings[0])
	})
}

func BenchmarkMultiplyBasePoint(b *testing.B) {
	runOnEachBackend(b, func(b *testing.B) {
		scalars := make([][32]byte, baseBatchSize)
		for b.Loop() {
			clear(scalars)
			MultiplyBasePoint(scalars)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(scalars)), "ns/product")
	})
}
