package sim

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
)

// A simulated signature is requestIndex(4) isForged(1) signatureMarker. The marker reveals transfers in a datagram.
const forgedByteIndex, signatureMarker = 4, "simulated signature"

func signPayment(payment chain.Payment, requestIndex int) chain.Transfer {
	transfer := chain.Transfer{Payment: payment}
	binary.BigEndian.PutUint32(transfer.Signature[:], uint32(requestIndex))
	copy(transfer.Signature[forgedByteIndex+1:], signatureMarker)
	return transfer
}

func forgePayment(payment chain.Payment) chain.Transfer {
	transfer := signPayment(payment, 0)
	transfer.Signature[forgedByteIndex] = 1
	return transfer
}

func isForged(transfer *chain.Transfer) bool { return transfer.Signature[forgedByteIndex] != 0 }

func hasForgery(block *chain.Block) bool {
	return slices.ContainsFunc(block.Transfers, func(transfer chain.Transfer) bool { return isForged(&transfer) })
}

func getRequestIndex(transfer *chain.Transfer) int {
	return int(binary.BigEndian.Uint32(transfer.Signature[:]))
}

// verification is the signatures of a block, or of forwarded transfers if block is nil.
type verification struct {
	block     *chain.Block
	transfers []chain.Transfer
}

func (v verification) getHeight() uint64 {
	if v.block == nil {
		return math.MaxUint64
	}
	return v.block.Height
}

// verifier is the driver's worker that checks signatures: of blocks, lowest height first, and in turn with them of forwarded transfers.
type verifier struct {
	queue []verification
	// checkedCount transfers of queue[0] are done, and those at invalidIndexes have failed.
	checkedCount   int
	invalidIndexes []int
	// cache has one bit for each request whose signature the process has verified.
	cache []uint64
}

func (n *node) queueVerification(output *engine.Output) {
	v := &n.verifier
	if len(output.Verify) == 0 && len(output.VerifyTransfers) == 0 {
		return
	}
	startedCount := min(len(v.queue), 1) // The worker has taken the first.
	for _, block := range output.Verify {
		v.queue = append(v.queue, verification{block, block.Transfers})
	}
	if len(output.VerifyTransfers) > 0 {
		v.queue = append(v.queue, verification{transfers: output.VerifyTransfers})
	}
	slices.SortStableFunc(v.queue[startedCount:], func(a, b verification) int { return cmp.Compare(a.getHeight(), b.getHeight()) })
	if !n.isQueued {
		n.scheduleTask(0, func() {}) // Serial code has stepped the engine outside a turn, and must wake the process.
	}
}

// verifySignatures continues with the first queued verification for up to one time slice.
func (n *node) verifySignatures() {
	v, m := &n.verifier, n.machine
	if len(v.queue) == 0 {
		return
	}
	current, signatureCount := v.queue[0], 0
	usesCache := current.block != nil && n.cluster.genesis.Parameters.Proposers > 1
	for ; v.checkedCount < len(current.transfers) && signatureCount < signaturesPerTurn; v.checkedCount++ {
		transfer := &current.transfers[v.checkedCount]
		if !n.release.acceptsSignature(transfer) || current.block == nil && getRequestIndex(transfer)*37%100 < n.sickness.omittedPercent {
			v.invalidIndexes = append(v.invalidIndexes, v.checkedCount)
		}
		if !usesCache || v.addToCache(getRequestIndex(transfer)) {
			signatureCount++
		}
	}
	if m.chargeCost(signatureCost, signatureCount); v.checkedCount < len(current.transfers) {
		return
	}
	invalidIndexes := v.invalidIndexes
	v.queue, v.checkedCount, v.invalidIndexes = slices.Delete(v.queue, 0, 1), 0, nil
	if last := len(v.queue) - 1; current.block != nil && last > 0 && v.queue[last].block == nil {
		v.queue = slices.Concat(v.queue[last:], v.queue[:last])
	}
	confirm := func() {
		if current.block == nil {
			n.engine.ConfirmTransfers(n.readClock(), invalidIndexes)
		} else {
			n.engine.ConfirmVerified(n.readClock(), current.block.ID, len(invalidIndexes) == 0)
		}
		n.step()
	}
	if m.costScale > 0 || current.block == nil {
		confirm()
	} else { // Without a delay, a block's verification on an infinitely fast machine would never race with anything.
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
