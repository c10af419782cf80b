package poll

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
)

// maxHeldQueries caps the waiting queries. Past it, a query is answered at once.
const maxHeldQueries = 512

type heldQuery struct {
	from              chain.ValidatorID
	round, fromHeight uint64
	awaited           message.Condition
	expectedProof     message.ProofKind
	receivedAt        time.Duration
}

// ReceiveQuery answers as soon as the query's condition holds. Under sampled evidence a voting node acts on
// nothing in a query, so being sampled cannot change what it backs.
func (p *Poller) ReceiveQuery(from chain.ValidatorID, query *message.Query) {
	if p.step.Parameters.Evidence == chain.CountedEvidence {
		p.observeBranch(from, &query.Branch)
	}
	held := heldQuery{from, query.Round, query.FromHeight, query.Awaited, query.ExpectedProof, p.step.Now}
	if p.chain.HasReached(held.awaited) || !p.gates.CanVote() || len(p.held) == maxHeldQueries {
		p.answerQuery(held)
	} else {
		p.held = append(p.held, held)
	}
}

// ReleaseQueries answers the held queries whose condition holds or whose time is up.
func (p *Poller) ReleaseQueries() {
	p.held = slices.DeleteFunc(p.held, func(held heldQuery) bool {
		isReleased := p.chain.HasReached(held.awaited) || p.step.AwaitDeadline(held.receivedAt+min(held.awaited.MaxHold, p.step.Timing.MaxHoldTime))
		if isReleased {
			p.answerQuery(held)
		}
		return isReleased
	})
}

func (p *Poller) answerQuery(held heldQuery) {
	answer := p.buildAnswer(held.round, held.fromHeight)
	// Staggered tests leave many heights undecided, whose sets they do not need. Those would displace the heartbeats.
	if event := held.awaited.Event; (event == message.LockEvent || event == message.LockTallyEvent) && p.prefersSamples() && p.step.Parameters.Proposers == 1 {
		for i := range answer.Branch.VoteStates {
			answer.Branch.VoteStates[i].Lockers = nil
		}
	}
	answer.HeldTime, answer.HeardSequence = p.step.Now-held.receivedAt, p.peers.GetHeardSequence(held.from)
	p.sendWithHeartbeats(held.from, message.KindAnswer, answer.AppendEncoded, p.buildProof(held))
}

// emptyProof proves nothing. Unlike nil, it says that the sender's claims count only with their proofs.
var emptyProof = []byte{}

// buildProof returns nil if the asker has to believe the answer without a proof.
func (p *Poller) buildProof(held heldQuery) []byte {
	switch root := p.chain.GetRoot(); {
	case held.expectedProof == message.ReceiptProof:
		p.receipt = p.peers.GetReceipt(held.from)
		return p.receipt[:]
	case held.expectedProof == message.EpochProof && root.Height == 0:
		return emptyProof
	case held.expectedProof == message.EpochProof && p.chain.FindHeader(root) != nil:
		return message.EncodeEpochProof(root.ID, p.chain.FindHeader(root))
	default:
		return nil
	}
}

func (p *Poller) buildAnswer(round, fromHeight uint64) message.Answer {
	return message.Answer{
		Round: round, Sequence: p.chain.GetSequence(), Branch: p.buildBranch(fromHeight),
		Report: p.chain.BuildReport(p.gates.IsDiskChecked()),
	}
}

// buildBranch returns vote states that are valid until the next call.
func (p *Poller) buildBranch(fromHeight uint64) message.Branch {
	branch := p.chain.BuildBranch(fromHeight, p.voteStates)
	p.voteStates = branch.VoteStates
	return branch
}
