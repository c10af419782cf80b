package verification

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/protocol/message"
)

const (
	// A validator names a forgery to those who query it for spreadTime.
	spreadTime = 2 * time.Second
	// maxForgeries caps the forgeries that a validator lists, and the peers' claims that it remembers. The oldest is dropped.
	maxForgeries = 16
)

// Forgery is an invalid signature on which three machines of this node's build have issued verdicts.
type Forgery struct {
	Height  uint64
	BlockID chain.Hash
	Index   int
	Payment chain.Payment
	foundAt time.Duration
}

// forgeryLog holds the forgeries that the node has found, and checks those that its peers claim.
type forgeryLog struct {
	found   []Forgery
	claimed []message.Forgery
	// suspect is the block whose transfer at suspectIndex is being checked, by job once that is set.
	suspect      *chain.Block
	suspectIndex int
	job          *verdict.Job
}

func appendBounded[T any](values []T, added T) []T {
	return append(slices.Clip(values[max(0, len(values)+1-maxForgeries):]), added)
}

func (l *forgeryLog) hasBlock(id chain.Hash) bool {
	return slices.ContainsFunc(l.found, func(forgery Forgery) bool { return forgery.BlockID == id })
}

// ListForgeries returns the first forgery of each block, oldest first. The result is immutable.
func (v *Verifier) ListForgeries() []Forgery { return v.forgeries.found }

func (v *Verifier) recordForgery(block *chain.Block, index int) {
	if log := &v.forgeries; !log.hasBlock(block.ID) {
		log.found = appendBounded(log.found, Forgery{block.Height, block.ID, index, block.Transfers[index].Payment, v.step.Now})
		v.step.Counters.ForgeriesWithVerdicts++
	}
}

// AnswerQuery names the latest forgery to a peer that has sent a query.
func (v *Verifier) AnswerQuery(from chain.ValidatorID) {
	if found := v.forgeries.found; len(found) > 0 && v.step.Now < found[len(found)-1].foundAt+spreadTime {
		last := found[len(found)-1]
		v.step.SendPacket(from, message.KindForgery, message.Forgery{BlockID: last.BlockID, Index: uint32(last.Index)}.AppendEncoded)
	}
}

// ReceiveForgery checks a peer's claim, once, if the node may have left that transfer to its verdicts.
func (v *Verifier) ReceiveForgery(claim message.Forgery) {
	log := &v.forgeries
	if v.authority == nil || log.suspect != nil || log.hasBlock(claim.BlockID) || slices.Contains(log.claimed, claim) {
		return
	}
	block := v.chain.FindBlock(claim.BlockID)
	if block != nil && len(block.Parts) > 0 && int(claim.Index) < len(block.Transfers) && v.chain.GetState().CheckAccounts(block.Transfers[claim.Index:][:1]) == nil {
		log.claimed, log.suspect, log.suspectIndex = appendBounded(log.claimed, claim), block, int(claim.Index)
	}
}

func (v *Verifier) startSuspect() {
	if log := &v.forgeries; log.suspect != nil && log.job == nil {
		log.job = &verdict.Job{Transfers: log.suspect.Transfers[log.suspectIndex:][:1]}
		v.step.Output.Jobs = append(v.step.Output.Jobs, log.job)
	}
}

// confirmSuspect rejects the block of a forgery, unless the node has found it valid before.
func (v *Verifier) confirmSuspect() {
	log := &v.forgeries
	if !log.job.IsValid {
		v.recordForgery(log.suspect, log.suspectIndex)
		v.chain.ConfirmVerified(log.suspect.ID, false)
	}
	log.suspect, log.job = nil, nil
}
