package conformance

import (
	"fmt"
	"net/http"
	"strings"

	"rowena.example/snownet/client"
)

func checkPosition(s *session) {
	result := s.submit(s.newPayment(0))
	position := result.Position
	s.expect(position.Height >= result.Height, "a result at height %d has the position %q, expected one that is at least as high", result.Height, position)
	block := s.readBlock(position.Height)
	s.expect(block.ID == position.BlockID && block.Position == position, "a result has the position %q, but block %d has the ID %s and the position %q", position, block.Height, block.ID, block.Position)

	replaced := position
	replaced.BlockID = strings.Repeat("1", len(position.BlockID))
	for _, path := range []string{
		fmt.Sprintf("/v1/accounts/%d?", s.sender.Index), "/v1/transfers/" + result.ID + "?", fmt.Sprintf("/v1/blocks?from=%d&to=%[1]d&", position.Height+1), "/v1/supply?",
	} {
		s.get("%sposition=%s", path, position).expectStatus("GET "+path+" with the position of an answer", http.StatusOK)
		s.get("%sposition=%s", path, replaced).expectError("GET "+path+" with the position of another chain", http.StatusConflict, client.CodeChainReplaced)
		for _, parameter := range []string{"position=", "position=1", "minHeight=1"} {
			s.get("%s%s", path, parameter).expectError("GET "+path+parameter, http.StatusBadRequest, client.CodeMalformed)
		}
	}

	payment := s.newPayment(0)
	s.sendRequest(http.MethodPost, "/v1/transfers?position="+replaced.String(), encodeJSON(s.signPayment(payment))).
		expectError("a submission with the position of another chain", http.StatusConflict, client.CodeChainReplaced)
	s.requestLookup(payment).expectError("a look-up of a transfer that got chain_replaced", http.StatusNotFound, client.CodeNotFound)
}
