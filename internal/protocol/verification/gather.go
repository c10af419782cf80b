package verification

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/protocol/message"
)

const (
	// maxRequestsPerGroup bounds the work that one batch causes, however many verifiers fail or refuse it.
	maxRequestsPerGroup = 2 * verdict.RequiredMachines
	// A batch waits for verdicts up to maxWaitCount times: at its sender and, if it still lacks some, at the proposer.
	maxWaitCount = 2
	// delayWindow is the number of replies over which their delay is averaged.
	delayWindow = 8
	// A verifier gets signatureTime for each transfer that it owes a verdict on, so that a backlog is not mistaken for
	// its failure. That is one signature without IFMA, on a core that four validators share.
	signatureTime = 30 * time.Microsecond
)

// gatherer is what all of a node's Gatherings share.
type gatherer struct {
	groups    []group
	regroupAt time.Duration
	// expectsBatches says that the node has, or may soon have, a role in which it gathers verdicts.
	expectsBatches bool
	// requests are those without a reply, by their stamps. They are forgotten after twice the longest wait.
	requests map[uint64]*request
	// Verifiers that have failed, and minor builds that were late, are passed over for a while.
	verifierPenalties penaltyTable[chain.ValidatorID]
	buildPenalties    penaltyTable[uint64]
	// localDelay and remoteDelay are the average times until a verdict.
	localDelay, remoteDelay time.Duration
	// waits are those of the node's recent batches, oldest first.
	waits []*batchWait
}

// batchWait is the time for which verdicts keep one of the node's batches out of the blocks. endsAt is 0 while the node gathers them.
type batchWait struct{ startedAt, endsAt time.Duration }

func newGatherer() gatherer {
	return gatherer{requests: map[uint64]*request{}, verifierPenalties: penaltyTable[chain.ValidatorID]{}, buildPenalties: penaltyTable[uint64]{}}
}

func (g *gatherer) getDelay(isLocal bool) *time.Duration {
	if isLocal {
		return &g.localDelay
	}
	return &g.remoteDelay
}

type penalty struct{ until, duration time.Duration }

// penaltyTable doubles the penalty of a key with each failure, until a success deletes it.
type penaltyTable[Key comparable] map[Key]penalty

func (t penaltyTable[Key]) noteFailure(key Key, now, shortest, longest time.Duration) {
	if now >= t[key].until {
		duration := min(max(2*t[key].duration, shortest), longest)
		t[key] = penalty{now + duration, duration}
	}
	maps.DeleteFunc(t, func(_ Key, other penalty) bool { return now > other.until+longest })
}

// request is one validator's share of a Gathering.
type request struct {
	candidate
	need             *need
	transferCount    int
	sentAt, deadline time.Duration
	// isOpen says that the verdict is still expected in time.
	isOpen bool
}

// need is the verdicts that a batch requires for one group.
type need struct {
	group
	verdicts []chain.Verdict
	requests []*request
	deadline time.Duration
	isDone   bool
}

func (n *need) hasMachine(machine uint64) bool {
	return slices.ContainsFunc(n.verdicts, func(other chain.Verdict) bool { return other.Machine == machine })
}

// Gathering is the wait of one batch for its verdicts. A nil Gathering is done, and has none.
type Gathering struct {
	verifier  *Verifier
	transfers []chain.Transfer
	needs     []*need
	// wait is nil for a batch that the proposer has received.
	wait *batchWait
}

// Gather is StartGathering for a new batch of this node, if the rate is over the budget.
func (v *Verifier) Gather(transfers []chain.Transfer) *Gathering {
	if v.authority == nil || len(transfers) == 0 {
		return nil
	}
	if v.batchRate.addTransfers(v.step, float64(len(transfers))); !v.IsOverBudget() {
		return nil
	}
	g := v.StartGathering(transfers)
	g.wait = v.beginWait()
	return g
}

func (v *Verifier) beginWait() *batchWait {
	g, added := &v.gatherer, &batchWait{startedAt: v.step.Now}
	g.waits = append(slices.DeleteFunc(g.waits, func(wait *batchWait) bool { return v.step.Now > wait.startedAt+maxWaitCount*v.getMaxWait() }), added)
	return added
}

// GetWaitEnd returns until when verdicts keep a transfer that the node has held since pooledAt out of the blocks, here
// or at the proposer. The proposer owes no block for it before then.
func (v *Verifier) GetWaitEnd(pooledAt time.Duration) time.Duration {
	for _, wait := range v.gatherer.waits {
		if wait.startedAt >= pooledAt {
			return min(cmp.Or(wait.endsAt, v.step.Now), pooledAt+maxWaitCount*v.getMaxWait())
		}
	}
	return pooledAt
}

// NoteArrival takes a batch that has reached the proposer, and reports whether that should gather its verdicts. It
// should if the sender has tried and failed. Batches without any verdict go straight into a block while they
// fit the budget and the machines are not saturated, since the first ones after a takeover are late already.
func (v *Verifier) NoteArrival(batch chain.Batch) (needsVerdicts bool) {
	if v.authority == nil || len(batch.Verdicts) >= verdict.RequiredMachines {
		return false
	}
	if v.peers.IsSaturated() {
		_, isLimited := v.GetPlainAllowance()
		return isLimited
	}
	if len(batch.Verdicts) == 0 {
		v.plainRate.addTransfers(v.step, float64(len(batch.Transfers)))
	}
	return (len(batch.Verdicts) > 0 || v.plainRate.isOver) && len(v.listGroups()) > 0
}

// NeedsVerdicts reports whether more batches without verdicts reach this node, as the proposer, than the budget covers.
func (v *Verifier) NeedsVerdicts() bool { return v.step.Now < v.plainRate.overUntil }

// NoteAck makes the node gather verdicts if the proposer asks for them. At a sudden load, the blocks show the rate only much later.
func (v *Verifier) NoteAck(ack message.Ack) {
	if ack.NeedsVerdicts && v.authority != nil {
		if !v.IsOverBudget() {
			v.beginWait().endsAt = v.step.Now + v.getMaxWait()
		}
		v.batchRate.overUntil, v.batchRate.isOver = v.step.Now+holdTime, true
	}
}

// GetPlainAllowance returns how many more transfers without verdicts the node may propose now. Every validator verifies
// those, so while the machines are saturated they get no more than the budget. Otherwise isLimited is false.
func (v *Verifier) GetPlainAllowance() (count int, isLimited bool) {
	if !v.IsOverBudget() || !v.peers.IsSaturated() || len(v.listGroups()) == 0 {
		return math.MaxInt, false
	}
	// A budget below one message must still let a full batch through.
	if count = v.plainRate.getAllowance(v.step); v.plainRate.paidAt <= v.step.Now {
		count = max(count, message.TransfersPerMessage)
	}
	return count, true
}

// SpendPlainAllowance counts transfers without verdicts against a limited allowance.
func (v *Verifier) SpendPlainAllowance(count int) {
	if _, isLimited := v.GetPlainAllowance(); isLimited {
		v.plainRate.addTransfers(v.step, float64(count))
	}
}

// getMaxWait returns for how long a batch waits for the verdicts of a major build. While all verifiers are slow, asking
// others or giving up would only add work.
func (v *Verifier) getMaxWait() time.Duration {
	if v.peers.IsSaturated() {
		return v.step.Timing.SaturatedVerdictWait
	}
	return v.step.Timing.MaxVerdictWait
}

// StartGathering keeps transfers, which this process must have verified itself. The Verifier must have an authority.
func (v *Verifier) StartGathering(transfers []chain.Transfer) *Gathering {
	now, timing := v.step.Now, &v.step.Timing
	maps.DeleteFunc(v.gatherer.requests, func(_ uint64, sent *request) bool { return now > sent.sentAt+2*v.getMaxWait() })
	g := &Gathering{verifier: v, transfers: transfers}
	for _, listed := range v.listGroups() {
		added := &need{group: listed, deadline: now + v.getMaxWait()}
		if !listed.isMajor {
			if added.deadline = now + timing.MinorVerdictWait; now < v.gatherer.buildPenalties[listed.build].until {
				continue
			}
		}
		if listed.build == v.build {
			added.verdicts = append(added.verdicts, v.authority.Issue(transfers))
			v.step.Counters.IssuedVerdicts++
		}
		g.needs = append(g.needs, added)
	}
	g.Poll()
	return g
}

// Poll sends the requests that are due, and asks for a step at the next timeout. Once isDone, the batch has
// all verdicts that it will get.
func (g *Gathering) Poll() (verdicts []chain.Verdict, isDone bool) {
	if g == nil {
		return nil, true
	}
	isDone = true
	for _, listed := range g.needs {
		listed.isDone = listed.isDone || g.advanceNeed(listed)
		isDone = isDone && listed.isDone
	}
	if !isDone {
		return nil, false
	}
	for _, listed := range g.needs {
		verdicts = append(verdicts, listed.verdicts...)
	}
	if v := g.verifier; g.wait != nil {
		if g.wait.endsAt = v.step.Now; len(g.needs) > 0 && len(verdicts) < verdict.RequiredMachines {
			g.wait.endsAt += v.getMaxWait()
		}
	}
	return verdicts, true
}

// advanceNeed keeps one request open for each verdict that n lacks, and reports whether the wait is over.
func (g *Gathering) advanceNeed(n *need) (isDone bool) {
	v, openCount := g.verifier, 0
	if len(n.verdicts) == verdict.RequiredMachines {
		delete(v.gatherer.buildPenalties, n.build)
		return true
	}
	for _, sent := range n.requests {
		if sent.isOpen && v.step.AwaitDeadline(sent.deadline) {
			v.step.Counters.VerdictTimeouts++
			v.failRequest(sent)
		} else if sent.isOpen {
			openCount++
		}
	}
	isLate := v.step.AwaitDeadline(n.deadline)
	for !isLate && len(n.verdicts)+openCount < verdict.RequiredMachines && len(n.requests) < maxRequestsPerGroup {
		chosen, isFound := v.chooseVerifier(n)
		if !isFound {
			break
		}
		g.sendRequest(n, chosen)
		openCount++
	}
	// A request that has timed out may still be answered, and a missing verdict costs every validator of the build.
	isAwaited := slices.ContainsFunc(n.requests, func(sent *request) bool { return sent.need != nil })
	if !isLate && isAwaited {
		return false
	}
	v.step.Counters.IncompleteVerdicts++
	v.gatherer.buildPenalties.noteFailure(n.build, v.step.Now, v.step.Timing.MinPenalty, v.step.Timing.MaxPenalty)
	return true
}

// chooseVerifier returns the first candidate on a machine that n has no verdict of, and expects none of. One with a
// penalty is chosen only if there is no other.
func (v *Verifier) chooseVerifier(n *need) (chosen candidate, isFound bool) {
	for _, listed := range n.candidates {
		isTaken := func(sent *request) bool { return sent.id == listed.id || sent.isOpen && sent.machine == listed.machine }
		if listed.id == v.step.Self.ID || n.hasMachine(listed.machine) || slices.ContainsFunc(n.requests, isTaken) {
			continue
		}
		if v.step.Now >= v.gatherer.verifierPenalties[listed.id].until {
			return listed, true
		} else if !isFound {
			chosen, isFound = listed, true
		}
	}
	return chosen, isFound
}

func (g *Gathering) sendRequest(n *need, to candidate) {
	v, stamp := g.verifier, g.verifier.step.NewStamp()
	usualDelay, queuedCount := *v.gatherer.getDelay(to.isLocal), len(g.transfers)
	for _, earlier := range v.gatherer.requests {
		if earlier.isOpen && earlier.id == to.id {
			queuedCount += earlier.transferCount
		}
	}
	timeout := v.peers.GetAckTimeout(to.isLocal) + 2*usualDelay + time.Duration(queuedCount)*signatureTime
	sent := &request{candidate: to, need: n, transferCount: len(g.transfers), sentAt: v.step.Now, deadline: v.step.Now + timeout, isOpen: true}
	n.requests, v.gatherer.requests[stamp] = append(n.requests, sent), sent
	v.step.SendLargePacket(to.id, message.KindVerdictRequest, message.VerdictRequest{Stamp: stamp, Build: n.build, Transfers: g.transfers}.AppendEncoded)
	v.step.WakeAt(sent.deadline)
}

// failRequest passes over the verifier's whole machine for a while, since its validators share a core and a link.
func (v *Verifier) failRequest(sent *request) {
	sent.isOpen = false
	for _, listed := range sent.need.candidates {
		if listed.machine == sent.machine {
			v.gatherer.verifierPenalties.noteFailure(listed.id, v.step.Now, v.step.Timing.MaxVerdictWait, v.step.Timing.MaxPenalty)
		}
	}
}

// ReceiveReply takes a verifier's reply. A verdict counts only from the validator that was asked, for the
// machine that it has published.
func (v *Verifier) ReceiveReply(from chain.ValidatorID, reply message.VerdictReply) {
	g := &v.gatherer
	sent := g.requests[reply.Stamp]
	if sent == nil || sent.id != from {
		return
	}
	delete(g.requests, reply.Stamp)
	if n := sent.need; reply.Verdict.Machine != sent.machine {
		v.failRequest(sent)
	} else {
		if !n.isDone && len(n.verdicts) < verdict.RequiredMachines && !n.hasMachine(sent.machine) {
			n.verdicts = append(n.verdicts, reply.Verdict)
		}
		if sent.isOpen {
			delete(g.verifierPenalties, from)
		}
		delay := g.getDelay(sent.isLocal)
		*delay += (min(v.step.Now-sent.sentAt, v.getMaxWait()/2) - *delay) / delayWindow
	}
	sent.need, sent.isOpen = nil, false
}
