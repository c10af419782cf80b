package consensus

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/relay"
	"rowena.example/snownet/internal/protocol/snow"
)

func (e *Chain) GetState() *execution.State { return e.state }

func (e *Chain) GetRoot() *Node { return e.tree.root }

func (e *Chain) GetTip() *Node { return e.tree.getTip() }

func (e *Chain) ListPreferred() []*Node { return e.tree.preferred }

func (e *Chain) ListUndecided() []*Node { return e.tree.undecided }

func (e *Chain) HasRivals() bool { return e.tree.hasRivals() }

func (e *Chain) GetSequence() uint64 { return e.log.published.sequence }

func (e *Chain) GetProgress() message.Progress { return e.log.published.Progress }

func (e *Chain) GetNewestAt() time.Duration { return e.newestAt }

func (e *Chain) GetNewestHeight() uint64 { return e.newestHeight }

func (e *Chain) GetGreatestLockHeight() uint64 { return e.log.greatestLockHeight }

func (e *Chain) GetDivergence() error { return e.divergence }

func (e *Chain) IsDirty() bool { return e.tree.dirty }

func (e *Chain) ListRejected() []*Node { return e.tree.rejected }

func (e *Chain) MarkDirty() { e.tree.dirty = true }

func (e *Chain) FindNode(id chain.Hash) *Node { return e.tree.nodes[id] }

func (e *Chain) FindBlock(id chain.Hash) *chain.Block { return e.tree.findBlock(id) }

func (e *Chain) IsOnChain(height uint64, id chain.Hash) bool { return e.tree.isOnChain(height, id) }

func (n *Node) GetFault() error { return n.fault }

func (n *Node) IsUnchecked() bool { return n.status < attached }

func (n *Node) HasLockedChild() bool { return n.decision.GetStance().HighestLock.IsSet() }

// AddDuty reports whether duty is new for this block.
func (n *Node) AddDuty(duty relay.Duty) bool {
	if slices.Contains(n.duties, duty) {
		return false
	}
	n.duties = append(n.duties, duty)
	return true
}

// ReserveCopy reports whether a copy that takes cost fits the block's rate.
func (n *Node) ReserveCopy(now, burst, cost time.Duration) bool {
	if now < n.servedUntil {
		return false
	}
	n.servedUntil = max(n.servedUntil, now-burst) + cost
	return true
}

// Observe uses the answer of the member in slot as one-by-one evidence.
func (e *Chain) Observe(slot roster.Slot, a *message.Answer) {
	e.walkStances(slot, a, func(parent *Node, stance *snow.Stance) {
		parent.decision.Observe(slot, stance)
		e.tree.dirty = true
	})
}

// SampledAnswer is an answer to a round.
type SampledAnswer struct {
	Slot roster.Slot
	message.Answer
}

// TallyRound counts a closed round.
func (e *Chain) TallyRound(answers []SampledAnswer, getSample func(*roster.Roster, uint64) snow.Sample) {
	for i := range answers {
		slot := answers[i].Slot
		e.walkStances(slot, &answers[i].Answer, func(parent *Node, stance *snow.Stance) {
			parent.decision.Observe(slot, stance) // The parent may have attached after the answer came.
			parent.tallied = append(parent.tallied, stance)
		})
	}
	e.tree.forEachParent(func(parent *Node) {
		height, answerCount := parent.Height+1, 0
		for i := range answers {
			if e.state.Roster.GetMember(answers[i].Slot).IsActive(height) {
				answerCount++
			}
		}
		parent.decision.TallyRound(getSample(e.state.Roster, height), answerCount, parent.tallied)
		parent.tallied = parent.tallied[:0]
	})
	e.tree.dirty = true
}

// BuildAnswer reports the published view from fromHeight up, with its stances in scratch.
func (e *Chain) BuildAnswer(fromHeight uint64, isDiskChecked bool, scratch []snow.Stance) message.Answer {
	published := &e.log.published
	a := message.Answer{
		Sequence: published.sequence, FromHeight: fromHeight, Stances: scratch[:0],
		Report: message.Report{AcceptedHeight: published.acceptedHeight, GreatestHeight: published.greatestHeight, DiskChecked: isDiskChecked},
	}
	switch first := e.tree.findDecided(fromHeight); {
	case fromHeight == published.acceptedHeight+1:
		a.Parent, a.Stances = published.acceptedID, append(a.Stances, published.stances...)
	case fromHeight > published.acceptedHeight:
		if skipped := fromHeight - published.acceptedHeight - 1; skipped < uint64(len(published.stances)) {
			a.Parent, a.Stances = published.stances[skipped-1].Preferred, append(a.Stances, published.stances[skipped:]...)
		}
	case first != nil:
		a.Parent = first.Block.Parent
		for height := fromHeight; height <= published.acceptedHeight; height++ {
			a.Stances = append(a.Stances, snow.Stance{Preferred: e.tree.findDecided(height).ID, Accepted: true})
		}
		a.Stances = append(a.Stances, published.stances...)
	}
	if last := len(a.Stances) - 1; last >= 0 && a.Stances[last] == (snow.Stance{}) {
		a.Stances = a.Stances[:last]
	}
	return a
}
