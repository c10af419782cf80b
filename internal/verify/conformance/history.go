package conformance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"

	"rowena.example/snownet/client"
)

const (
	// gapLength is the number of runs of the history check for which one gap stays open.
	gapLength = 64
	// maxRememberedAnswers bounds the answers in memory. A later one replaces a random one, other than the first.
	maxRememberedAnswers = 1024
	// recalledAnswerCount random answers are asked for again in each run, besides the first and the latest.
	recalledAnswerCount = 6
)

var historyCheck = check{"history", "Earlier answers and unused nonces last, on every node", false, checkHistory}

// history is the state that the check carries from node to node, and so across restarts, snapshots,
// state sync and pruning.
type history struct {
	answers []rememberedAnswer
	// gap has the unused nonces of the open gap, in ascending order.
	gap []client.Payment
	// oldBlocks were accepted before the first run, and were readable then. It is nil until that run.
	oldBlocks []client.Block
}

type rememberedAnswer struct {
	payment client.Payment
	result  client.Result
	node    string
}

// closeGap forgets the open gap, and returns the payments that fill it.
func (h *history) closeGap() (payments []client.Payment) {
	payments, h.gap = h.gap, nil
	return payments
}

func (h *history) rememberAnswer(answer rememberedAnswer) {
	if len(h.answers) == maxRememberedAnswers {
		last := len(h.answers) - 1
		h.answers[1+rand.IntN(last)], h.answers = h.answers[last], h.answers[:last]
	}
	h.answers = append(h.answers, answer)
}

func checkHistory(s *session) {
	h := &s.history
	if len(h.gap) == 0 {
		for range gapLength {
			h.gap = append(h.gap, client.Payment{From: s.sender.Index, To: s.receiver.Index, Nonce: s.nextNonce})
			s.nextNonce++
		}
		s.reserveNonces(h.gap...)
	}
	inGap := h.gap[0]
	s.requestLookup(inGap).expectError("the look-up of a nonce in an old gap", http.StatusNotFound, client.CodeNotFound)
	if s.err != nil {
		return
	}
	// The overdraft is above the gap even if an interrupted run never sent the first one.
	s.nextNonce = max(s.nextNonce, h.gap[len(h.gap)-1].Nonce+1)
	h.gap, s.pair.unsettled = h.gap[1:], append(s.pair.unsettled, inGap)
	payments := []client.Payment{inGap, s.newPayment(math.MaxUint64)}
	results := s.submitBatch(payments...)
	s.expectAccepted("a transfer with a nonce in an old gap", results[0])
	s.expectOverdraft("a transfer of 2^64-1", results[1])
	s.expectNextNonce("transfers in and above an old gap", s.nextNonce)
	if s.err != nil {
		return
	}
	for index, payment := range payments {
		h.rememberAnswer(rememberedAnswer{payment, results[index], s.node.Name})
	}
	s.recallOldBlocks()
	s.recallAnswer(h.answers[0])
	s.recallAnswer(h.answers[len(h.answers)-1])
	for range recalledAnswerCount {
		s.recallAnswer(h.answers[rand.IntN(len(h.answers))])
	}
}

// recallOldBlocks reads a few blocks that most nodes have pruned or never had, and looks up one
// transfer of each.
func (s *session) recallOldBlocks() {
	h := &s.history
	if h.oldBlocks == nil {
		readable := []client.Block{}
		for _, height := range []uint64{1, max(1, s.pair.height/4), max(1, s.pair.height/2)} {
			if s.get("/v1/blocks/%d", height).statusCode != http.StatusGone {
				readable = append(readable, s.readBlock(height))
			}
		}
		if s.err == nil {
			h.oldBlocks = readable
		}
	}
	for _, earlier := range h.oldBlocks {
		if !s.hasArchive && s.get("/v1/blocks/%d", earlier.Height).statusCode == http.StatusGone {
			continue
		}
		block := s.readBlock(earlier.Height)
		s.expect(block.ID == earlier.ID && slices.Equal(block.Transfers, earlier.Transfers), "block %d differs from what an earlier read returned", earlier.Height)
		if len(earlier.Transfers) == 0 || !s.hasArchive {
			continue
		}
		if transfer := earlier.Transfers[rand.IntN(len(earlier.Transfers))]; transfer.UsesNonce() {
			expected := client.Result{Status: transfer.Status, Reason: transfer.Reason, Height: earlier.Height}
			s.expectSameOutcome(fmt.Sprintf("the look-up of a transfer of block %d", earlier.Height), s.lookUp(transfer.GetSignedPayment()), expected)
		}
	}
}

// recallAnswer asks for an earlier answer in each way that the API has.
func (s *session) recallAnswer(earlier rememberedAnswer) {
	description := fmt.Sprintf("the transfer that %s answered at height %d", earlier.node, earlier.result.Height)
	result := s.lookUp(earlier.payment)
	if result.Status == client.StatusPruned && !s.hasArchive {
		s.get("/v1/blocks/%d", earlier.result.Height).expectError("the block of a pruned transfer", http.StatusGone, client.CodePruned)
		return
	}
	s.expectSameOutcome("the look-up of "+description, result, earlier.result)
	s.expectSameOutcome("a repetition of "+description, s.submit(earlier.payment), earlier.result)
	rival := earlier.payment
	rival.To = rival.From
	s.expectConflict("a rival of "+description, s.submit(rival), earlier.result)
	s.expectInBlock(s.readBlock(earlier.result.Height), earlier.payment, earlier.result)
}
