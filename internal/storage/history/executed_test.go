package history_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/storetest"
)

func FuzzDecodeBlocks(f *testing.F) {
	block := storetest.BuildBlock(rand.New(rand.NewPCG(1, 1)), 1, chain.Hash{}, 1)
	f.Add(history.AppendExecuted(history.AppendExecuted(nil, block), block))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := history.DecodeBlocks(data)
		var encoded []byte
		for _, block := range decoded {
			encoded = history.AppendExecuted(encoded, block)
		}
		if err == nil && !bytes.Equal(encoded, data) {
			t.Fatal("the decoded blocks encode differently")
		}
	})
}
