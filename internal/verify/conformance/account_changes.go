package conformance

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// The check opens one account without funds. It moves no money, but under a fee that account could not replace its key.
var accountChangeCheck = check{"account_changes", "An account is opened once, and a replaced key stops working", true, checkAccountChanges}

func generateKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // It fails only for a reader of its own.
	return key
}

func (s *session) signWithKey(key ed25519.PrivateKey, payment client.Payment) client.Transfer {
	message := chain.Payment(payment).SignedBytes(s.genesis.Hash)
	return client.Transfer{Payment: payment, Signature: client.Signature(ed25519.Sign(key, message[:]))}
}

// submitWithKey is submit for an account that the check has opened.
func (s *session) submitWithKey(key ed25519.PrivateKey, payment client.Payment) client.Result {
	return s.submitSigned(s.signWithKey(key, payment))
}

// newOpening is newPayment for an opening.
func (s *session) newOpening(key client.PublicKey, amount uint64) client.Payment {
	opening := s.newPayment(amount)
	opening.To, opening.PublicKey = client.NewAccount, key
	return opening
}

// waitForKey returns once the node's next block is at keyHeight or above.
func (s *session) waitForKey(keyHeight uint64) {
	const heightsPerRead = 2
	for s.err == nil && s.pair.height+1 < keyHeight {
		var supply client.Supply
		s.get("/v1/supply?min_height=%d", min(s.pair.height+heightsPerRead, keyHeight-1)).decodeSuccess(&supply)
		s.expect(supply.AcceptedHeight > s.pair.height, "a read with a min_height above %d was answered at height %d", s.pair.height, supply.AcceptedHeight)
		s.pair.height = max(s.pair.height, supply.AcceptedHeight)
	}
}

func checkAccountChanges(s *session) {
	key := generateKey()
	opening, overdraft := s.newOpening(client.GetPublicKey(key), 0), s.newOpening(client.GetPublicKey(key), s.sender.Balance+1)
	weak := opening
	weak.PublicKey = chain.NewPublicKey([chain.PublicKeySize]byte{1})
	s.postTransfers(s.signPayment(weak), 0).expectError("an opening for a key of small order", http.StatusUnprocessableEntity, client.CodeInvalidKey)
	results := s.submitBatch(overdraft, opening)
	if s.err == nil && results[1].Reason == client.ReasonAccountLimit && s.readNetwork().AccountCount == s.genesis.GetMaxAccountCount() {
		s.err = &skipError{fmt.Sprintf("the network has its limit of %d accounts", s.genesis.GetMaxAccountCount())}
	}
	opened := results[1]
	s.expect(results[0].Status == client.StatusRejected && results[0].Account == 0, "an opening with more than the balance is %s, and has account %d", results[0].Status, results[0].Account)
	s.expectAccepted("an opening", opened)
	s.expect(int(opened.Account) >= s.genesis.AccountCount && opened.KeyHeight == opened.Height+s.genesis.Parameters.Depth,
		"an opening at height %d has account %d and key_height %d", opened.Height, opened.Account, opened.KeyHeight)
	for _, repeated := range []client.Result{s.submit(opening), s.lookUp(opening)} {
		s.expect(repeated.Account == opened.Account, "a repeated opening has account %d, expected %d as before", repeated.Account, opened.Account)
	}
	entry := client.BlockTransfer{Payment: opening, Kind: client.KindOpenAccount, Status: client.StatusAccepted}
	entry.To = opened.Account
	s.expect(slices.Contains(s.readBlock(opened.Height).Transfers, entry), "block %d lacks the opening of account %d", opened.Height, opened.Account)
	account := s.readAccount(opened.Account)
	s.expect(account.PublicKey == opening.PublicKey.String(), "account %d has the key %s, expected %s", opened.Account, account.PublicKey, opening.PublicKey)
	if account.OpeningKey != "" { // Release 4 reports none, and has no transfer with a key.
		checkReceiverKey(s, account, opening.PublicKey)
	}
	s.waitForKey(opened.KeyHeight)
	checkKeyReplacement(s, opened.Account, key)
}

// checkReceiverKey sends no transfer with the right key, which would prevent a rollback to release 4.
func checkReceiverKey(s *session, account client.Account, openingKey client.PublicKey) {
	s.expect(account.OpeningKey == openingKey.String(), "account %d has the opening_key %s, expected %s", account.Index, account.OpeningKey, openingKey)
	payment := s.newPayment(0)
	payment.To, payment.PublicKey = account.Index, client.GetPublicKey(generateKey())
	s.postTransfers(s.signPayment(payment), 0).expectError("a transfer to an opened account with another key than its opening key", http.StatusUnprocessableEntity, client.CodeUnknownAccount)
}

func checkKeyReplacement(s *session, account uint32, oldKey ed25519.PrivateKey) {
	newKey := generateKey()
	replacement, unpaid := client.NewKeyReplacement(account, client.GetPublicKey(newKey), 0), client.Payment{From: account, To: account, Nonce: 1}
	replaced := s.submitWithKey(oldKey, replacement)
	s.expectAccepted("a key replacement", replaced)
	s.waitForKey(replaced.KeyHeight)
	s.expectSameOutcome("a repetition that is signed with the replaced key", s.submitWithKey(oldKey, replacement), replaced)
	s.postTransfers(s.signWithKey(oldKey, unpaid), 0).expectError("a new transfer with the replaced key", http.StatusUnprocessableEntity, client.CodeKeyReplaced)
	s.expectAccepted("the same transfer with the new key", s.submitWithKey(newKey, unpaid))
	s.expectOutcome("a return to the replaced key", s.submitWithKey(newKey, client.NewKeyReplacement(account, client.GetPublicKey(oldKey), 2)), client.StatusRejected, client.ReasonKeyReused)
}

func (s *session) readNetwork() (network client.Network) {
	s.get("/v1/network?min_height=%d", s.pair.height).decodeSuccess(&network)
	return network
}
