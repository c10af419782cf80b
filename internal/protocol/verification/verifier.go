// Package verification decides which signatures a validator checks itself, and gathers verdicts for the others.
//
// Under chain.VerifyShared, it tells the driver how many validators of a machine may rely on one check. Under
// chain.VerifyBudgeted, every validator verifies every block while the rate fits chain.Parameters.SignatureBudget. Above it,
// the sender of a batch first gathers verdicts from three machines of each build, and the block carries them.
// A validator then verifies only the parts that lack verdicts of its own build, and a secret random sample.
// docs/verification.md has the rules.
package verification

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/sharing"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/step"
)

const (
	// A sample holds 1/samplesPerBudget of one second's budget. Smaller batches cost more for each signature.
	samplesPerBudget = 32
	// A validator samples once in sampleInterval on average. Above sampleRosterSize validators the interval grows
	// in proportion, so the network as a whole samples at most 350,000 signatures a second at the default budget.
	sampleInterval, sampleRosterSize = 250 * time.Millisecond, 400
)

// Verifier owns a validator's signature jobs, its requests for verdicts, and the forgeries that it has found.
type Verifier struct {
	step  *step.Context
	chain *consensus.Chain
	peers *peers.View
	// authority is nil if the node counts no verdicts. It then still answers its peers' requests with issuer.
	authority, issuer *verdict.Authority
	build             uint64

	// blockRate follows the transfers of blocks, batchRate those of this node's batches, and plainRate those that
	// reach it as the proposer without any verdict.
	blockRate, batchRate, plainRate rateMeter
	nextSampleAt                    time.Duration
	gatherer                        gatherer
	server                          server
	forgeries                       forgeryLog
	// waitingBlocks have no job yet, since their roster is unknown. The chain's cap on undecided blocks bounds them.
	waitingBlocks []*chain.Block
}

// New returns a Verifier. It gathers and counts verdicts only with an authority and under chain.VerifyBudgeted.
func New(context *step.Context, blocks *consensus.Chain, view *peers.View, authority *verdict.Authority) *Verifier {
	v := &Verifier{step: context, chain: blocks, peers: view, issuer: authority, gatherer: newGatherer()}
	if authority != nil {
		v.build = authority.Key.GetBuild()
		// In either mode, since the previous or the next process of this binary may have the other one, or another backend.
		blocks.SetBuild(authority.Binary)
	}
	if context.Parameters.Verify == chain.VerifyBudgeted {
		v.authority = authority
	}
	return v
}

// CountsVerdicts reports whether the node skips the signatures of a batch that has enough verdicts.
func (v *Verifier) CountsVerdicts() bool { return v.authority != nil }

// IsOverBudget reports whether new batches get verdicts, if the roster has enough machines. The node's own
// batches only predict the chain's rate, which saturated machines may keep within the budget. Nobody would then use the verdicts.
func (v *Verifier) IsOverBudget() bool {
	return v.authority != nil && v.HasHighRate()
}

// HasHighRate reports whether the rate of transfers exceeds the signature budget, in any mode. The network then has
// little capacity to spare for a fault.
func (v *Verifier) HasHighRate() bool {
	return v.blockRate.isOver || v.batchRate.isOver && !v.peers.IsSaturated()
}

// NoteChanges measures the chain's rate.
func (v *Verifier) NoteChanges(changes *consensus.Changes) {
	for _, node := range changes.Held {
		// Racers propose the same transfers.
		v.blockRate.addTransfers(v.step, float64(len(node.Block.Transfers))/float64(v.step.Parameters.Proposers))
		v.batchRate.addTransfers(v.step, 0)
	}
}

// Step follows the other parts. It turns what they have asked to be verified into Output.Jobs.
func (v *Verifier) Step() {
	output := &v.step.Output
	v.waitingBlocks = slices.DeleteFunc(append(v.waitingBlocks, output.Verify...), func(block *chain.Block) bool {
		if v.GetMaxGroupSize() > 1 && block.Height > v.chain.GetHorizon() {
			return v.chain.FindBlock(block.ID) == nil
		}
		output.Jobs = append(output.Jobs, v.planBlock(block))
		return true
	})
	if len(output.VerifyTransfers) > 0 {
		job := &verdict.Job{Transfers: output.VerifyTransfers}
		if v.authority != nil {
			job.Authority, job.Parts, job.MinVerdictsToIssue = v.authority, output.VerifyParts, verdict.RequiredMachines-1
		}
		output.Jobs = append(output.Jobs, job)
	}
	v.openStreams()
	v.startRequests()
	v.startSuspect()
}

// GetMaxGroupSize returns how many validators may rely on one check, in every roster up to the chain's horizon.
func (v *Verifier) GetMaxGroupSize() int {
	if v.issuer == nil || v.step.Parameters.Verify != chain.VerifyShared {
		return 0
	}
	state, rosterSize := v.chain.GetState(), chain.MaxRosterSize
	for _, span := range state.Roster.ListSpans(state.Height + 1) {
		rosterSize = min(rosterSize, span.Size)
	}
	return sharing.GetMaxGroupSize(rosterSize)
}

func (v *Verifier) planBlock(block *chain.Block) *verdict.Job {
	job := &verdict.Job{Block: block, Transfers: block.Transfers, MaxGroupSize: v.GetMaxGroupSize()}
	hasUnknownAccount := func(part chain.Part) bool { return v.chain.GetState().CheckAccounts(part.Skipped) != nil }
	if v.authority == nil || len(block.Parts) == 0 || slices.ContainsFunc(block.Parts, hasUnknownAccount) {
		return job
	}
	job.Authority, job.Parts = v.authority, block.Parts
	if !v.blockRate.isOver {
		job.SampleCount = len(block.Transfers)
	} else if v.step.Now >= v.nextSampleAt {
		interval := sampleInterval * time.Duration(max(v.peers.GetSpan().Size, sampleRosterSize)) / sampleRosterSize
		v.nextSampleAt = v.step.Now + time.Duration(v.step.Random.Int64N(int64(2*interval)))
		job.SampleStart, job.SampleCount = int(v.step.Random.Int32()), max(1, v.step.Parameters.SignatureBudget/samplesPerBudget)
	}
	return job
}

// ConfirmJob takes a job that the driver has run. It returns false for that of Output.VerifyTransfers, whose
// result the caller passes on.
func (v *Verifier) ConfirmJob(job *verdict.Job) (isConsumed bool) {
	v.step.Counters.VerifiedSignatures += uint64(job.VerifiedCount)
	v.step.Counters.CoveredSignatures += uint64(job.CoveredCount)
	v.step.Counters.SharedSignatures += uint64(job.SharedCount)
	v.step.Counters.SharingTimeouts += uint64(job.TimeoutCount)
	switch {
	case job.Block != nil:
		if len(job.InvalidIndexes) > 0 {
			v.recordForgery(job.Block, job.InvalidIndexes[0])
		}
		v.chain.ConfirmVerified(job.Block.ID, job.IsValid)
	case job == v.server.job:
		v.answerRequests()
	case job == v.forgeries.job:
		v.confirmSuspect()
	default:
		return false
	}
	return true
}
