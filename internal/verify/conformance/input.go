package conformance

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"

	"rowena.example/snownet/client"
)

// The limits of docs/api.md.
const (
	maxBodyBytes   = 512 << 10
	maxAccountPage = 100_000
)

var inputChecks = []check{
	{"malformed_transfer", "Malformed or ambiguous JSON is refused, and has no effect", false, checkMalformedTransfers},
	{"unknown_account", "An account that does not exist can neither pay, be paid nor be read", false, checkUnknownAccounts},
	{"request_limits", "A request at a limit is served, and one past it is refused", false, checkRequestLimits},
	{"malformed_request", "A wrong path, method or parameter gets its error", false, checkMalformedRequests},
}

func checkMalformedTransfers(s *session) {
	payment := s.newPayment(0)
	valid := encodeJSON(s.signPayment(payment))
	const amount = `"amount":"0"`
	replaceAmount := func(text string) string { return strings.Replace(valid, amount, text, 1) }
	nonce := fmt.Sprintf(`"nonce":"%d"`, payment.Nonce)
	for description, body := range map[string]string{
		"an empty body": "", "an empty batch": "[]", "null": "null", "a truncated transfer": valid[:len(valid)-1],
		"text after the transfer":     valid + "x",
		"a missing amount":            strings.Replace(valid, amount+",", "", 1),
		"a missing nonce":             strings.Replace(valid, nonce+",", "", 1),
		"an amount that is a number":  replaceAmount(`"amount":0`),
		"a negative amount":           replaceAmount(`"amount":"-1"`),
		"a fractional amount":         replaceAmount(`"amount":"0.5"`),
		"an empty amount":             replaceAmount(`"amount":""`),
		"an unknown field":            replaceAmount(amount + `,"memo":"x"`),
		"a repeated field":            replaceAmount(amount + "," + amount),
		"a field in upper case":       replaceAmount(`"AMOUNT":"0"`),
		"a signature of 127 digits":   valid[:len(valid)-3] + `"}`,
		"a signature of 130 digits":   valid[:len(valid)-2] + `00"}`,
		"a signature that is not hex": valid[:len(valid)-3] + `g"}`,
	} {
		s.postText(body, 0).expectError(description, http.StatusBadRequest, client.CodeMalformed)
	}
	const twoToThe64 = "18446744073709551616"
	s.postText(replaceAmount(`"amount":"`+twoToThe64+`"`), 0).expectError("an amount of 2^64", http.StatusBadRequest, client.CodeOverflow)
	s.postText(strings.Replace(valid, nonce, `"nonce":"`+twoToThe64+`"`, 1), 0).expectError("a nonce of 2^64", http.StatusBadRequest, client.CodeOverflow)
	const description = "a batch whose second member is malformed"
	s.expectIndex(description, s.postText("["+valid+",{}]", 0).expectError(description, http.StatusBadRequest, client.CodeMalformed), 1)
	s.requestLookup(payment).expectError("the look-up of a transfer that only malformed requests had", http.StatusNotFound, client.CodeNotFound)

	var result client.Result
	s.postText(" \n"+replaceAmount(` "\u0061mount" : "0" `)+"\r\n", 0).decodeSuccess(&result)
	s.recordResult(payment, result)
	s.expect(s.lookUp(payment).Status != client.StatusRejected, "a transfer with white space and an escape in its JSON was rejected")
	s.expectAccepted("a transfer that was first sent with wait=0s", s.submit(payment))
}

func checkUnknownAccounts(s *session) {
	payment := s.newPayment(0)
	for _, index := range []uint32{uint32(s.genesis.GetMaxAccountCount()), math.MaxUint32} {
		from, to := payment, payment
		from.From, to.To = index, index
		s.postTransfers(s.signPayment(from), 0).expectError(fmt.Sprintf("a transfer from account %d", index), http.StatusUnprocessableEntity, client.CodeUnknownAccount)
		s.postTransfers(s.signPayment(to), 0).expectError(fmt.Sprintf("a transfer to account %d", index), http.StatusUnprocessableEntity, client.CodeUnknownAccount)
		s.get("/v1/accounts/%d", index).expectError(fmt.Sprintf("a read of account %d", index), http.StatusNotFound, client.CodeUnknownAccount)
	}
	first := s.newPayment(0)
	first.To, payment.To = 0, uint32(s.genesis.AccountCount-1)
	s.readAccount(first.To)
	s.readAccount(payment.To)
	for _, result := range s.submitBatch(payment, first) {
		s.expectAccepted("a transfer of 0 to the first or the last account", result)
	}
}

func checkRequestLimits(s *session) {
	payment := s.newPayment(0)
	valid := encodeJSON(s.signPayment(payment))
	s.postText("["+strings.Repeat(valid+",", maxBatchSize)+valid+"]", 0).expectError("a batch of 1,001", http.StatusRequestEntityTooLarge, client.CodeTooLarge)
	s.postText(valid+strings.Repeat(" ", maxBodyBytes+1-len(valid)), 0).expectError("a body of 512 KiB and 1 byte", http.StatusRequestEntityTooLarge, client.CodeTooLarge)
	s.get("/v1/accounts?from=0&limit=%d", maxAccountPage+1).expectError("a page of 100,001 accounts", http.StatusBadRequest, client.CodeMalformed)
	s.requestLookup(payment).expectError("the look-up of a transfer that only oversized requests had", http.StatusNotFound, client.CodeNotFound)
	s.postText(valid+strings.Repeat(" ", maxBodyBytes-len(valid)), 0).expectStatus("a body of 512 KiB", http.StatusOK)
	s.get("/v1/accounts?from=%d&limit=%d", s.genesis.AccountCount-1, maxAccountPage).expectStatus("a page with the limit 100,000", http.StatusOK)
	for _, result := range s.submitBatch(slices.Repeat([]client.Payment{payment}, maxBatchSize)...) {
		s.expectAccepted("a member of a batch of 1,000", result)
	}
}

func checkMalformedRequests(s *session) {
	s.get("/v1/absent").expectError("an unknown path", http.StatusNotFound, client.CodeNotFound)
	s.sendRequest(http.MethodDelete, "/v1/accounts/0", "").expectError("DELETE of an account", http.StatusMethodNotAllowed, client.CodeMethodNotAllowed)
	for _, path := range []string{"/v1/transfers/abc", "/v1/accounts/x", "/v1/accounts/0?min_height=x", "/v1/blocks/x"} {
		s.get("%s", path).expectError("GET "+path, http.StatusBadRequest, client.CodeMalformed)
	}
	valid := encodeJSON(s.signPayment(s.newPayment(0)))
	for _, wait := range []string{"2", "-1s"} {
		s.sendRequest(http.MethodPost, "/v1/transfers?wait="+wait, valid).expectError("wait="+wait, http.StatusBadRequest, client.CodeMalformed)
	}
}
