package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/protocol/engine"
)

// A simulated signature is requestIndex(4) isForged(1) signatureMarker. The marker reveals transfers in a datagram.
const forgedByteIndex, signatureMarker = 4, "simulated signature"

// Hashing coveredPerSignature transfers for their verdicts costs as much as one signature.
const coveredPerSignature = 32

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

// verifier is the driver's worker that runs the engine's signature jobs.
type verifier struct {
	queue verdict.Queue
	// current has its result, and the core has yet to be charged for unpaidCount of its signatures.
	current     *verdict.Job
	unpaidCount int
	// checkCount is the number of signatures that the process has checked, which varies a random fault.
	checkCount uint64
	// cache has one bit for each request whose signature the process has verified.
	cache []uint64
}

func (v *verifier) hasWork() bool { return v.current != nil || v.queue.Len() > 0 }

func (n *node) queueVerification(output *engine.Output) {
	if len(output.Jobs) == 0 {
		return
	}
	if n.verifier.queue.Push(output.Jobs...); !n.isQueued {
		n.scheduleTask(0, func() {}) // Serial code has stepped the engine outside a turn, and must wake the process.
	}
}

// jobChecker is a node's signature check for its current job.
type jobChecker struct{ *node }

func (c jobChecker) VerifyAll(transfers []chain.Transfer) bool {
	return len(c.FindInvalid(transfers)) == 0
}

func (c jobChecker) FindInvalid(transfers []chain.Transfer) (invalidIndexes []int) {
	v := &c.verifier
	isBlock := v.current.Block != nil
	usesCache := isBlock && c.cluster.genesis.Parameters.Proposers > 1
	for index := range transfers {
		transfer := &transfers[index]
		if !c.acceptsSignature(transfer) || !isBlock && getRequestIndex(transfer)*37%100 < c.degradation.omittedPercent {
			invalidIndexes = append(invalidIndexes, index)
		}
		if !usesCache || v.addToCache(getRequestIndex(transfer)) {
			v.unpaidCount++
		}
	}
	return invalidIndexes
}

// verifySignatures continues with the current job for up to one time slice.
func (n *node) verifySignatures() {
	v, m := &n.verifier, n.machine
	if !v.hasWork() {
		return
	}
	if v.current == nil {
		v.current = v.queue.Pop()
		v.current.Run(jobChecker{n})
		v.unpaidCount += v.current.CoveredCount / coveredPerSignature
	}
	signatureCount := min(v.unpaidCount, signaturesPerTurn)
	m.chargeCost(signatureCost, signatureCount)
	if v.unpaidCount -= signatureCount; v.unpaidCount > 0 {
		return
	}
	job := v.current
	v.current = nil
	confirm := func() {
		n.engine.ConfirmJob(n.readClock(), job)
		n.step()
	}
	if m.costScale > 0 || job.Block == nil {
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
