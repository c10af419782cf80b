package conformance

import (
	"fmt"
	"math"
	"net/http"

	"rowena.example/snownet/client"
)

// guaranteedGaps is the number of gaps that docs/api.md allows every account.
const guaranteedGaps = 4

var ledgerChecks = []check{
	{"exact_balance", "The whole balance can be spent, and no more", true, checkExactBalance},
	{"amounts", "A transfer moves exactly its amount", true, checkAmounts},
	{"self_transfer", "A transfer to the sender moves nothing, and needs the funds", true, checkSelfTransfer},
	{"overdraft", "An overdraft is rejected, moves nothing and uses its nonce", true, checkOverdraft},
	{"double_spend", "Of two transfers that the balance covers only singly, one is accepted", true, checkDoubleSpend},
	{"retry", "A repeated transfer keeps its outcome, and pays once", true, checkRetry},
	{"nonce_conflict", "Of two transfers with one nonce, one wins", true, checkNonceConflict},
	{"reference", "Of equal transfers with different references, one wins", false, checkReference},
	{"nonce_order", "Nonces work in any order within the window", false, checkNonceOrder},
	{"borrowed_gaps", "An account can borrow further gaps", false, checkBorrowedGaps},
}

func checkExactBalance(s *session) {
	balance := s.sender.Balance
	s.expectOverdraft("a transfer of the balance plus 1", s.submit(s.newPayment(balance+1)))
	s.expectAccepted("a transfer of the exact balance", s.submit(s.newPayment(balance)))
	s.expectMoved("a transfer of the exact balance", balance)
	results := s.submitBatch(s.newPayment(1), s.newPayment(0))
	s.expectOverdraft("a transfer of 1 from an empty account", results[0])
	s.expectAccepted("a transfer of 0 from an empty account", results[1])
	s.expectMoved("transfers from an empty account", balance)
}

// checkAmounts sends 0, 1, and the amounts around each power of two that the balance covers.
func checkAmounts(s *session) {
	payments, total := []client.Payment{s.newPayment(0), s.newPayment(1)}, uint64(1)
	for amount := uint64(4); amount <= s.sender.Balance/8; amount *= 2 {
		payments, total = append(payments, s.newPayment(amount-1), s.newPayment(amount)), total+2*amount-1
	}
	for index, result := range s.submitBatch(payments...) {
		s.expectAccepted(fmt.Sprintf("a transfer of %d", payments[index].Amount), result)
	}
	s.expectMoved(fmt.Sprintf("%d transfers of %d in all", len(payments), total), total)
	s.expectNextNonce("those transfers", s.nextNonce)
}

func checkSelfTransfer(s *session) {
	payments := []client.Payment{s.newPayment(s.sender.Balance), s.newPayment(s.sender.Balance + 1), s.newPayment(1)}
	for index := range payments {
		payments[index].To = s.sender.Index
	}
	results := s.submitBatch(payments...)
	s.expectAccepted("a transfer of the balance to its own account", results[0])
	s.expectOverdraft("a transfer of the balance plus 1 to its own account", results[1])
	s.expectAccepted("a transfer of 1 to its own account", results[2])
	s.expectMoved("transfers to the sender itself", 0)
	s.expectNextNonce("transfers to the sender itself", s.nextNonce)
}

func checkOverdraft(s *session) {
	var payments []client.Payment
	for _, amount := range []uint64{1<<32 + 1, math.MaxInt64, 1<<63 + 1, math.MaxUint64} {
		if amount > s.sender.Balance {
			payments = append(payments, s.newPayment(amount))
		}
	}
	payments = append(payments, s.newPayment(s.sender.Balance+1))
	results := s.submitBatch(payments...)
	for index, result := range results {
		s.expectOverdraft(fmt.Sprintf("a transfer of %d from a balance of %d", payments[index].Amount, s.sender.Balance), result)
	}
	s.expectNextNonce("an overdraft", s.nextNonce)
	s.expectSameOutcome("the look-up of an overdraft", s.lookUp(payments[0]), results[0])
	s.expectSameOutcome("a repeated overdraft", s.submit(payments[0]), results[0])
	payments[0].Amount = 1
	s.expectConflict("a transfer with the nonce of an overdraft", s.submit(payments[0]), results[0])
	s.expectMoved("overdrafts", 0)
}

func checkDoubleSpend(s *session) {
	amount := s.sender.Balance/2 + 1
	results := s.submitBatch(s.newPayment(amount), s.newPayment(amount))
	if results[1].Status == client.StatusAccepted {
		results[0], results[1] = results[1], results[0]
	}
	s.expectAccepted("the better of two transfers of over half the balance", results[0])
	s.expectOverdraft("the second transfer of over half the balance", results[1])
	s.expectMoved("two transfers of over half the balance", amount)
}

func checkRetry(s *session) {
	payment, twin := s.newPayment(3), s.newPayment(4)
	first := s.submit(payment)
	s.expectAccepted("a transfer", first)
	s.expect(!first.AlreadyKnown, "the first submission of a transfer is already_known")
	again := s.submit(payment)
	s.expectSameOutcome("a repeated transfer", again, first)
	s.expect(again.AlreadyKnown, "the second submission of a transfer is not already_known")
	s.expectSameOutcome("the look-up of a transfer", s.lookUp(payment), first)
	results := s.submitBatch(twin, payment, twin)
	s.expectAccepted("a transfer that a batch has twice", results[0])
	s.expectSameOutcome("a repeated transfer in a batch", results[1], first)
	s.expectSameOutcome("the second copy of a transfer in a batch", results[2], results[0])
	s.expectMoved("repeated transfers of 3 and 4", 7)
}

func checkNonceConflict(s *session) {
	winner := s.newPayment(1)
	loser := winner
	loser.Amount = 2
	results := s.submitBatch(winner, loser)
	if results[1].Status == client.StatusAccepted {
		winner, loser, results[0], results[1] = loser, winner, results[1], results[0]
	}
	s.expectAccepted("the better of two transfers with one nonce", results[0])
	s.expectConflict("the second transfer with one nonce", results[1], results[0])
	s.expectConflict("the look-up of a conflict's loser", s.lookUp(loser), results[0])
	otherReceiver := winner
	otherReceiver.To = winner.From
	s.expectConflict("the look-up of an unsent transfer with a used nonce", s.lookUp(otherReceiver), results[0])
	s.expectConflict("a transfer that differs from a decided one in its receiver", s.submit(otherReceiver), results[0])
	s.expectMoved("a conflict", winner.Amount)
}

func checkReference(s *session) {
	for _, references := range [][2]uint64{{math.MaxUint64, math.MaxInt64}, {1, 0}, {0, 1}} {
		winner := s.newPayment(0)
		loser := winner
		winner.Reference, loser.Reference = references[0], references[1]
		description := fmt.Sprintf("a transfer with reference %d", winner.Reference)
		result := s.submit(winner)
		s.expectAccepted(description, result)
		s.expectSameOutcome("a repetition of "+description, s.submit(winner), result)
		s.expectSameOutcome("the look-up of "+description, s.lookUp(winner), result)
		s.expectInBlock(s.readBlock(result.Height), winner, result)
		s.expectConflict(fmt.Sprintf("a transfer with reference %d, after an equal one with reference %d", loser.Reference, winner.Reference), s.submit(loser), result)
	}
}

// checkNonceOrder opens gaps of three nonces, and fills their ends and then their middles.
func checkNonceOrder(s *session) {
	var lowEnds, middles, highEnds, separators []client.Payment
	for range guaranteedGaps {
		lowEnds, middles, highEnds, separators = append(lowEnds, s.newPayment(0)), append(middles, s.newPayment(0)), append(highEnds, s.newPayment(0)), append(separators, s.newPayment(0))
	}
	expectAllAccepted := func(description string, payments []client.Payment) {
		for _, result := range s.submitBatch(payments...) {
			s.expectAccepted(description, result)
		}
		s.expectNextNonce(description, s.nextNonce)
	}
	expectAllAccepted("a transfer that opens a gap", separators)
	s.requestLookup(middles[0]).expectError("the look-up of a nonce in a gap", http.StatusNotFound, client.CodeNotFound)
	farAbove := separators[0]
	farAbove.Nonce += 1 << 32
	s.requestLookup(farAbove).expectError("the look-up of a used nonce plus 2^32", http.StatusNotFound, client.CodeNotFound)
	expectAllAccepted("a transfer at the end of a gap", append(highEnds, lowEnds...))
	expectAllAccepted("a transfer that closes a gap", middles)
	for _, payment := range []client.Payment{lowEnds[0], middles[1], highEnds[2], separators[3]} {
		winner := s.lookUp(payment)
		payment.To = payment.From
		s.expectConflict("a transfer with the nonce of a closed gap", s.submit(payment), winner)
	}
}

// checkBorrowedGaps opens several times the guaranteed gaps. Settling the pair fills them.
func checkBorrowedGaps(s *session) {
	var separators []client.Payment
	for range 8 * guaranteedGaps {
		s.newPayment(0)
		separators = append(separators, s.newPayment(0))
	}
	var results []client.Result
	s.postTransfers(s.signPayments(separators), decisionTimeout).decodeSuccess(&results)
	for index, result := range results {
		s.expect(result.Reason != client.ReasonAwaitingNonces,
			"a transfer that opens one of %d gaps waits for earlier nonces (index %d), which is right only if other accounts have borrowed far beyond the pool", len(separators), index)
	}
	for _, result := range s.submitBatch(separators...) {
		s.expectAccepted("a transfer that borrows a gap", result)
	}
}
