package message

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
)

// newTestBlock gives each pair of seeds one payment, with two different signatures.
func newTestBlock(position uint32, seeds []byte) *chain.Block {
	transfers := make([]chain.Transfer, len(seeds))
	for i, seed := range seeds {
		transfers[i] = chain.Transfer{Payment: chain.Payment{Nonce: uint64(seed / 2)}, Signature: [64]byte{seed}}
	}
	return chain.NewBlock(chain.Header{Rules: chain.Rules2, Position: position}, nil, transfers)
}

func findOnly(block *chain.Block) func(chain.Hash) *chain.Block {
	return func(id chain.Hash) *chain.Block { return map[chain.Hash]*chain.Block{block.ID: block}[id] }
}

func TestDeltaYieldsItsBlock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seeds := rapid.SliceOf(rapid.ByteMax(20))
		base, block := newTestBlock(1, seeds.Draw(t, "base")), newTestBlock(2, seeds.Draw(t, "block"))
		delta := EncodeDelta(block, base)
		require.True(t, IsDelta(delta))
		require.False(t, IsDelta(block.Bytes()))
		decoded, err := DecodeDelta(delta, findOnly(base))
		require.NoError(t, err)
		require.Equal(t, block.Bytes(), decoded.Bytes())

		decoded, err = DecodeDelta(delta, findOnly(newTestBlock(3, nil)))
		require.NoError(t, err)
		require.Nil(t, decoded, "the base is missing")
	})
}

// FuzzDecodeDelta checks that no input yields another block than the one that it names.
func FuzzDecodeDelta(f *testing.F) {
	base := newTestBlock(1, []byte{2, 4, 6})
	delta := EncodeDelta(newTestBlock(2, []byte{6, 8, 2}), base)
	for index := range delta {
		damaged := append([]byte(nil), delta...)
		damaged[index] ^= 2
		f.Add(damaged)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if block, _ := DecodeDelta(data, findOnly(base)); block != nil {
			require.Equal(t, data[len(deltaMarker):][:len(block.ID)], block.ID[:])
		}
	})
}
