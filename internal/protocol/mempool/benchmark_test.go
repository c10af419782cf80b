package mempool

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"rowena.example/snownet/internal/chain"
)

// BenchmarkTransferLife adds, takes and removes transfers of Zipf senders, with 4,096 in the Queue.
func BenchmarkTransferLife(b *testing.B) {
	const heldCount, batchSize = 4096, 256
	q, senders := NewQueue(MaxPooled), rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 1_000_000)
	var accounts [1 << 16]uint32
	for index := range accounts {
		accounts[index] = uint32(senders.Uint64())
	}
	for nonce := uint64(heldCount); b.Loop(); nonce++ {
		addTransfer(q, time.Duration(nonce), accounts[uint16(nonce)], nonce, time.Duration(nonce))
		if q.Remove(chain.NonceKey{Account: accounts[uint16(nonce-heldCount)], Nonce: nonce - heldCount}); nonce%batchSize == 0 {
			q.Take(time.Duration(nonce), batchSize, 0, math.MaxInt, isAnyEntry)
		}
	}
}

// BenchmarkAbsentNonce is the cost of another validator's transfer in a block.
func BenchmarkAbsentNonce(b *testing.B) {
	q := NewQueue(MaxPending)
	for account := range uint32(20) {
		addTransfer(q, 0, account, 0, 0)
	}
	for nonce := uint64(1); b.Loop(); nonce++ {
		q.Remove(chain.NonceKey{Account: uint32(nonce), Nonce: nonce})
	}
}
