package conformance

import (
	"crypto/ed25519"
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"strings"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keys"
)

// signatureBatchSize spans several of the groups in which a node verifies signatures.
const signatureBatchSize = 131

var signatureChecks = []check{
	{"bad_signature", "A transfer needs its sender's signature, over every field and for this network", false, checkBadSignatures},
	{"bad_signature_in_batch", "One bad signature refuses its whole batch, and is named", false, checkBadSignatureInBatch},
}

// forgery is a transfer whose signature is invalid.
type forgery struct {
	description string
	transfer    client.Transfer
}

// listForgeries returns transfers that move no money if a node accepts them, or else 1.
func (s *session) listForgeries(payment client.Payment) (forgeries []forgery) {
	appendForgery := func(description string, change func(*client.Transfer)) {
		transfer := s.signPayment(payment)
		change(&transfer)
		forgeries = append(forgeries, forgery{"a transfer with " + description, transfer})
	}
	appendForgery("another receiver than was signed", func(transfer *client.Transfer) { transfer.To = transfer.From })
	appendForgery("another amount than was signed", func(transfer *client.Transfer) { transfer.Amount ^= 1 })
	appendForgery("another top bit of the amount than was signed", func(transfer *client.Transfer) { transfer.Amount ^= 1 << 63 })
	appendForgery("a reference that was not signed", func(transfer *client.Transfer) { transfer.Reference = 1 })
	appendForgery("another reference than was signed", func(transfer *client.Transfer) {
		transfer.Reference = 1
		transfer.Signature = s.signPayment(transfer.Payment).Signature
		transfer.Reference |= 1 << 63
	})
	appendForgery("a signature of zeros", func(transfer *client.Transfer) { transfer.Signature = client.Signature{} })
	appendForgery("one bit of R flipped", func(transfer *client.Transfer) { transfer.Signature[0] ^= 1 })
	appendForgery("one bit of S flipped", func(transfer *client.Transfer) { transfer.Signature[32] ^= 1 })
	appendForgery("the group order added to S", func(transfer *client.Transfer) { addGroupOrder(transfer.Signature[32:]) })
	for description, signed := range map[string]client.Payment{
		"the signature of the next nonce":  {From: payment.From, To: payment.To, Amount: payment.Amount, Nonce: payment.Nonce + 1},
		"the signature of a distant nonce": {From: payment.From, To: payment.To, Amount: payment.Amount, Nonce: payment.Nonce ^ 1<<63},
		"the signature of another account": {From: payment.To, To: payment.To, Amount: payment.Amount, Nonce: payment.Nonce},
	} {
		appendForgery(description, func(transfer *client.Transfer) { transfer.Signature = s.signPayment(signed).Signature })
	}
	appendForgery("a signature by its receiver's key", func(transfer *client.Transfer) {
		seed, message := s.seed.DeriveAccountSeed(payment.To), chain.Payment(payment).SignedBytes(s.genesis.Hash)
		transfer.Signature = client.Signature(ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), message[:]))
	})
	appendForgery("a signature for another network", func(transfer *client.Transfer) {
		otherGenesis := s.genesis.Hash
		otherGenesis[15] ^= 1
		transfer.Signature = keys.NewSigner(s.seed, otherGenesis).Sign(chain.Payment(payment)).Signature
	})
	return forgeries
}

// addGroupOrder adds the order of Ed25519's group to a little-endian scalar. RFC 8032 forbids the sum.
func addGroupOrder(scalar []byte) {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	slices.Reverse(scalar)
	order.Add(order, new(big.Int).SetBytes(scalar)).FillBytes(scalar)
	slices.Reverse(scalar)
}

// checkBadSignatures sends the forgeries before and after the genuine transfer, which a node may cache.
func checkBadSignatures(s *session) {
	payment := s.newPayment(0)
	forgeries := s.listForgeries(payment)
	expectRefusals := func(suffix string) {
		var lines strings.Builder
		for _, forged := range forgeries {
			s.postTransfers(forged.transfer, 0).expectError(forged.description+suffix, http.StatusUnprocessableEntity, client.CodeBadSignature)
			lines.WriteString(encodeJSON(forged.transfer) + "\n")
		}
		for index, result := range s.streamTransfers(lines.String(), len(forgeries)) {
			s.expectOutcome(forgeries[index].description+suffix+" in a stream", result, client.StatusRefused, client.CodeBadSignature)
		}
	}
	expectRefusals("")
	s.requestLookup(payment).expectError("the look-up of a transfer that had only bad signatures", http.StatusNotFound, client.CodeNotFound)
	s.expectAccepted("a transfer that was first sent with bad signatures", s.submit(payment))
	expectRefusals(", after its nonce was used,")
}

func checkBadSignatureInBatch(s *session) {
	payments := make([]client.Payment, signatureBatchSize)
	for index := range payments {
		// The nonce is shared, so that only one transfer is left to settle.
		payments[index] = client.Payment{From: s.sender.Index, To: s.sender.Index, Amount: uint64(index), Nonce: s.nextNonce}
	}
	genuine, transfers := s.newPayment(0), s.signPayments(payments)
	for _, badIndex := range []int{0, 1, 63, 64, signatureBatchSize - 1} {
		batch := slices.Clone(transfers)
		batch[badIndex].Signature[32] ^= 1
		description := fmt.Sprintf("a batch of %d with a bad signature at index %d", len(batch), badIndex)
		s.expectIndex(description, s.postTransfers(batch, 0).expectError(description, http.StatusUnprocessableEntity, client.CodeBadSignature), badIndex)
	}
	s.expectAccepted("a transfer whose nonce only refused batches had used", s.submit(genuine))
}

func (s *session) expectIndex(description string, failure client.Error, expected int) {
	s.expect(failure.Index != nil && *failure.Index == expected, "the error for %s has the index %s, expected %d", description, encodeJSON(failure.Index), expected)
}
