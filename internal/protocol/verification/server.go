package verification

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/protocol/message"
)

// Past maxWaitingTransfers, about 50 ms of work, a request is refused and its sender asks another validator.
const maxWaitingTransfers = 8192

// A job takes no further request once it has minJobTransfers, since blocks and a proposer's batches wait behind it.
const minJobTransfers = 1024

// requester is who awaits the verdict on one batch.
type requester struct {
	id    chain.ValidatorID
	stamp uint64
}

// server verifies the batches of peers. Those that arrive during one job share the next.
type server struct {
	waiting           verdict.Job
	waitingRequesters []requester
	// job is with the driver, or nil. requesters has an element for each of its parts.
	job        *verdict.Job
	requesters []requester
}

// ReceiveRequest takes a peer's request, whose accounts the caller has checked.
func (v *Verifier) ReceiveRequest(from chain.ValidatorID, request *message.VerdictRequest) {
	s := &v.server
	if v.issuer == nil || request.Build != v.build || len(s.waiting.Transfers) >= maxWaitingTransfers {
		v.step.SendPacket(from, message.KindVerdictReply, message.VerdictReply{Stamp: request.Stamp}.AppendEncoded)
		return
	}
	if len(s.waiting.Transfers) == 0 {
		s.waiting.Transfers = slices.Clip(request.Transfers)
	} else {
		s.waiting.Transfers = append(s.waiting.Transfers, request.Transfers...)
	}
	s.waiting.Parts = append(s.waiting.Parts, chain.Part{Count: len(request.Transfers)})
	s.waitingRequesters = append(s.waitingRequesters, requester{from, request.Stamp})
}

func (v *Verifier) startRequests() {
	s, partCount, transferCount := &v.server, 0, 0
	if s.job != nil || len(s.waitingRequesters) == 0 {
		return
	}
	for ; partCount < len(s.waiting.Parts) && transferCount < minJobTransfers; partCount++ {
		transferCount += s.waiting.Parts[partCount].Count
	}
	s.job = &verdict.Job{Authority: v.issuer, Transfers: s.waiting.Transfers[:transferCount], Parts: s.waiting.Parts[:partCount]}
	s.waiting.Transfers, s.waiting.Parts = s.waiting.Transfers[transferCount:], s.waiting.Parts[partCount:]
	s.requesters, s.waitingRequesters = s.waitingRequesters[:partCount], s.waitingRequesters[partCount:]
	v.step.Output.Jobs = append(v.step.Output.Jobs, s.job)
}

func (v *Verifier) answerRequests() {
	s := &v.server
	for index, issued := range s.job.Issued {
		if issued != (chain.Verdict{}) {
			v.step.Counters.IssuedVerdicts++
		}
		v.step.SendPacket(s.requesters[index].id, message.KindVerdictReply, message.VerdictReply{Stamp: s.requesters[index].stamp, Verdict: issued}.AppendEncoded)
	}
	s.job, s.requesters = nil, nil
}
