package sim

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
)

// A simulated signature is the index of its request.

func signPayment(payment chain.Payment, requestIndex int) chain.Transfer {
	transfer := chain.Transfer{Payment: payment}
	binary.BigEndian.PutUint32(transfer.Signature[:], uint32(requestIndex))
	return transfer
}

func getRequestIndex(transfer *chain.Transfer) int {
	return int(binary.BigEndian.Uint32(transfer.Signature[:]))
}

// verifier is the driver's worker that checks the signatures of blocks, lowest height first.
type verifier struct {
	queue []*chain.Block
	// checkedCount transfers of queue[0] are done.
	checkedCount int
	// cache has one bit for each request whose signature the process has verified.
	cache []uint64
}

func (n *node) queueVerification(blocks []*chain.Block) {
	v := &n.verifier
	if len(blocks) == 0 {
		return
	}
	v.queue = append(v.queue, blocks...)
	slices.SortStableFunc(v.queue[min(v.checkedCount, 1):], func(a, b *chain.Block) int { return cmp.Compare(a.Height, b.Height) })
	if !n.isQueued {
		n.scheduleTask(0, func() {}) // Serial code has stepped the engine outside a turn.
	}
}

// verifySignatures continues with the first queued block for up to one time slice.
func (n *node) verifySignatures() {
	v, m := &n.verifier, n.machine
	if len(v.queue) == 0 {
		return
	}
	block, signatureCount := v.queue[0], 0
	for ; v.checkedCount < len(block.Transfers) && signatureCount < signaturesPerTurn; v.checkedCount++ {
		if n.cluster.genesis.Parameters.Proposers == 1 || v.addToCache(getRequestIndex(&block.Transfers[v.checkedCount])) {
			signatureCount++
		}
	}
	if m.chargeCost(signatureCost, signatureCount); v.checkedCount < len(block.Transfers) {
		return
	}
	v.queue, v.checkedCount = slices.Delete(v.queue, 0, 1), 0
	confirm := func() {
		n.engine.ConfirmVerified(n.readClock(), block.ID, true)
		n.step()
	}
	if m.costScale > 0 {
		confirm()
	} else { // Without a delay, verification on an infinitely fast machine would never race with anything.
		n.scheduleTask(m.drawDuration(time.Millisecond, 10*time.Millisecond), confirm)
	}
}

// addToCache reports whether the cache lacked the request.
func (v *verifier) addToCache(requestIndex int) bool {
	word, bit := requestIndex/64, uint64(1)<<(requestIndex%64)
	for len(v.cache) <= word {
		v.cache = append(v.cache, 0)
	}
	isNew := v.cache[word]&bit == 0
	v.cache[word] |= bit
	return isNew
}
