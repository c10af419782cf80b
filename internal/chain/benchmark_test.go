package chain

import (
	"slices"
	"testing"
)

func BenchmarkFullBlock(b *testing.B) {
	for _, variant := range []struct {
		name      string
		format    FormatVersion
		reference uint64
	}{{"format0", Format0, 0}, {"format1", Format1, 0}, {"references", Format1, 1}} {
		header := Header{Format: variant.format, Rules: Rules2}
		transfers := slices.Repeat([]Transfer{{Payment: Payment{Reference: variant.reference}}}, MaxBlockTransfers)
		encoded, outcomes := NewBlock(header, nil, transfers).Bytes(), make([]byte, len(transfers))
		b.Run(variant.name+"/encode", func(b *testing.B) {
			for b.Loop() {
				NewBlock(header, nil, transfers)
			}
		})
		b.Run(variant.name+"/decode", func(b *testing.B) {
			for b.Loop() {
				_, _ = DecodeBlock(encoded)
			}
		})
		b.Run(variant.name+"/search", func(b *testing.B) {
			for b.Loop() {
				_, _, _ = FindEncodedNonceUse(encoded, outcomes, NonceKey{Account: 1})
			}
		})
	}
}
