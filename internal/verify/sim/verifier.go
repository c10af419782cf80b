package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/sharing"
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
	queue sharing.Queue
	// slot has no Table if the process is in no group.
	slot sharing.Slot
	// isSleeping says that the worker waits for a timer, and hasSlept that it has done so for current.
	isSleeping, hasSlept bool
	// current has its result, and the core has yet to be charged for unpaidCount of its signatures.
	current     *verdict.Job
	unpaidCount int
	// checkCount is the number of signatures that the process has checked, which varies a random fault.
	checkCount uint64
	// cache has one bit for each request whose signature the process has verified.
	cache []uint64
}

func (v *verifier) hasWork() bool { return !v.isSleeping && (v.current != nil || v.queue.Len() > 0) }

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
	usesCache := isBlock && c.cluster.genesis.Parameters.Proposers > 1 && !v.queue.IsChunk(v.current)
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
		if v.current, v.hasSlept = v.queue.Next(n.readClock(), 0), false; v.current == nil {
			n.suspendVerifier(sharing.PollInterval)
			return
		}
		v.current.Run(sharing.Publisher{Checker: jobChecker{n}, Member: v.queue.Member})
		v.unpaidCount += v.current.CoveredCount / coveredPerSignature
	}
	signatureCount := min(v.unpaidCount, signaturesPerTurn)
	m.chargeCost(signatureCost, signatureCount)
	if v.unpaidCount -= signatureCount; v.unpaidCount > 0 {
		return
	}
	if m.costScale == 0 && v.slot.Table != nil && v.current.Block != nil && !v.hasSlept {
		v.hasSlept = true // On an infinitely fast machine, no member would see another's claim.
		n.suspendVerifier(m.drawDuration(0, 5*time.Millisecond))
		return
	}
	job := v.queue.Finish(v.current, n.readClock())
	if v.current = nil; job == nil {
		return
	}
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

func (n *node) suspendVerifier(duration time.Duration) {
	n.verifier.isSleeping = true
	n.scheduleTask(duration, func() { n.verifier.isSleeping = false })
}

// followGroupSize keeps the process in a group of the size that its engine allows: the first of its machine and build with a free slot, or a new one.
func (n *node) followGroupSize() {
	v, size := &n.verifier, n.engine.GetMaxGroupSize()
	if size == v.slot.GroupSize {
		return
	}
	v.queue.Member.Leave()
	if v.slot = (sharing.Slot{GroupSize: size, Authority: n.newAuthority()}); size < 2 {
		return
	}
	var taken []sharing.Slot
	for _, other := range n.cluster.nodes {
		if other.machine != n.machine {
			continue
		}
		if slot := other.verifier.slot; slot.Table != nil && slot.GroupSize == size && slot.Authority.Key == v.slot.Authority.Key {
			taken = append(taken, slot)
		}
	}
	v.slot.Table, v.slot.Index = findFreeSlot(taken)
	v.queue.Member.Join(v.slot, n.machine.random.Uint64())
}

func findFreeSlot(taken []sharing.Slot) (*sharing.Table, int) {
	for _, slot := range taken {
		for index := range slot.GroupSize {
			if !slices.ContainsFunc(taken, func(other sharing.Slot) bool { return other.Table == slot.Table && other.Index == index }) {
				return slot.Table, index
			}
		}
	}
	return new(sharing.Table), 0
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
